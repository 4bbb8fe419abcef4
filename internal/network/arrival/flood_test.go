package arrival

import (
	"testing"
	"time"

	labmark "github.com/tallyhoe/verdict/internal/lab/mark"
)

// readAhead has a flood begin a second into the test, and be read by a busy reader for its age.
// The reader then gets a burst after each wait. It returns how long that goes on until the flood ends, or 16 MiB have come.
func readAhead(age time.Duration, bytes, burst int, wait time.Duration) (took time.Duration, ended bool) {
	const start = time.Second
	var f flood
	f.add(1, start, 0, start)
	f.add(bytes, start, 0, start+age)
	for ahead := 0; ahead < 16<<20 && f.date == start; ahead += burst {
		took += wait
		f.add(burst, start+age+took, wait, start+age+took)
	}
	return took, f.date != start
}

func TestAStreamWithItsOwnPaceSoonEndsItsFlood(t *testing.T) {
	open := labmark.OpenBug(t, "scout-1", "held back replies for")
	const every = 10 * time.Millisecond
	for _, burst := range []int{20 << 10, 300 << 10} {
		for _, age := range []time.Duration{400 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second} {
			if took, ended := readAhead(age, burst*int(age/every), burst, every); !ended || took > 3*Lull+age/6 {
				open.Errorf("with %d bytes in each %v, a flood of %v held back replies for %v, and its end is %t", burst, every, age, took, ended)
			}
		}
	}
}

// It is served at 20 MB/s, and comes at 400 Mbit/s or 1 Gbit/s. The reader waits for every byte.
func TestAPipelineThatComesFasterThanItWasServedStaysAFlood(t *testing.T) {
	for _, burst := range []int{50_000, 125_000} {
		for _, age := range []time.Duration{400 * time.Millisecond, 2500 * time.Millisecond} {
			if took, ended := readAhead(age, int(age.Seconds()*20e6), burst, time.Millisecond); ended {
				t.Errorf("with %d bytes a millisecond, a flood of %v ended after %v", burst, age, took)
			}
		}
	}
}

// It has been served at 20 MB/s, and its link then carries that much, or a fifth of it, for a while.
func TestADipOfItsLinkDoesNotEndAFloodAtOnce(t *testing.T) {
	const age = 1500 * time.Millisecond
	for _, burst := range []int{20_000, 4000} {
		if took, ended := readAhead(age, 30e6, burst, time.Millisecond); ended && took < age {
			t.Errorf("with %d bytes a millisecond, it ended after %v", burst, took)
		}
	}
}

// Its sender is frozen for a second, and then sends the rest.
func TestAPipelineWhoseSenderStandsStillKeepsItsDate(t *testing.T) {
	open := labmark.OpenBug(t, "gateway-5", "got a new date")
	if _, ended := readAhead(1500*time.Millisecond, 30e6, 16<<20, time.Second); ended {
		open.Error("the rest of the pipeline got a new date")
	}
}
