package archiver

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"
)

// offered returns the times that a refusal says to give.
func offered(t *testing.T, refusal any) (times []time.Time) {
	t.Helper()
	for _, match := range regexp.MustCompile(`give --until ([^ ;]+)`).FindAllStringSubmatch(fmt.Sprint(refusal), -1) {
		until, err := time.Parse(time.RFC3339, match[1])
		must(t, err)
		times = append(times, until)
	}
	if len(times) == 0 {
		t.Fatalf("got %v, want a refusal that names a cut", refusal)
	}
	return times
}

// The archiver's clock is right, so each cut's true time is known. A restore may refuse only a time at which the nodes' were wrong.
func TestASpellOfWrongClocksAtTheNodesSpoilsNoHistory(t *testing.T) {
	for _, ahead := range []time.Duration{-72 * time.Hour, -15 * time.Second, 15 * time.Second, time.Hour} {
		simulate(t, func(r *rig) {
			r.BaseEvery, r.Keep = 5*time.Second, 100*time.Second
			r.start()
			var times []time.Time
			for _, spell := range []time.Duration{0, ahead, 0} {
				r.with(func() { r.ahead = spell })
				for range 10 {
					time.Sleep(3 * time.Second)
					times = append(times, time.Now())
				}
			}
			c, err := list(r.Context(), r.Store)
			must(r, err)
			contains(r.T, fmt.Sprint(len(c.stretches(r.Context())), " stretches"), "2 stretches")
			for i, until := range times {
				replayed, err := Replay(r.Context(), r.Store, until)
				if err != nil && i/10 == 1 {
					offered(r.T, err)
					continue
				}
				must(r, err)
				if short := until.Sub(time.UnixMilli(byArchiver(replayed.Cut))); short < 0 || short > 5*time.Second {
					r.Errorf("with clocks %v ahead, the cut for time %d is %v short", ahead, i, short)
				}
			}
			r.expectFresh(r.Keep + 20*time.Second)
			must(r, r.stop())
			oldest, err := Check(r.Context(), r.Store)
			must(r, err)
			if found := time.UnixMilli(oldest.Found); found.Before(times[len(times)-1]) || time.Since(found) < r.Keep {
				r.Errorf("with clocks %v ahead, the oldest cut that is kept is %v old", ahead, time.Since(found))
			}
		})
	}
}

// redated returns what made does, with cuts at these seconds by the only clock, as before finalize or if all clocks are wrong alike.
func redated(t *testing.T, seconds ...int) Folder {
	store, previous := made(t), new(segment)
	for i, at := range seconds {
		s, err := readSegment(t.Context(), store, uint64(i+1))
		must(t, err)
		s.Previous, s.Fell, s.Cut.Found = previous.sum, previous.Fell, second(at).UnixMilli()
		if falls(previous.Cut, s.Cut) {
			s.Fell = s.Number
		}
		file, err := s.encode()
		must(t, err)
		must(t, os.Remove(store.path(segmentName(s.Number))))
		must(t, store.Create(t.Context(), segmentName(s.Number), bytes.NewReader(file), int64(len(file))))
		previous = s
	}
	return store
}

func TestATimeThatTwoCutsHaveIsRefused(t *testing.T) {
	store := redated(t, 10, 20, 30, 40, 20, 30, 70, 80, 90)
	contains(t, restores(t, store, second(10)), "cut 1")
	contains(t, restores(t, store, second(41)), "cut 4")
	contains(t, restores(t, store, second(71)), "cut 7")
	var cuts []string
	for _, until := range offered(t, restores(t, store, second(30))) {
		cuts = append(cuts, restores(t, store, until))
	}
	contains(t, cuts, "[cut 3 cut 6]")
}

func TestACutWithAnOldDateDoesNotPruneYoungerOnesBeforeIt(t *testing.T) {
	store := redated(t, 10, 20, 30, -1000, -990, -980, -970, 80, 90)
	for _, step := range []struct{ since, oldest int }{{0, 1}, {25, 1}, {80, 5}} {
		c, err := list(t.Context(), store)
		must(t, err)
		must(t, c.prune(t.Context(), second(step.since)))
		oldest, err := Check(t.Context(), store)
		must(t, err)
		contains(t, oldest.To, fmt.Sprint(step.oldest))
	}
}
