package node

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

// groupBits has a bit for each group, as far as 64 tell them apart.
type groupBits uint64

func (b *groupBits) add(g cluster.GroupID) { *b |= 1 << (g % 64) }

// paceWindow is the time in which a pacer counts groups.
const paceWindow = 2 * time.Millisecond

// peakPace is for a node that keeps several loops busy. Its writes go with every second intake; see [gatherer].
var peakPace = reactor.Pace{Round: 500 * time.Microsecond, Intake: 3 * time.Millisecond, Share: time.Millisecond}

// busyPace is for a node whose rounds would otherwise take much of a processor.
var busyPace = reactor.Pace{Round: 250 * time.Microsecond, Intake: 3 * time.Millisecond, Share: time.Millisecond}

// paces lists the pace for at least so many groups written to, commands taken, writes among those, and
// writes that peers have forwarded, all in a window. The slowest is first.
// All periods are multiples of the shortest, so the rounds of nodes that choose differently still keep in step.
var paces = []struct {
	groups, commands, writes, forwarded float64
	reactor.Pace
}{
	{15, 500, 0, 0, peakPace},
	{3, 350, 10, 0, peakPace},
	{3, 180, 10, 10, peakPace}, // each node that forwards would otherwise make an entry of its own; see journal 525
	{24, 0, 0, 0, busyPace},
	{3, 120, 10, 0, busyPace},
	{12, 0, 0, 0, reactor.Pace{Round: 250 * time.Microsecond, Intake: time.Millisecond, Share: 500 * time.Microsecond}},
	{0, 20, 0, 0, reactor.Pace{Share: 500 * time.Microsecond}},
	{0, 0, 0, 0, reactor.Pace{}},
}

// A pacer chooses how long work gathers. What gathering saves is rounds of Raft, one for each
// group that is written to, and the packets and syncs of each intake. So work gathers if the groups are many, or if the
// writes are so many that a few groups would have round after round (journal 318). A lone client has no wait,
// nor has one hot group, even beside a quiet sale on many others. Followers count the same groups as their leaders.
// Under load, loops are called sooner, which shortens rounds, and lets a hot group's shard run beside the sockets.
type pacer struct {
	wrote  atomic.Uint64 // groupBits, since the window began
	taken  atomic.Int64  // writes, likewise
	given  atomic.Int64  // forwarded writes, likewise
	skew   skew
	period atomic.Int64 // see writePeriod

	began                               time.Duration
	groups, commands, writes, forwarded float64 // in a window, of late
	pace                                reactor.Pace
	stretcher                           stretcher
}

// note may be called by any goroutine.
func (p *pacer) note(wrote groupBits) {
	if uint64(wrote)&^p.wrote.Load() != 0 {
		p.wrote.Or(uint64(wrote))
	}
}

// noteCommands takes those of a shard's turn. Any goroutine may call it.
func (p *pacer) noteCommands(shard, commands, writes int) {
	p.skew.note(shard, commands)
	if writes > 0 {
		p.taken.Add(int64(writes))
	}
}

// noteForwarded takes the writes that peers have forwarded to a shard's turn. Any goroutine may call it.
func (p *pacer) noteForwarded(writes int) {
	if writes > 0 {
		p.given.Add(int64(writes))
	}
}

// writePeriod returns the period of a [gatherer]. Any goroutine may call it.
func (p *pacer) writePeriod() time.Duration { return time.Duration(p.period.Load()) }

// busy reports whether the node has so much load that its frames should be few.
func (p *pacer) busy() bool { return p.pace.Intake >= busyPace.Intake }

// update reports whether the pace has changed.
func (p *pacer) update(now time.Duration) (changed bool) {
	windows := float64(now-p.began) / float64(paceWindow)
	if windows < 1 {
		return false
	}
	const smoothing = 8 // windows
	weight := min(windows/smoothing, 1)
	p.groups += weight * (float64(bits.OnesCount64(p.wrote.Swap(0)))/windows - p.groups)
	p.writes += weight * (float64(p.taken.Swap(0))/windows - p.writes)
	p.forwarded += weight * (float64(p.given.Swap(0))/windows - p.forwarded)
	p.commands = p.skew.update(windows, weight)
	p.began = now

	pace, period := peakPace, p.stretcher.period(now)
	if period == 0 {
		pace = p.choose()
	}
	if pace == peakPace {
		period = max(period, 2*peakPace.Intake)
	}
	changed, p.pace = pace != p.pace, pace
	p.period.Store(int64(period))
	return changed
}

func (p *pacer) choose() reactor.Pace {
	for _, choice := range paces {
		if p.skew.hot && choice.Intake > 0 {
			continue
		}
		needed := 1.0
		if choice.Pace == p.pace {
			needed = 0.75
		}
		enoughWrites := p.writes >= needed*choice.writes && p.forwarded >= needed*choice.forwarded
		if p.groups >= needed*choice.groups && p.commands >= needed*choice.commands && enoughWrites {
			return choice.Pace
		}
	}
	return reactor.Pace{}
}
