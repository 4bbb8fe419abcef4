package logging

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodIsCutShortAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		log, err := New(&out, "json")
		if err != nil {
			t.Fatal(err)
		}
		for i := range burst + 7 {
			log.With("group", i).Info("flood")
		}
		log.Info("rare")
		time.Sleep(time.Second)
		log.Info("flood")

		for text, want := range map[string]int{`"msg":"flood"`: burst + 1, `"msg":"rare"`: 1, `"dropped":7}`: 1} {
			if got := strings.Count(out.String(), text); got != want {
				t.Errorf("%s appears %d times, want %d", text, got, want)
			}
		}
	})
}

func TestSeveralElectionsInEachOfManyGroupsAreAllLogged(t *testing.T) {
	var out strings.Builder
	log, err := New(&out, "text")
	if err != nil {
		t.Fatal(err)
	}
	for range 4096 {
		log.Info("elected leader")
	}
	if got := strings.Count(out.String(), "elected leader"); got != 4096 {
		t.Errorf("%d of 4096 are logged", got)
	}
}
