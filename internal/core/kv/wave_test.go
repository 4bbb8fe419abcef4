package kv

import "testing"

// afterAWave returns a state with one lasting key, and so many that have just expired.
func afterAWave(expired int) *State {
	d := newDriver(Heap)
	for i := range expired {
		d.do(set(seat(i), nil, 1<<30))
	}
	d.do(set(seat(expired), nil, 0))
	d.begin(Stamp{Time: d.Time() + 1<<31})
	return d.State
}

func TestAScanPassesOverFewExpiredKeysAtATime(t *testing.T) {
	s, pages := afterAWave(10*maxScan), 0
	for cursor := uint64(0); pages == 0 || cursor != 0; pages++ {
		_, cursor = scanPage(s, cursor, 10)
	}
	if pages < 9 {
		t.Errorf("%d pages have passed over %d expired keys", pages, 10*maxScan)
	}
	equal(t, "keys found", len(scanAll(s, 10)), 1)
}

func BenchmarkReadsAfterAWave(b *testing.B) {
	s := afterAWave(800_000)
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			scanPage(s, 0, 10)
		}
	})
	b.Run("size", func(b *testing.B) {
		for b.Loop() {
			size(s)
		}
	})
}

func TestTheSizeIsRightWhileAWaveIsTidied(t *testing.T) {
	s := afterAWave(1000)
	for more := true; more; more = s.Tidy() {
		equal(t, "the size", size(s), 1)
		equal(t, "the size again", size(s), 1)
	}
}
