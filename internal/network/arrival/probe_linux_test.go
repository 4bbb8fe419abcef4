package arrival

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/network/socket"
)

// cutsFound plays both kernels of an idle connection, whose prober runs at the given interval.
func cutsFound(span, every time.Duration, lost func(at time.Duration) bool) (n int) {
	const step = 10 * time.Millisecond
	c := probed{cuts: new(cuts)}
	var heard, answered time.Duration
	next, unanswered, wasCut := socket.ProbeEvery, 0, false
	for now := step; now < span; now += step {
		if now >= next {
			next, unanswered = now+socket.ProbeEvery, unanswered+1
			if !lost(now) && now-answered >= answerGap {
				if answered = now; !lost(now) {
					heard, unanswered = now, 0
				}
			}
		}
		if now%every == 0 && c.nextLook <= now && c.look(socket.Input{SinceAck: now - heard, SinceData: now, Unanswered: unanswered}, now) {
			next = now
		}
		last := c.cuts.last.Load()
		isCut := last != nil && last.To == ongoing
		if isCut && !wasCut {
			n++
		}
		wasCut = isCut
	}
	return n
}

func TestEveryCutOfTwoSecondsIsFound(t *testing.T) {
	for from := time.Second; from < 2*time.Second; from += 10 * time.Millisecond {
		if n := cutsFound(time.Minute, lease.Beat, func(at time.Duration) bool { return at >= from && at < from+2*time.Second }); n != 1 {
			t.Errorf("a cut from %v was found %d times", from, n)
		}
	}
}

func TestLossIsRarelyTakenForACutHoweverLateTheProberIs(t *testing.T) {
	for _, every := range []time.Duration{lease.Beat, 730 * time.Millisecond, 3 * time.Second} {
		random := rand.New(rand.NewPCG(1, 2))
		if n := cutsFound(20_000*time.Second, every, func(time.Duration) bool { return random.IntN(100) == 0 }); n > 8 {
			t.Errorf("with a look every %v, a loss of 1%% made %d cuts in 20,000 probes", every, n)
		}
	}
}

func TestOnlyTheFirstInputAfterACutIsLateAlsoIfTheReaderWasBusy(t *testing.T) {
	client, accept := connect(t, "tcp")
	c := accept()
	io.WriteString(client, "a")
	waiting := next(t, c, 2)
	heard := Now()
	time.Sleep(answerGap + 2*lease.Beat)
	c.cuts.begin(heard, Now())
	if waiting.Client.Seen(waiting.Sent, Now()) > heard {
		t.Error("a client that is cut off renews its leases")
	}
	for _, late := range []bool{true, false} {
		io.WriteString(client, "b")
		if l := next(t, c, 2); (l.Sent == lease.Past) != late {
			t.Errorf("a write is dated %v, and late should be %v", l.Sent, late)
		}
	}
}

func TestAClientThatSendsAndAcknowledgesNothingIsCutOff(t *testing.T) {
	c := probed{cuts: new(cuts)}
	for now := lease.Beat; now <= 2*time.Second; now += lease.Beat {
		if c.nextLook <= now {
			c.look(socket.Input{Resending: now, Unanswered: 1 + int(now/lease.Bound)}, now)
		}
	}
	if c.cuts.last.Load() == nil {
		t.Error("no cut was found")
	}
}

func TestTheFirstWriteAfterACutInTheHandshakeIsLate(t *testing.T) {
	client, accept := connect(t, "tcp")
	io.WriteString(client, "a")
	c := accept()
	c.awaited = lease.Past
	c.cuts.noteHandshake(5, c.lastRead)
	if l := next(t, c, 2); l.Sent != lease.Past {
		t.Errorf("it is dated %v", l.Sent)
	}
}

func TestACutDuringAPauseIsFoundByItsLostProbes(t *testing.T) {
	for lost, isCut := range []bool{false, false, true} {
		c := probed{cuts: new(cuts), nextLook: socket.ProbeEvery}
		c.look(socket.Input{Deficit: int32(lost), Unanswered: lost, SinceAck: 3 * time.Second, SinceData: time.Minute}, 5*time.Second)
		if last := c.cuts.last.Load(); (last != nil) != isCut || isCut && last.To != 5*time.Second {
			t.Errorf("after %d lost probes, the cut is %v", lost, last)
		}
	}
}

func TestTheSilenceOfAClientThatReadsNothingIsACutBeforeTwoSeconds(t *testing.T) {
	for _, unanswered := range []int{0, 1} {
		c := probed{cuts: new(cuts)}
		for now := lease.Beat; now < 2*time.Second; now += lease.Beat {
			if c.cuts.last.Load() != nil && now < 1800*time.Millisecond {
				t.Fatalf("a silence of %v is a cut", now)
			}
			if c.nextLook <= now {
				c.look(socket.Input{Shut: true, SinceAck: now, SinceData: time.Minute, Unanswered: unanswered}, now)
			}
		}
		if c.cuts.last.Load() == nil {
			t.Errorf("with %d probes unanswered, no cut was found", unanswered)
		}
	}
}

func TestACutDuringAPauseIsAssumedIfTheClientReadsNothing(t *testing.T) {
	c := probed{cuts: new(cuts), nextLook: socket.ProbeEvery}
	c.look(socket.Input{Shut: true, SinceData: time.Minute}, 5*time.Second)
	if last := c.cuts.last.Load(); last == nil || last.To != 5*time.Second {
		t.Errorf("the cut is %v", last)
	}
}

func TestTheKernelTellsOfAClientThatReadsNothing(t *testing.T) {
	_, accept := connect(t, "tcp")
	c := accept()
	if c.kernel.Input().Shut {
		t.Error("the window of a new connection is shut")
	}
	fill(c)
	for end := time.Now().Add(time.Minute); !c.kernel.Input().Shut; time.Sleep(precision) {
		if time.Now().After(end) {
			t.Fatal("the window is still open")
		}
	}
}

// The client's machine sends a command, and repeats it as TCP does, until an acknowledgement gets through.
func TestRepeatsShowAOneWayCutOfAClientThatReadsNothing(t *testing.T) {
	const ms = time.Millisecond
	for sent := time.Second; sent < 2*time.Second; sent += lease.Beat {
		for lost, isCut := range map[int]bool{0: false, 1: false, 3: true} {
			c, copies := probed{cuts: new(cuts)}, []time.Duration{0, 200 * ms, 600 * ms, 1400 * ms}[:1+lost]
			for now := lease.Beat; now < sent+1800*ms; now += lease.Beat {
				in := socket.Input{Shut: true, SinceAck: now % time.Second, SinceData: now}
				for _, after := range copies {
					if since := now - sent - after; since >= 0 {
						in.Segments, in.Bytes, in.SinceData, in.SinceAck = in.Segments+1, 6, now-sent, since
					}
				}
				if c.nextLook <= now {
					c.look(in, now)
				}
			}
			last := c.cuts.last.Load()
			if found := last != nil && last.MayDelay(sent, sent+3*time.Second); found != isCut {
				t.Errorf("%d acknowledgements were lost from %v, and the cut is %v", lost, sent, last)
			}
		}
	}
}
