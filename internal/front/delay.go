package front

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
)

// A Delay is the time that a proxy's connection has lately lost in waiting for groups that did not serve.
//
// A command's timeout begins when the proxy begins the command, so a queue uses up none of it. But a delay does, for all
// that waited behind it. Otherwise the timeouts of one pipeline would add up in an outage, until its library sent it all again.
type Delay struct {
	lost time.Duration
	last lease.Gap
}

// Note records that a command which began at the given time still waits now, and that its group has served nothing for so long.
// Under half a lease, that is no sign of a fault. A wait that follows the last within calm adds to it.
func (d *Delay) Note(began, unserved, now, calm time.Duration) {
	if unserved < lease.Bound/2 {
		return
	}
	from := max(began, now-unserved)
	if from-d.last.To > calm {
		*d = Delay{}
	}
	d.lost += max(now-max(from, d.last.To), 0)
	d.last = lease.Gap{From: now - unserved, To: now}
}

// Charge returns how much of its timeout a command has used up, if it may have been sent so long ago.
func (d *Delay) Charge(age, now, calm time.Duration) time.Duration {
	if now-d.last.To > calm {
		return 0
	}
	return max(min(age, d.lost), 0)
}

// Outage reports whether a command is still waiting now, and its group has served nothing for longer than a lease.
func (d *Delay) Outage(now time.Duration) bool {
	return d.last.To == now && now-d.last.From > lease.Bound
}
