package arrival

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/network/socket"
)

// Nothing marks bytes that TCP has kept through a cut. But the kernel probes each silent client,
// so a cut shows while it lasts. The next segment wipes that sign, so it is looked for meanwhile.
// See journal/bugs/history-3-a-write-that-waited-in-a-cut.md.

const (
	// Linux answers at most one probe in answerGap. So one lost answer explains a silence of that length, however often it is asked.
	answerGap = 500 * time.Millisecond

	// After that, so many more probes must go unanswered.
	repeats = 3

	// From so many on, the kernel's own pace shows the end of a cut well enough.
	enoughProbes = 10

	// A client that reads nothing cannot be probed. So its silence counts as a cut, just before one of two seconds can have ended.
	longestUnprobed = 2*socket.ProbeEvery - 2*lease.Beat

	// The kernel sends all the probes of one of its ticks at once, and a queue may drop a burst of over 1,000.
	repeatsPerTick = 256
	kernelTick     = 10 * time.Millisecond

	ongoing time.Duration = math.MaxInt64
)

// cuts is what probing has shown of one client.
type cuts struct {
	last    atomic.Pointer[cut]
	stopped atomic.Bool
}

// A cut is a time in which a client's machine answered nothing. Those that follow closely are joined.
type cut struct {
	lease.Gap
	found time.Duration // it was still silent then
}

// noteHeard ends an ongoing cut, if the client has been heard since.
func (cs *cuts) noteHeard(at time.Duration) {
	if last := cs.last.Load(); last != nil && last.To == ongoing && at > last.found-answerGap {
		cs.last.CompareAndSwap(last, &cut{Gap: lease.Gap{From: last.From, To: at}})
	}
}

func (cs *cuts) begin(heard, now time.Duration) {
	last, next := cs.last.Load(), &cut{lease.Gap{From: heard, To: ongoing}, now}
	if last != nil && (last.To == ongoing || last.MayDelay(lease.Past, heard)) {
		next.From = last.From
	}
	cs.last.Store(next)
}

// noteHandshake takes a handshake that has ended at the given time for a cut, unless one lost packet explains it.
// TCP waits a second before it first resends there.
func (cs *cuts) noteHandshake(resent int, ended time.Duration) {
	if resent > 1 {
		cs.last.Store(&cut{Gap: lease.Gap{From: ended - 2*time.Second<<min(resent, 7), To: ended}})
	}
}

// lastCut returns the client's latest cut, or zero.
func (c *Conn) lastCut() lease.Gap {
	last := c.cuts.last.Load()
	if last == nil {
		return lease.Gap{}
	}
	if last.To == ongoing {
		c.cuts.noteHeard(Now() - c.kernel.Input().Silence())
	}
	gap := c.cuts.last.Load().Gap
	if gap.To == ongoing {
		gap.To = Now()
	}
	return gap
}

// InputEnded must be called once no more input will arrive. Answers to probes would make a client that has gone seem to be there.
func (c *Conn) InputEnded() {
	c.cuts.stopped.Store(true)
	c.kernel.ProbeRarely()
}

// A prober looks for cuts on the TCP connections that may still bring input.
type prober struct {
	mu    sync.Mutex
	added []probed
}

// A probed connection belongs to the prober's goroutine.
type probed struct {
	kernel   socket.Inspector
	cuts     *cuts
	nextLook time.Duration
	doubted  time.Duration // when a probe was first seen to have no answer, or 0
	repeated int           // probes, since answerGap after that

	// As of the last look.
	heard    time.Duration
	deficit  int32
	segments uint32
	bytes    uint64
}

// repeats reports whether the client has only sent old bytes again since the last look, and was heard long after they first came.
func (c *probed) repeats(in socket.Input) bool {
	return in.Segments != c.segments && in.Bytes == c.bytes && in.SinceData-in.SinceAck >= answerGap
}

func (p *prober) add(c *Conn, in socket.Input) {
	c.kernel.ProbeOften()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.added = append(p.added, probed{kernel: c.kernel, cuts: c.cuts, nextLook: Now() + socket.ProbeEvery, heard: c.lastRead, deficit: in.Deficit,
		segments: in.Segments, bytes: in.Bytes})
}

func (p *prober) run(ctx context.Context) {
	var all []probed
	for every := time.Tick(lease.Beat); ctx.Err() == nil; <-every {
		p.mu.Lock()
		all, p.added = append(all, p.added...), nil
		p.mu.Unlock()
		due, asked := Now()+lease.Beat/2, 0
		for i := range all {
			switch c := &all[i]; {
			case c.nextLook > due:
			case c.cuts.stopped.Load():
				c.cuts = nil
			case c.look(c.kernel.Input(), Now()):
				c.kernel.ProbeAgain()
				if asked++; asked%repeatsPerTick == 0 {
					time.Sleep(kernelTick)
				}
			}
		}
		all = slices.DeleteFunc(all, func(c probed) bool { return c.cuts == nil })
	}
}

// look judges what the kernel says now, and reports whether to probe again. Unless the client's window
// is shut, it counts only probes that the kernel has sent, so a delay of this process or machine makes no cut.
func (c *probed) look(in socket.Input, now time.Duration) (again bool) {
	heard, forAnswer := now-in.Silence(), lease.Beat+min(in.LeastTrip, lease.LongestTrip)
	if now-c.nextLook > socket.ProbeEvery && (in.Deficit-c.deficit > 1 || in.Shut) { // a cut may have come and gone while this process stood still
		c.cuts.begin(c.heard, now)
		c.cuts.noteHeard(now)
	}
	if in.Shut && c.repeats(in) { // it hears nothing, and there is no reply on its way to show that
		c.cuts.begin(now-in.SinceData, now)
		c.cuts.noteHeard(now)
	}
	c.heard, c.deficit, c.segments, c.bytes = heard, in.Deficit, in.Segments, in.Bytes
	c.cuts.noteHeard(heard)
	if heard > c.doubted-answerGap {
		c.doubted = 0
	}
	overdue := in.Silence() - socket.ProbeEvery
	switch {
	case overdue < 0:
		c.nextLook = now - overdue + forAnswer
	case in.Shut && in.Silence() < longestUnprobed:
		c.nextLook = heard + longestUnprobed
	case in.Shut:
		c.cuts.begin(heard, now)
		c.nextLook = now + answerGap
	case in.Unanswered == 0: // a late timer
		c.nextLook = now + max(forAnswer, min(overdue/2, socket.ProbeEvery))
	case c.doubted == 0:
		c.doubted, c.repeated, c.nextLook = now, 0, now+answerGap
	case c.repeated < repeats || in.Unanswered <= repeats:
		c.repeated, c.nextLook = c.repeated+1, now+max(forAnswer, min(overdue/16, socket.ProbeEvery))
	default:
		c.cuts.begin(heard, now)
		c.nextLook = now + answerGap
	}
	return overdue >= 0 && in.Unanswered > 0 && in.Unanswered < enoughProbes
}
