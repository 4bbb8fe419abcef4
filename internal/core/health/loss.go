package health

import (
	"math"
	"time"
)

// A loss follows the share of segments that TCP has to send again on a link.
//
// Pings show loss late, because TCP repairs most of it within a round trip. The harm
// comes when it has slowed its sending for so long that a queue has formed.
type loss struct {
	sent, resent float64 // segments to the neighbour, decayed with lossWindow as time constant
	at           time.Duration

	reported   float64 // the neighbour's own share, for its segments to this node
	reportedAt time.Duration
}

func (l *loss) note(now time.Duration, sent, resent int) {
	decay := math.Exp(-float64(now-l.at) / float64(lossWindow))
	l.sent, l.resent, l.at = l.sent*decay+float64(sent), l.resent*decay+float64(resent), now
}

// outbound returns the share for this node's segments, or 0 if too few were resent lately to tell.
func (l *loss) outbound(now time.Duration) float64 {
	if l.resent < minResent || now-l.at > lossWindow {
		return 0
	}
	return l.resent / max(l.sent, l.resent)
}

// share returns the higher of the two directions' shares.
func (l *loss) share(now time.Duration) float64 {
	if now-l.reportedAt > lossWindow {
		return l.outbound(now)
	}
	return max(l.outbound(now), l.reported)
}
