package front

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
)

// mostGaps bounds what a Delay keeps. Beyond it the two oldest become one, which is as long as both.
const mostGaps = 16

// A Delay is the times that a proxy's connection has lost in waiting for groups that did not serve.
//
// A command's timeout begins when the proxy begins the command, so a queue uses up none of it. But a delay does, for all
// that waited through it. Otherwise the timeouts of one pipeline would add up in an outage, until its library sent it all again.
type Delay struct {
	gaps   []lease.Gap // oldest first, and apart
	latest lease.Gap   // the group's own silence, at the last of them
}

// Note records that a command which began at the given time still waits now, and that its group has served nothing for so long.
// Under half a lease, that is no sign of a fault.
func (d *Delay) Note(began, unserved, now time.Duration) {
	if unserved < lease.Bound/2 {
		return
	}
	from := max(began, now-unserved)
	if len(d.gaps) > 0 && from <= d.latest.To {
		d.gaps[len(d.gaps)-1].To = now
	} else {
		d.gaps = append(d.gaps, lease.Gap{From: from, To: now})
	}
	if len(d.gaps) > mostGaps {
		d.gaps[1].From -= d.gaps[0].To - d.gaps[0].From
		d.gaps = slices.Delete(d.gaps, 0, 1)
	}
	d.latest = lease.Gap{From: now - unserved, To: now}
}

// Charge returns how much of its timeout a command has used up, if it may have been sent at that time.
func (d *Delay) Charge(sent time.Duration) (lost time.Duration) {
	for _, gap := range slices.Backward(d.gaps) {
		if gap.To <= sent {
			break
		}
		lost += gap.To - max(gap.From, sent)
	}
	return lost
}

// Outage reports whether a command is still waiting now, and its group has served nothing for longer than a lease.
func (d *Delay) Outage(now time.Duration) bool {
	return d.latest.To == now && now-d.latest.From > lease.Bound
}
