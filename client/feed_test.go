package client

import (
	"testing"
	"time"
)

func TestAChangeFromBeforeAKeyWasListedIsSkipped(t *testing.T) {
	m := liveMap{"{s}", map[string][]byte{}, map[string]uint64{}}
	m.list(Page{Changes: []Change{{Kind: "set", Key: "{s}1", Value: []byte("sold"), Version: 10}}})
	for _, version := range []uint64{5, 10} {
		m.apply(Page{Changes: []Change{{Kind: "del", Key: "{s}1", Version: version}}})
		if _, taken := m.values["{s}1"]; taken != (version < 10) {
			t.Errorf("after the deletion of version %d, the map is %q", version, m.values)
		}
	}
}

func TestOnlyFewReadersOfAChangingFeedPollQuickly(t *testing.T) {
	const ms = time.Millisecond
	wait := longestPause
	for i, step := range []struct {
		changed bool
		readers int64
		want    time.Duration
	}{
		{true, 1, ms}, {false, 1, 2 * ms}, {false, 1, 4 * ms}, {true, 1, ms},
		{true, 5, 5 * ms}, {false, 5, 10 * ms}, {false, 5, 15 * ms}, {true, 470, 15 * ms},
	} {
		wait = nextPause(wait, step.changed, step.readers)
		if wait != step.want {
			t.Errorf("step %d: the pause is %v, and not %v", i, wait, step.want)
		}
	}
}
