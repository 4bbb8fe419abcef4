package sim

import (
	"fmt"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// setOften returns an MSET that takes 1,000 versions.
func (s *stage) setOften() *job {
	args, steps := []string{"MSET"}, []command.Step(nil)
	for range 1000 {
		args = append(args, key(0, 0), "x")
		steps = append(steps, step(command.Set, key(0, 0), "x", command.Forever))
	}
	return s.txn(0, args, command.ReplyOK, steps...)
}

// A recovery leaves versions level with the clock. Then comes a bulk load, and at once a restore by a clock that is a little slow.
func TestVersionsDoNotOutrunTheClockAfterARecovery(t *testing.T) {
	s := fullSizeStage(t, 3, 1)
	failure := s.attempt(func() {
		s.heal()
		g, heir := s.groups[0], s.nodes[0]
		s.group = g
		s.loseDisks(s.nodes[1:]...)
		s.recover(g, heir)
		s.pass(kv.MaxClockError + timeout/2) // until then no write passes the fence
		var load []*call
		for range 1000 {
			load = append(load, s.plain(heir, s.setOften()))
		}
		for _, c := range load {
			s.within(10*timeout, "the load goes on", c.committed)
		}
		get := s.plain(heir, read(0, key(0, 0)))
		s.expect(get, 0)
		given := uint64(get.op().Result[1].Int)

		restored := kv.New(0, kv.Heap, 1)
		defer restored.Close()
		restored.Reopen(s.wall().Add(-kv.MaxClockError/2).UnixMilli(), s.group.term+1)
		s.must(restored.Version() >= given && given > 0, fmt.Sprint("a restore resumes above ", given, ", and not at ", restored.Version()))
	})
	if failure != nil {
		t.Fatal(failure)
	}
}
