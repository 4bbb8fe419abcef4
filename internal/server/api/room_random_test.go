package api

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhoe/verdict/internal/front"
)

// A hardLimitClient sends random pipelines on keys of its own, and knows each reply that is no refusal.
type hardLimitClient struct {
	*client
	rand   *rand.Rand
	key    string
	value  string
	writes int
}

// A step is some commands, and the judge of their replies.
type step struct {
	commands []string
	judge    func(replies []string) (ok bool)
}

func lacksRoom(reply string) bool {
	return strings.HasPrefix(reply, "-NOTREADY this node has no room") || strings.HasPrefix(reply, "-OOM this node has no room")
}

func (c *hardLimitClient) randomStep() step {
	size := c.rand.IntN([]int{100, 3000, 30_000, 300_000}[c.rand.IntN(4)])
	value, small := strconv.Itoa(c.rand.Int())+strings.Repeat("v", size), size < 3000
	switch c.rand.IntN(4) {
	case 0:
		return step{[]string{"SET " + c.key + " " + value}, func(replies []string) bool {
			if replies[0] == "OK" {
				c.value = value
			}
			return replies[0] == "OK" || !small && lacksRoom(replies[0])
		}}
	case 1:
		return step{[]string{"GET " + c.key}, func(replies []string) bool {
			return replies[0] == c.value || len(c.value) > 4000 && lacksRoom(replies[0])
		}}
	case 2:
		n := 1 + c.rand.IntN(8)
		return step{[]string{"MGET" + strings.Repeat(" "+c.key, n)}, func(replies []string) bool {
			return replies[0] == fmt.Sprint(times(n, c.value)) || n*len(c.value) > 4000 && lacksRoom(replies[0])
		}}
	}
	return step{[]string{"MULTI", "INCR " + c.key + "n", "SET " + c.key + " " + value, "GET " + c.key, "EXEC"}, func(replies []string) bool {
		last := replies[4]
		if strings.HasPrefix(last, "-EXECABORT") || lacksRoom(last) {
			return !small
		}
		c.value = value
		c.writes++
		return last == fmt.Sprintf("[%d OK %s]", c.writes, value) || !small && strings.HasPrefix(last, "-COMMITTED")
	}}
}

// The clients want several times the budget. Each reply is right or a refusal, a
// refused command has no effect, and no small command is refused.
func TestRandomPipelinesAtTheHardLimit(t *testing.T) {
	const clients, steps = 12, 40
	for _, total := range []int64{64 << 10, 512 << 10, 3 << 20} {
		// A connection that the test keeps waiting must not pass for stalled, so only maxWait is short.
		r := start(t, func(s *Server) {
			s.Budget.Total, s.Budget.StallAfter, s.Budget.MaxWait = total, testTimeout, front.RecheckEvery
		})
		var running sync.WaitGroup
		for i := range clients {
			c := &hardLimitClient{client: r.dial(), rand: rand.New(rand.NewPCG(uint64(total), uint64(i))), key: fmt.Sprintf("{%d}", i), value: "first"}
			c.expect("SET "+c.key+" first", "OK")
			var plan []step
			var commands []string
			for range steps {
				s := c.randomStep()
				plan, commands = append(plan, s), append(commands, s.commands...)
			}
			running.Go(func() {
				c.flood(commands...)
				for _, s := range plan {
					var replies []string
					for range s.commands {
						replies = append(replies, c.receive())
					}
					if !s.judge(replies) {
						t.Errorf("with a budget of %d, %.40q got %.80q", total, s.commands, replies)
						c.Close()
						return
					}
				}
			})
		}
		running.Wait()
	}
}
