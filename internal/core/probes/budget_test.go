package probes

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const tick, timeout = 20 * time.Millisecond, 200 * time.Millisecond

func TestAPeerHasOneQuestionOutstanding(t *testing.T) {
	var b Budget
	expect := func(now time.Duration, want bool) {
		t.Helper()
		if got := b.Take(now, tick, timeout, 1, true); got != want {
			t.Fatalf("at %v: got %v", now, got)
		}
	}
	expect(0, true)
	expect(tick, true) // another group joins the question
	expect(2*tick, false)
	b.Heard(3*tick, 1)
	expect(3*tick, true)
	expect(2*tick+timeout, false)
	expect(3*tick+timeout, true)
}

func TestFewStrangersAreDialled(t *testing.T) {
	var b Budget
	dialled := 0
	for now := time.Duration(0); now <= 10*timeout; now += tick {
		for node := range cluster.NodeID(300) {
			if b.Take(now, 0, timeout, node, false) {
				dialled++
			}
		}
	}
	if want := dialBurst + 10*dialsPerTimeout; dialled != want {
		t.Errorf("%d dials, want %d", dialled, want)
	}
	b.Heard(10*timeout, 400)
	if !b.Take(10*timeout, tick, timeout, 400, false) || !b.Take(10*timeout, tick, timeout, 401, true) {
		t.Error("a connected peer, or an essential one, waits for a dial")
	}
}
