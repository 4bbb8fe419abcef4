package health

import "time"

// These depend on how quickly machines answer, so they are not fractions of the
// election timeout. That is only a ceiling on each wait.
const (
	pingInterval      = 5 * time.Millisecond  // the longest that a busy link goes without an echo or a ping
	timingInterval    = 25 * time.Millisecond // between the round trips that are timed on each of its lanes
	idleInterval      = time.Second           // between pings on an idle link
	maxRepeatInterval = 60 * time.Millisecond // between pings that get no answer
	timerSlack        = time.Millisecond      // how late a timer may fire on a machine that is not stalled

	// A neighbour is silent after its link's least round trip, one and a half times
	// the jitter, and silenceMargin; but at most half an election timeout after that trip, and within the monitor's limits.
	silenceMargin = 8 * time.Millisecond
	firstTrips    = 4 // until so many have been timed, it is silent after firstTimeout
	firstTimeout  = time.Second

	// A suspicion that lasts for faultAfter is of a fault. A gap is
	// provisional for longer than it takes to find that out.
	faultAfter     = 700 * time.Millisecond
	provisionalFor = 2 * time.Second
	jitterStep     = 40 * time.Millisecond
	jitterHalfLife = 90 * time.Second

	// See congestion. TCP needs about so many round trips for a segment that is lost twice.
	repairTrips        = 6
	burstRepair        = 400 * time.Millisecond
	longestRepair      = 5 * time.Second
	calmAfter          = time.Second
	congestionHalfLife = 2 * time.Second

	starvedTurn = 5 // election timeouts; see TurnTime

	freshMeasure = 100 * time.Millisecond // see stalledBeyond

	// See slowness.
	lagLasts      = time.Second // at a slowness of 1; at 4, a quarter of that
	leastPeriod   = 75 * time.Millisecond
	baseTripCreep = 1000 // a base trip rises by a millisecond in a second
	stallLimit    = 0.25
	absenceLimit  = 0.2
	stallWindow   = time.Second
	idleCores     = 1 // see starvation.share
	lossLimit     = 0.015
	minResent     = 6 // fewer segments prove nothing
	lossWindow    = 300 * time.Millisecond

	// See narrow. A lane may have to share its link with three others, where it once had all of it.
	narrowSince      = 4
	narrowBeside     = 1.5
	rateWindow       = 100 * time.Millisecond
	bestRateHalfLife = 2 * time.Second

	// See Carries.
	wideLink      = 80e6    // bytes a second
	largestWindow = 4 << 20 // by default, Linux has no more on its way in one connection

	// A lane is stuck once it has stood still for so long, and so many round trips. That is more
	// than TCP needs to resend a segment, and less than the transport needs to dial afresh.
	stuckAfter = 300 * time.Millisecond
	stuckTrips = 4

	// Once a suspicion has ended, the neighbour is avoided for a while.
	minProbation = time.Second
	maxProbation = 8 * time.Second

	// See weakness.
	weakFactor  = 10
	maxWeakness = 5 * time.Minute

	// A node that is no longer slow within recoversIn of its demotion was slowed by its
	// load, which has gone to another node. A hold-off then begins.
	recoversIn = 2 * time.Second
	minHoldOff = 8 * time.Second
	maxHoldOff = 2 * time.Minute

	spellMemory      = 6 * time.Second // see demotion
	slownessOfLoad   = 3               // it has added up to 45 ms to a least round trip
	slownessOfAQueue = 1.5             // at most: its length tells only for how long it has grown

	forgiveAfter = 30 * time.Second // see backoff
)
