package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A scriptMeter is a node's [world.SharedTime], which is changed once after each long script.
type scriptMeter struct {
	atomic.Int64
	world *world.World
	turns []time.Duration // in which they ran
}

func (m *scriptMeter) CompareAndSwap(old, new int64) bool {
	m.turns = append(m.turns, m.world.Now.Elapsed)
	return m.Int64.CompareAndSwap(old, new)
}

// The loads are those of TestRunawayScriptsCauseNoElection, on nodes with two processors. A runaway takes
// 10 ms, and a node is suspected after 20. So it must get to its pings between any two, and they must leave it time.
func TestANodeHasTimeForItsPingsBetweenRunawayScripts(t *testing.T) {
	const runaway, takes = "while true do local t = {a = 1} end", 10 * time.Millisecond
	for name, load := range map[string]struct {
		groups, scripts int
		afterShort      bool
	}{"1 group": {1, 150, false}, "64 groups": {64, 150, false}, "after short scripts": {64, 64, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &stage{sim: newSim(shape{
				nodeCount: 3, groupCount: load.groups, replicas: 3, level: cluster.NewestLevel,
				settings: world.Settings{ElectionTimeout: timeout, Grace: grace, Retention: 5 * time.Minute, LogTail: 4 << 20, ChunkSize: 64 << 10},
				bulkRate: 100 << 20, snapshotEvery: 1000, latency: time.Millisecond, pace: 100 * time.Microsecond,
			}, rand.New(rand.NewPCG(1, 0)), openTrace(t))}
			failure := s.attempt(func() {
				s.heal()
				s.pass(4 * timeout)
				var meters []*scriptMeter
				for _, n := range s.nodes {
					w := n.process.world
					m := &scriptMeter{world: w}
					w.RestEnds, w.LongScripts, w.Processors, meters = m, new(atomic.Int32), 2, append(meters, m)
				}
				if load.afterShort {
					s.runScriptsAtOnce("return 1", load.groups)
				}
				s.runScriptsAtOnce(runaway, load.scripts)
				ran := 0
				for _, m := range meters {
					ran += len(m.turns)
					s.must(len(slices.Compact(slices.Clone(m.turns))) == len(m.turns), "no turn has two runaways")
					if n := len(m.turns); n > 0 {
						worked, passed := time.Duration(n)*takes, m.turns[n-1]-m.turns[0]
						s.must(worked <= passed/2+2*takes, fmt.Sprintf("runaways have half of the time, and not %v of %v", worked, passed))
					}
				}
				s.must(ran >= load.scripts, "every runaway is counted")
			})
			if failure != nil {
				t.Errorf("%.500v", failure)
			}
		})
	}
}

// runScriptsAtOnce sends one script so often, to the groups in turn, and waits until each has committed.
func (s *stage) runScriptsAtOnce(source string, count int) {
	var calls []*call
	for i := range count {
		j := s.incr(cluster.GroupID(i % s.groupCount))
		j.write, _ = commandNamed("EVAL").Write(nil, [][]byte{[]byte("eval"), compiled(source), []byte("1"), []byte(j.key)})
		j.room = replyRoom
		calls = append(calls, s.req(s.nodes[0], j))
	}
	s.within(time.Minute, "the scripts are answered", func() bool {
		return !slices.ContainsFunc(calls, func(c *call) bool { return !c.answered() })
	})
	for _, c := range calls {
		s.must(c.Outcome.Status == outcome.Committed, c.String()+" has committed")
	}
}
