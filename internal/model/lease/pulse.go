package lease

import "time"

const (
	// A shorter wait for a beat is taken for load, and so is a shorter silence of all peers.
	leastPause = 3 * Beat
	leastCut   = usualBound / 2

	// firstRetransmission is somewhat more than TCP's first wait on a short link.
	firstRetransmission = 300 * time.Millisecond
)

// A Pulse is what a process knows of its own gaps: the times when it did not run, or heard no peer.
// The zero value has had no beat, and knows of none.
type Pulse struct {
	beating bool
	beat    time.Duration // the latest
	contact Contact

	pause, cut Gap // the latest of each; those that follow closely are joined
}

// A Gap is a time in which something did not work.
type Gap struct{ From, To time.Duration }

// Length returns how long g was.
func (g Gap) Length() time.Duration { return g.To - g.From }

// Beat must be called every [Beat], with the time for which no peer has been heard.
func (p *Pulse) Beat(now, silence time.Duration) {
	if !p.beating {
		p.beating, p.beat, p.contact.Confirmed = true, now, now
	}
	worked := now - silence
	if silence >= leastCut {
		if !p.CutMayDelay(Past, worked) {
			p.cut.From = worked
		}
		p.cut.To = now
	}
	if now-p.beat >= leastPause {
		if !p.justWoke(p.beat) {
			p.pause.From = p.beat
		}
		p.pause.To, worked = now, Past // the gap lasts until a beat comes on time
	}
	p.contact.Confirm(worked, now, Bound)
	p.beat = now
}

// At returns p as of now. A process that has just woken need not wait for its next beat to know that.
func (p Pulse) At(now time.Duration) Pulse {
	switch {
	case p.beating && now-p.beat >= leastPause:
		p.Beat(now, 0)
	case p.contact.Confirmed == p.beat:
		p.contact.Confirmed = now
	}
	return p
}

// Contact returns the process's part of every write's way.
func (p Pulse) Contact() Contact { return p.contact }

// justWoke reports whether something that came during the last pause may be noticed only at t.
func (p Pulse) justWoke(t time.Duration) bool { return p.pause.To != 0 && t-p.pause.To <= Bound }

// Unnoticed returns since when an event may have waited, if it wakes its goroutine now.
func (p Pulse) Unnoticed(now time.Duration) time.Duration {
	if p.justWoke(now) {
		return p.pause.From
	}
	return now
}

// CutMayDelay is [Gap.MayDelay] for the last cut.
func (p Pulse) CutMayDelay(quiet, arrived time.Duration) bool { return p.cut.MayDelay(quiet, arrived) }

// MayDelay reports whether bytes that arrive at the given time, on a connection that had brought none
// since quiet, may have been sent during the cut g. TCP doubles its waits, so they can
// come as long after the cut as they had waited in it, and its timers may be late by an eighth.
func (g Gap) MayDelay(quiet, arrived time.Duration) bool {
	waited := g.To - max(quiet, g.From)
	return waited >= leastCut && arrived <= g.To+waited*5/4+firstRetransmission
}
