package e2e

import (
	"reflect"
	"strconv"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestANodeSaysWhenAShardIsBusyAndServesItMeanwhile(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1, Env: []string{"GOMAXPROCS=4"}})
	gateway := dial(t, c.Nodes()[0].Addr)
	gateway.do("HELLO", 3)
	gateway.expect("OK", "CLIENT", "SETINFO", "CREDIT", "yes")
	gateway.expect("OK", "CLIENT", "TAGGED")

	const script = "for i = 1, 500 do end return redis.call('INCR', KEYS[1])" // so that the shard has most of the work
	var count int64
	countUntil := func(busy int64, batch int, pause time.Duration) {
		gateway.SetDeadline(time.Now().Add(time.Minute))
		for told := false; !told; time.Sleep(pause) {
			for range batch {
				gateway.send("REQ", newID(), "EVAL", script, 1, "counter")
			}
			must(t, gateway.flush())
			for end := count + int64(batch); count < end; {
				reply, err := gateway.receive()
				must(t, err)
				fields := reply.([]any)
				if _, isReply := fields[0].(int64); !isReply {
					told = told || reflect.DeepEqual(fields, []any{"busy", busy})
				} else if verdictOf(fields[1]) == "committed" {
					count++
				} else {
					t.Fatalf("an increment has the answer %v", fields[1])
				}
			}
		}
	}
	for range 3 {
		countUntil(1, 1000, 0)
		countUntil(0, 1, 20*time.Millisecond)
	}
	dial(t, c.Nodes()[0].Addr).expect(strconv.FormatInt(count, 10), "GET", "counter")
}
