package history

import (
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// skewed records a minute by a clock that is 30 ms behind and loses one part in
// drift. Its questions take a millisecond to arrive, and the answers 0.2 to 20 ms,
// or none come at all while it is deaf. The op of Seq n was truly called at n × 10 ms.
func skewed(drift int64, deaf time.Duration) *History {
	own := func(t int64) int64 { return t - 30e6 - t/drift }
	h, dice := new(History), rand.New(rand.NewPCG(1, 1))
	for t := int64(0); t <= 60e9; t += 10e6 {
		h.Ops = append(h.Ops, Op{Args: []string{"GET", "k"}, Seq: uint32(t / 10e6), Call: own(t), Return: own(t + 1000)})
		if t%100e6 == 0 && (t < 10e9 || t >= 10e9+int64(deaf)) {
			h.Readings = append(h.Readings, Reading{own(t), t + 1e6, own(t + 1.2e6 + dice.Int64N(20e6))})
		}
	}
	return h
}

func TestTimesAreWithinTheStatedErrorOfTheCommonClock(t *testing.T) {
	for _, c := range []struct {
		drift      int64
		deaf, most time.Duration
	}{{20_000, 0, 2e6}, {-20_000, 0, 2e6}, {maxDrift + 1, 40e9, 6e6}, {maxDrift + 1, time.Hour, 12e6}} {
		h, err := Load(save(t, skewed(c.drift, c.deaf)))
		if err != nil {
			t.Fatal(err)
		}
		if h.ClockError > c.most {
			t.Errorf("%+v: the error is given as %v", c, h.ClockError)
		}
		for _, op := range h.Ops {
			if off := time.Duration(op.Call - int64(op.Seq)*10e6); off.Abs() > h.ClockError || op.Return < op.Call {
				t.Fatalf("%+v: %v is off by %v, and the error is given as %v", c, &op, off, h.ClockError)
			}
		}
	}
}

func TestAClockThatDriftsTooFastIsRefused(t *testing.T) {
	for _, drift := range []int64{maxDrift / 2, -maxDrift / 2} {
		if _, err := Load(save(t, skewed(drift, 0))); !errors.Is(err, errDrift) {
			t.Errorf("one part in %d: got %v", drift, err)
		}
	}
}

func TestAWriterFollowsTheCommonClock(t *testing.T) {
	clock, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer clock.Close()
	go ServeClock(clock)

	path := filepath.Join(t.TempDir(), "history")
	w, err := Create(path, Facts{})
	if err != nil {
		t.Fatal(err)
	}
	stop, err := w.Follow(t.Context(), clock.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	now := Now()
	w.Record(&Op{Args: []string{"GET", "k"}, Call: now, Return: now})
	stop()
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	h, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if off := time.Duration(h.Ops[0].Call - now); h.ClockError == 0 || off.Abs() > h.ClockError {
		t.Errorf("a process is %v from its own clock, and the error is given as %v", off, h.ClockError)
	}
}

func TestFactsMayComeAsJSON(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults.json")
	load := func(text string) (*History, error) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return Load(save(t, sample(1)), path)
	}
	h, err := load(`{"faults": [{"kind": "cut", "node": "n2", "start": 7}]}`)
	if err != nil || len(h.Faults) != 2 || h.Faults[1] != (Fault{Kind: Cut, Node: "n2", Start: 7}) {
		t.Errorf("got %v, %v", h, err)
	}
	if _, err := load(`{"fault": []}`); err == nil {
		t.Error("a misspelt fact was passed over")
	}
}
