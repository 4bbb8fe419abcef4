package eval_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// finishJob is as long as BullMQ's moveToFinished. Like that, it removes 1,000 old jobs and then promotes 1,000 delayed ones.
var finishJob = "--" + strings.Repeat("-", 39_000) + `
	for i = 1, 1000 do
		local job = KEYS[1] .. ':old:' .. i
		redis.call('hmget', job, 'parentKey', 'parent')
		redis.call('del', job, job .. ':logs', job .. ':dependencies', job .. ':processed', job .. ':failed', job .. ':unsuccessful')
	end
	for i = 1, 1000 do
		local job = KEYS[1] .. ':' .. i
		redis.call('hget', job, 'priority')
		redis.call('lpush', KEYS[1] .. ':wait', i)
		redis.call('xadd', KEYS[1] .. ':events', '*', 'event', 'waiting', 'jobId', i, 'prev', 'delayed')
		redis.call('hset', job, 'delay', 0)
	end
	return redis.call('llen', KEYS[1] .. ':wait')`

func TestAScriptHasStepsForTheBatchesOfAJobQueue(t *testing.T) {
	g := newGroup()
	g.expectScript(t, finishJob, "1 {q}", ":1000")
	g.expectScript(t, "while true do redis.call('incrbyfloat', KEYS[1], 1) end", "1 {q}", "2,000,000 steps")
	g.expectScript(t, "for i = 1, 1e6 do end", "1 {q}", "500,000 steps")
}

// Like BullMQ's drain, the script removes every waiting job.
func TestAScriptDrainsALongQueue(t *testing.T) {
	open := mark.OpenBug(t, "conn9-1", "steps")
	const drain = `for _, id in ipairs(redis.call('lrange', KEYS[1], 0, -1)) do
		local job = KEYS[1] .. ':' .. id
		redis.call('hmget', job, 'parentKey', 'parent')
		redis.call('hget', job, 'deid')
		redis.call('del', job, job .. ':logs', job .. ':dependencies', job .. ':processed', job .. ':failed', job .. ':unsuccessful')
	end
	return redis.call('del', KEYS[1])`
	g := newGroup()
	for i := range 10_000 {
		g.do(fmt.Sprint("RPUSH {q} ", i))
		g.do(fmt.Sprint("HSET {q}:", i, " name mail"))
	}
	if got := show(g.write(script("eval", drain, "1 {q}"))); got != ":1" {
		open.Errorf("got %s", got)
	}
}

func TestAScriptOfAnEarlierLevelHasNoFurtherSteps(t *testing.T) {
	const reads = "for i = 1, 10000 do redis.call('get', KEYS[1]) end return 1"
	old := &group{Machine: machine.Of(kv.New(0, kv.Heap, 1))}
	old.KV.Begin(1, 1, kv.Stamp{Time: epoch, Level: cluster.ScriptBatchLevel - 1, MarksSums: true})
	old.expectScript(t, reads, "1 a", "500,000 steps")
	newGroup().expectScript(t, reads, "1 a", ":1")
}

// BenchmarkLongestWrite has the most commands that a transaction may, and then a script that runs away.
func BenchmarkLongestWrite(b *testing.B) {
	for name, source := range map[string]string{
		"none":   "return 1",
		"sets":   "for i = 1, 1e9 do redis.call('set', '{k}' .. i, 1) end",
		"floats": "while true do redis.call('set', KEYS[1], '1e4900') redis.call('incrbyfloat', KEYS[1], '1e-4900') end",
	} {
		b.Run(name, func(b *testing.B) {
			var queue command.Queue
			for range command.MaxSteps - 10 {
				q, _ := parse("xadd {k}log * seat A1")
				queue = queue.With(q)
			}
			w := command.NewMulti(nil, nil, queue.With(command.Queued{Write: script("eval", source, "1 k")}))
			for b.Loop() {
				newGroup().write(w)
			}
		})
	}
}
