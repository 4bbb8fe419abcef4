package front

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
)

const ms = time.Millisecond

func TestALookaheadKeepsOrderAndDatesWithinItsRoom(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 0))
	var l Lookahead
	var held []byte
	var dates []time.Duration // of each byte
	for now := ms; now < 20*time.Second; now += time.Duration(rnd.IntN(40)) * ms {
		most, before := 1+rnd.IntN(1<<rnd.IntN(19)), l.Size()
		growth := l.Growth(most)
		for left := rnd.IntN(most + 1); left >= 0; left-- {
			room := l.Room(now)
			n := min(len(room), left)
			for i := range n {
				room[i], dates = byte(rnd.Int()), append(dates, now)
			}
			l.Add(n, now)
			held, left = append(held, room[:n]...), left-max(n-1, 0)
		}
		if l.Size() > before+growth {
			t.Fatalf("%d bytes took %d, and not at most %d", most, l.Size()-before, growth)
		}
		for l.Len() > 0 && rnd.IntN(3) > 0 {
			got := make([]byte, 1+rnd.IntN(50_000))
			n, date := l.Read(got)
			if !bytes.Equal(got[:n], held[:n]) || date > dates[0] || dates[n-1]-date >= lease.Beat {
				t.Fatalf("input from %v to %v is wrong, or dated %v", dates[0], dates[n-1], date)
			}
			held, dates = held[n:], dates[n:]
		}
		if l.Len() != len(held) || l.Len() == 0 && l.Size() != 0 {
			t.Fatalf("it holds %d bytes in %d, and not %d", l.Len(), l.Size(), len(held))
		}
	}
}

// A server takes writes in turn, and each also spends some time on its way.
func TestAWindowFillsItsWayAndKeepsItsQueueShort(t *testing.T) {
	pace := Pace{Queue: 100 * ms, Timeout: 2500 * ms, Conns: 1000}
	for _, c := range []struct{ each, way time.Duration }{{10 * time.Microsecond, ms}, {5 * ms, ms}, {100 * time.Microsecond, 300 * ms}} {
		w := Window{Scripts: c.each > ms}
		type write struct{ began, ends time.Duration }
		var open []write
		var free, longest time.Duration
		served := 0
		for now := ms; now < 20*time.Second; now += ms {
			for ; len(open) > 0 && open[0].ends <= now; open = open[1:] {
				w.Leave(now, now-open[0].began, 4, false, true, pace)
				served, longest = served+1, max(longest, now-open[0].began)
			}
			for w.Open(now, false, pace) {
				w.Enter(4, false)
				free = max(free, now) + c.each
				open = append(open, write{now, free + c.way})
			}
		}
		if busy := time.Duration(served) * c.each; busy < 10*time.Second || longest > 2*(c.way+pace.Queue) {
			t.Errorf("%+v: the server was busy for %v of 20 s, and a write took %v", c, busy, longest)
		}
	}
}

func TestOnlyTimeLostToFaultsUsesUpATimeout(t *testing.T) {
	var d Delay
	expect := func(sent, want time.Duration) {
		t.Helper()
		if got := d.Charge(sent); got != want {
			t.Errorf("a command from %v is charged %v, and not %v", sent, got, want)
		}
	}
	d.Note(ms, 150*ms, 10_150*ms)
	expect(0, 0)
	d.Note(ms, 200*ms, 11_200*ms)
	d.Note(ms, 300*ms, 11_300*ms)
	expect(0, 300*ms)
	if d.Outage(11_300 * ms) {
		t.Error("a failover is taken for an outage")
	}
	d.Note(ms, 500*ms, 12_500*ms)
	expect(0, 800*ms)
	expect(11_500*ms, 500*ms)
	expect(12_450*ms, 50*ms)
	expect(12_500*ms, 0)
	if !d.Outage(12_500*ms) || d.Outage(12_600*ms) {
		t.Error("the outage is missed, or outlasts its wait")
	}
	d.Note(ms, 200*ms, 14_200*ms)
	d.Note(14_250*ms, 300*ms, 14_300*ms)
	expect(13_000*ms, 250*ms)
	for i := range time.Duration(100) {
		d.Note(ms, 200*ms, (20+i)*time.Second)
	}
	expect(0, 1050*ms+100*200*ms)
	if len(d.gaps) > mostGaps {
		t.Errorf("it keeps %d gaps", len(d.gaps))
	}
}

// A writer is a connection that sends numbered writes.
type writer struct {
	Repeats
	unseen time.Duration
	short  bool // of memory
}

