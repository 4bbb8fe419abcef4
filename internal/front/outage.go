package front

import "time"

// An Outage judges whether a group is down, by a proxy's own reads of it, which are called probes.
// What a proxy is asked of such a group is refused at once, so that it holds up no request to another.
//
// Invariants:
//  1. A group is down only once probes have found no leader, one after the other, for a whole [OutagePace.Patience].
//     So an election, an overload or a slow group refuses nothing.
//  2. A probe counts for no longer than it was meant to wait. So a pause of the proxy is no evidence.
//  3. Any sign of a leader ends an outage, also the mere news of an election.
//
// See journal/231-one-dead-group.md.
type Outage struct {
	leaderless time.Duration // for which probes have found no leader
	elected    time.Duration // the latest election that was known at the last of them
	down       bool
	cutOff     bool // as the last of them found
}

// An OutagePace has the durations that an Outage depends on.
type OutagePace struct {
	ElectionTimeout time.Duration
	Timeout         time.Duration // of the proxy's commands
}

// Suspicion is for how long a group must have been asked in vain, before it is probed.
func (p OutagePace) Suspicion() time.Duration { return p.ElectionTimeout }

// Wait is for how long one probe waits.
func (p OutagePace) Wait() time.Duration { return 2 * p.ElectionTimeout }

// Patience outlasts an election with several split votes. It is no less than the timeout, for which users have chosen to wait out a fault.
func (p OutagePace) Patience() time.Duration { return max(10*p.ElectionTimeout, p.Timeout) }

// A Probe is what became of one.
type Probe struct {
	Leaderless bool          // it was not served, and no leader was within reach at its end
	CutOff     bool          // nor was a majority
	Took       time.Duration // from its start
	Elected    time.Duration // when the group's latest leader became known
}

// Note takes a probe's result.
func (o *Outage) Note(p Probe, pace OutagePace) {
	if !p.Leaderless || p.Elected != o.elected {
		*o = Outage{elected: p.Elected}
		return
	}
	o.leaderless += min(p.Took, pace.Wait())
	o.cutOff = p.CutOff
	o.down = o.leaderless >= pace.Patience()
}

// BeginOutage returns the Outage of a group that is about to be probed, and whose latest leader became known at that time.
func BeginOutage(elected time.Duration) Outage { return Outage{elected: elected} }

// Down reports whether the group is known to be down, if its latest leader became known at that time.
func (o *Outage) Down(elected time.Duration) bool { return o.down && elected == o.elected }

// CutOff reports whether the latest probe found a majority out of reach. Otherwise the group is only waiting to elect a leader.
func (o *Outage) CutOff() bool { return o.cutOff }
