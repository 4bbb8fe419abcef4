package node

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

type counting struct{ atomic.Int64 }

func (c *counting) Finished(*request.Request) { c.Add(1) }

// What a node has taken is due within two timeouts of an election, whatever its cores.
func TestANodeWithManyCoresTakesNoMoreThanItDecidesInTime(t *testing.T) {
	const slowestSeen = 25_000 // writes a second at each of four such nodes, just after their start
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * maxHands))
	nodes, stop := startNodes(t, 2, 2)
	stop[1]()
	n := nodes[0]
	write := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("k"), N: 1})
	var timeout time.Duration
	n.between(func() { timeout = n.settings.ElectionTimeout })
	due := int(2 * timeout * slowestSeen / time.Second)

	var finished counting
	writes := make([]*request.Request, 2*due)
	for i := range writes {
		writes[i] = &request.Request{Kind: request.Write, Write: write, Owner: &finished}
	}
	n.Submit(writes)
	var taken int
	for seen := 0; seen < len(writes); time.Sleep(time.Millisecond) {
		n.between(func() {
			load := n.loop.shards[0].world.Load
			taken, seen = max(taken, load.Taken), load.Taken+load.Waiting+int(finished.Load())
		})
	}
	if taken > due {
		t.Errorf("it took %d writes, and may need more than two timeouts for over %d", taken, due)
	}
}
