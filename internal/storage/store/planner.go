package store

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

const (
	// atOnce is the number of snapshots that are asked for or under way together.
	atOnce = 2

	// graceSegments is the number of segments for which a group that is asked for a
	// snapshot, and begins none, keeps others waiting.
	graceSegments = 2
)

// A planner chooses the groups that should take a snapshot now.
//
// Under even load all groups come to need one at the same moment. So it starts
// early, and gives the groups evenly spaced turns that end as the log reaches
// its budget. Once spaced, they stay so.
//
// If the log passes its budget by a quarter, as in a bulk load, deltas catch up: more are written
// at once, and faster. Putting them off would save little, since new keys must be written in any case,
// and it would leave a long log to be cut and freed under the load that follows. See journal 193.
type planner struct {
	budget  func() int64
	crowded *atomic.Bool                             // the log waits for snapshots, so more are asked for at once
	wanted  [(math.MaxUint16 + 1) / 64]atomic.Uint64 // a bit for each group

	catchingUp atomic.Bool

	mu      sync.Mutex
	deltas  bool // the latest snapshot is one, so the next will probably be too
	view    wal.View
	asked   map[cluster.GroupID]uint64 // the segment in which each wanted group was first asked
	ended   map[cluster.GroupID]uint64 // the segment in which each group's last snapshot ended
	writing map[cluster.GroupID]int
}

// WantsSnapshot implements [disk.Disk].
func (s *Store) WantsSnapshot(g cluster.GroupID) bool {
	return s.planner.wants(g) && s.underWay.fitsBeside(g, s.freeForSnapshots())
}

func (p *planner) init(budget func() int64) {
	p.budget, p.crowded = budget, new(atomic.Bool)
	p.ended = map[cluster.GroupID]uint64{}
	p.writing = map[cluster.GroupID]int{}
}

func (p *planner) wants(g cluster.GroupID) bool { return p.wanted[g/64].Load()&(1<<(g%64)) != 0 }

func (p *planner) see(v wal.View) { p.update(func() { p.view = v }) }

func (p *planner) begin(g cluster.GroupID, delta bool) {
	p.update(func() {
		p.writing[g]++
		p.deltas = delta
	})
}

func (p *planner) end(g cluster.GroupID) {
	p.update(func() {
		p.ended[g] = p.view.Segment
		p.writing[g]--
		if p.writing[g] == 0 {
			delete(p.writing, g)
		}
	})
}

// retry asks all groups again. It is for a log that has stopped, and so begins no new segment.
func (p *planner) retry() {
	p.update(func() {
		clear(p.ended)
		for g := range p.asked {
			p.asked[g] = p.view.Segment - graceSegments
		}
	})
}

func (p *planner) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	overrun := len(p.view.Holds) > 0 && p.view.Holds[0].Age > p.budget()*5/4
	p.catchingUp.Store(overrun && p.deltas)
	asked := p.choose()
	for g := range p.asked {
		if _, still := asked[g]; !still {
			p.wanted[g/64].And(^(1 << (g % 64)))
		}
	}
	for g := range asked {
		p.wanted[g/64].Or(1 << (g % 64))
	}
	p.asked = asked
}

func (p *planner) choose() map[cluster.GroupID]uint64 {
	asked := map[cluster.GroupID]uint64{}
	now, slots := p.view.Segment, atOnce
	if p.crowded.Load() || p.catchingUp.Load() {
		slots = room.MostSnapshots
	}
	for _, h := range p.view.Holds[:due(p.view.Holds, p.budget())] {
		since, already := p.asked[h.Group]
		if !already {
			since = now
		}
		switch {
		case p.writing[h.Group] > 0:
			slots--
		case p.ended[h.Group] == now: // another so soon would free nothing more
		case now-since >= graceSegments:
			asked[h.Group] = since
		case slots > 0:
			asked[h.Group] = since
			slots--
		}
	}
	return asked
}

// due returns how many of holds, oldest first, should be released now. The
// turns are spread over three quarters of the budget: a hold is due if it, or
// one that queues behind it, would otherwise not get its turn in time.
func due(holds []wal.Hold, budget int64) int {
	n := int64(len(holds))
	turn := max(budget*3/4/max(n, 1), 1)
	var count int64
	for rank, h := range holds {
		if late := h.Age + int64(rank)*turn - budget; late >= 0 {
			count = max(count, late/turn+1)
		}
	}
	return int(min(count, n))
}
