package flow

import (
	"math/bits"
	"time"
)

const (
	// Clients may count on one part in so many of a receiver's best rate. More would be a long queue when that rate falls.
	assuredPart = 2

	rateSpan   = 500 * time.Millisecond // over which a rate is taken
	peakMemory = 30 * time.Second
)

// A peak is the best rate at which a receiver has lately served.
//
// Clients yield to a queue. But one that is not their doing stays however little they send: slow peers, a host's stalls, or work
// that other nodes forward. So each keeps a share of that rate. See journal/301-a-floor-under-the-window.md.
type peak struct {
	served Credit
	rate   float64 // cost a second
}

func (p *peak) observe(now, passed time.Duration, cost int) {
	span := Grant{Span: rateSpan}
	p.served.Served(now, 0, cost, span)
	rate := float64(p.served.Limit(now, span)) / rateSpan.Seconds()
	faded := p.rate * float64(peakMemory) / float64(peakMemory+passed)
	p.rate = min(max(faded, rate), 2*assuredPart*rate) // a receiver that cannot serve half of the shares has other work than it had
}

// share returns the rate that each of so many senders may count on. It is rounded, so that it seldom changes.
func (p *peak) share(senders float64) int {
	share := uint(p.rate / assuredPart / max(senders, 1))
	dropped := max(bits.Len(share)-3, 0)
	return int(share >> dropped << dropped)
}

// MostOverdraft is the cost that a client may have outstanding for the sake of its confirms and releases, however full the receiver is.
const MostOverdraft = Trust / 4
