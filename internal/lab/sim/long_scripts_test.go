package sim

import (
	"sync/atomic"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

const longLoop = "for i = 1, 60000 do local x = i + 1 end "

// incrByScript is incr as a script, which runs the given source first.
func (s *stage) incrByScript(source string) *job {
	j := s.incr(0)
	j.write, _ = commandNamed("EVAL").Write(nil, [][]byte{[]byte("eval"), compiled(source + "return redis.call('incr', KEYS[1])"), []byte("1"), []byte(j.key)})
	j.room = replyRoom
	return j
}

// A restWatcher is a world.SharedTime that is called while a long script runs, and never asks for a rest.
type restWatcher func()

func (restWatcher) Load() int64 { return 0 }

func (w restWatcher) CompareAndSwap(_, _ int64) bool {
	w()
	return true
}

func TestAReplicaThatCatchesUpRunsFewLongScriptsInATurn(t *testing.T) {
	const goesWhole = longLoop + "redis.call('set', KEYS[1] .. 'pad', string.rep('x', 1000)) "
	tellFromFounding(t, 2, 3, 4, func(s *stage) {
		s.settings.LogTail, s.settings.ChunkSize, s.snapshotEvery = 1<<20, 64<<10, 1000
		s.raiseCurtain()
		behind := s.a
		mend := s.isolate(behind)
		for range 8 {
			s.expect(s.req(s.leader, s.incrByScript(goesWhole)), outcome.Committed)
		}
		w, ran, overran := behind.process.world, false, false
		w.RestEnds = restWatcher(func() { ran, overran = true, overran || w.ScriptedEnough() })
		mend()
		s.await("the replica to catch up", func() bool { return behind.replica(0).Applied >= s.leader.replica(0).Applied })
		s.must(ran, "the replica runs the scripts itself")
		s.must(!overran, "no script begins once the turn has had enough")
		s.expectValue(behind, "count", "8")
	})
}

func TestAScriptThatProvesLongDuringARestRunsOnceAfterIt(t *testing.T) {
	tellTimes(t, 4, 3, func(s *stage) {
		s.expect(s.req(s.leader, s.incrByScript("")), outcome.Committed)
		w, restEnds := s.leader.process.world, new(atomic.Int64)
		w.RestEnds = restEnds
		restEnds.Store(int64(w.Now.Elapsed + 2*timeout))
		s.expect(s.req(s.leader, s.incrByScript("")), outcome.Committed)
		s.must(w.Resting(), "a short script does not wait")
		before, long, after := s.req(s.leader, s.incr(0)), s.req(s.leader, s.incrByScript(longLoop)), s.req(s.leader, s.incr(0))
		s.pass(timeout / 2)
		s.must(!long.answered(), "the script waits for the rest")
		s.expect(before, outcome.Committed)
		s.expect(long, outcome.Committed)
		s.expect(after, outcome.Committed)
		s.expectValue(s.leader, "count", "5")
	})
}
