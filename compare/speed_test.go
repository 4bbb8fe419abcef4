package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func tableOf(t *testing.T, dir, scenario string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, scenario+".md"))
	if err != nil {
		t.Fatal(err)
	}
	return string(text[strings.Index(string(text), "| System"):])
}

func TestScenariosShareTrialsAndAreMadeAgainFromReadouts(t *testing.T) {
	if testing.Short() {
		t.Skip("starts three clusters")
	}
	live, again := t.TempDir(), t.TempDir()
	readouts := filepath.Join(live, "readouts.txt")
	args := strings.Fields("peak half growth --runs 1 --etcd=false --history=false --warmup 0 --duration 2s --keys 2000 --peak Verdict=2000 --election-timeout 500ms")
	for _, more := range [][]string{{"--out", live}, {"--out", again, "--from", readouts}} {
		if err := compare(t.Context(), append(append(more, "--dir", t.TempDir()), args...), io.Discard); err != nil {
			t.Fatal(err)
		}
	}
	if text, _ := os.ReadFile(readouts); strings.Count(string(text), "\n") != 3 {
		t.Errorf("half and growth should have shared a trial:\n%s", text)
	}
	for _, scenario := range args[:3] {
		if was, is := tableOf(t, live, scenario), tableOf(t, again, scenario); was != is || !strings.Contains(is, "| Verdict |") {
			t.Errorf("measured:\n%s\nmade again:\n%s", was, is)
		}
	}
}

func TestReadoutsHideNoBadRun(t *testing.T) {
	const good = "Verdict sale,1200000/s,5000000,90s ops=1200000 p99=5 p99.9=9\n"
	for _, c := range []struct {
		second, want string
		void         bool
	}{
		{strings.Replace(good, "p99=5", "p99=+Inf", 1), "| never | ≤ 10 | MISSED | 5; never |", false},
		{"Verdict sale,1200000/s,5000000,90s void: 1 wrong answers", "| 5 |", true},
		{"", "| 5 |", true},
	} {
		dir := t.TempDir()
		readouts := filepath.Join(dir, "readouts.txt")
		if err := os.WriteFile(readouts, []byte(good+c.second), 0o644); err != nil {
			t.Fatal(err)
		}
		err := compare(t.Context(), []string{"half", "--runs", "2", "--from", readouts, "--out", dir}, io.Discard)
		if table := tableOf(t, dir, "half"); (err != nil) != c.void || !strings.Contains(table, c.want) {
			t.Errorf("a second run of %q gave error %v and\n%s", c.second, err, table)
		}
	}
}
