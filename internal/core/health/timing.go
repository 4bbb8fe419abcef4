package health

import "time"

// These depend on how quickly machines answer, so they are not fractions of the
// election timeout. That is only a ceiling on each wait.
const (
	pingInterval  = 5 * time.Millisecond // on the control lane of a busy link
	dataIntervals = 4                    // the data lane is pinged so many times less often
	idleInterval  = time.Second          // on either lane of an idle link
	timerSlack    = time.Millisecond     // how late a timer may fire on a machine that is not stalled

	// A neighbour is silent after its link's mean round trip, one and a half times
	// its jitter, and silenceMargin; but within the monitor's limits.
	silenceMargin = 8 * time.Millisecond
	firstTrips    = 4 // until so many have been timed, it is silent after firstTimeout
	firstTimeout  = time.Second

	// A suspicion that lasts for faultAfter is of a fault. A record of jitter is
	// provisional for longer than it takes to find that out.
	faultAfter     = 700 * time.Millisecond
	provisionalFor = 1500 * time.Millisecond
	jitterHalfLife = 2 * time.Minute

	// A neighbour is slow if its lag exceeds twice the others' by slowPercent of the
	// shortest silence. That covers the longer turns of a node that leads a hot group.
	slowPercent = 75
	lagWindow   = 400 * time.Millisecond // the time constant of the lag

	// A neighbour is slow too if more than lossLimit of its link's segments are sent
	// again, beyond three times the others' share. A few prove nothing.
	lossLimit  = 0.015
	minResent  = 6
	lossWindow = 300 * time.Millisecond

	// Once a suspicion has ended, the neighbour is avoided for a time that doubles
	// with each relapse. Each forgiveAfter without one takes a doubling back.
	minProbation = time.Second
	maxProbation = 32 * time.Second
	forgiveAfter = 30 * time.Second
)