func newWriter(all *Stints, host string) *writer {
	w := new(writer)
	w.Repeats = NewRepeats(all, host, func() time.Duration { return w.unseen })
	return w
}

func hashOf(write int) uint64 { return uint64(write+1) * 0x9e3779b97f4a7c15 }

// send returns how many of the writes are refused.
func (w *writer) send(from, to int, now time.Duration) (refused int) {
	for i := from; i < to; i++ {
		if !w.Prepare(hashOf(i), now, 0) {
			panic("it cannot tell yet")
		}
		if w.Note(hashOf(i), now, func(int) bool { return !w.short }) {
			refused++
		}
	}
	return refused
}

func TestOnlyWhatRepeatsAnAbandonedPipelineIsRefused(t *testing.T) {
	const began, slow = time.Second, 3 * time.Second
	for name, c := range map[string]struct {
		want int
		play func(all *Stints, first, second *writer) (refused int)
	}{
		"it is abandoned": {100, func(_ *Stints, first, second *writer) int {
			first.Abandon(slow)
			return second.send(0, 150, slow)
		}},
		"its sender had stood still": {120, func(_ *Stints, first, second *writer) int {
			first.send(100, 120, slow)
			first.Abandon(slow)
			return second.send(0, 150, slow)
		}},
		"memory was short": {1000, func(_ *Stints, first, second *writer) int {
			first.short = true
			first.send(100, 1000, slow)
			first.Abandon(slow)
			return second.send(0, 1500, slow)
		}},
		"the copy's sender pauses": {100, func(_ *Stints, first, second *writer) int {
			first.Abandon(slow)
			refused := second.send(0, 30, slow)
			second.Idle()
			return refused + second.send(30, 150, slow)
		}},
		"the copy is abandoned early": {100, func(all *Stints, first, second *writer) int {
			first.Abandon(slow)
			second.send(0, 30, slow)
			second.Abandon(slow)
			return newWriter(all, "a").send(0, 150, slow)
		}},
		"its client has gone, and it begins more": {100 + 10, func(_ *Stints, first, second *writer) int {
			first.unseen = lease.Bound
			return second.send(0, 150, slow) + first.send(100, 110, slow)
		}},
		"the copy differs": {30, func(_ *Stints, first, second *writer) int {
			first.Abandon(slow)
			return second.send(0, 30, slow) + second.send(500, 501, slow) + second.send(31, 100, slow)
		}},
		"its client is there": {0, func(_ *Stints, first, second *writer) int {
			return second.send(0, 150, slow) + first.send(100, 110, slow)
		}},
		"it was answered": {0, func(_ *Stints, first, second *writer) int {
			first.Forget()
			return second.send(0, 150, slow)
		}},
		"another host sends it": {0, func(all *Stints, first, _ *writer) int {
			first.Abandon(slow)
			return newWriter(all, "b").send(0, 150, slow)
		}},
		"it is sent much later": {0, func(all *Stints, first, second *writer) int {
			first.Abandon(slow)
			all.Expire(slow + 2*resendWithin)
			return second.send(0, 150, slow+2*resendWithin)
		}},
	} {
		all := &Stints{Memory: new(atomic.Int64)}
		first, second := newWriter(all, "a"), newWriter(all, "a")
		first.send(0, 100, began)
		first.Waits(slow)
		if got := c.play(all, first, second); got != c.want {
			t.Errorf("%s: %d writes were refused, and not %d", name, got, c.want)
		}
		all.Expire(time.Hour)
		if held := all.Memory.Load(); held != 0 {
			t.Errorf("%s: %d bytes stay charged", name, held)
		}
	}
}

func TestAPossibleCopyWaitsForNewsOfTheFirstClient(t *testing.T) {
	all := &Stints{Memory: new(atomic.Int64)}
	first, second := newWriter(all, "a"), newWriter(all, "a")
	first.send(0, 100, time.Second)
	first.Waits(3 * time.Second)
	first.unseen = 30 * ms
	if second.Prepare(hashOf(0), 3*time.Second, 20*ms) || !second.Prepare(hashOf(0), 3*time.Second, 30*ms) {
		t.Error("it must wait until that client has been seen since the write came, and no longer")
	}
}

func TestAStreamIsNotRemembered(t *testing.T) {
	w := newWriter(&Stints{Memory: new(atomic.Int64)}, "a")
	w.send(0, mostHashes, time.Second)
	most := w.Size()
	if w.send(0, 1, time.Second); most > 2*mostHashes || w.Size() > 0 {
		t.Errorf("it took %d bytes, and then %d", most, w.Size())
	}
}
