package api

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

var (
	mixedRounds  = flag.Int("mixed-rounds", 4, "rounds of TestMixedConnectionsGetTrueRepliesWhileMemoryAndGroupsFail")
	mixedLargest = flag.Int("mixed-largest", 30_000, "its largest value")
)

// A mixedClient has keys of its own in several groups, and notes which of its writes must have taken effect.
type mixedClient struct {
	*client
	rand    *rand.Rand
	number  int
	tagged  bool
	values  map[string]string // that never change
	counts  map[string]int    // of each slot's writes
	written map[string]bool   // each write sets a key that no other does
}

func (c *mixedClient) slot(i int) string { return fmt.Sprintf("{%d.%d}", c.number, i) }

func mixedSizes() []int { return []int{10, 1500, 6000, *mixedLargest / 3, *mixedLargest} }

func notExecuted(reply string) bool {
	return lacksRoom(reply) || fits(reply, "-NOTREADY this connection is full…") || fits(reply, "-NOTREADY a WATCH…") ||
		fits(reply, "-EXECABORT …") || fits(reply, "-OOM the group has no room…")
}

// prepare writes what the client will read, and for each value a transaction that has read it.
func (c *mixedClient) prepare() {
	for i := range 3 {
		for j, size := range mixedSizes() {
			key := fmt.Sprint(c.slot(i), j)
			c.values[key] = key + strings.Repeat("v", size)
			c.expectExec("[committed …]", "REQ "+c.id(i, j)+" EXEC", "SET "+key+" "+c.values[key], "GET "+key)
		}
	}
}

func (c *mixedClient) id(slot, size int) string { return testID(100*c.number + 10*slot + size + 1) }

func (c *mixedClient) randomStep(n int) step {
	i, j := c.rand.IntN(3), c.rand.IntN(len(mixedSizes()))
	slot := c.slot(i)
	key, mark, copies := fmt.Sprint(slot, j), fmt.Sprint(slot, "mark", n), 1+c.rand.IntN(1+c.rand.IntN(12))
	value := c.values[key]
	one := func(command string, want ...string) step {
		return step{[]string{command}, func(replies []string) bool {
			for _, w := range want {
				if fits(replies[0], w) {
					return true
				}
			}
			return notExecuted(replies[0]) && (c.tagged || j > 0 || strings.HasPrefix(command, "DBSIZE"))
		}}
	}
	verdict, gone := "[committed … [OK "+value+"]]", "[committed … -COMMITTED …]"
	switch c.rand.IntN(11) {
	case 0:
		return one("GET "+key, value)
	case 1:
		return one("MGET"+strings.Repeat(" "+key, copies), fmt.Sprint(times(copies, value)))
	case 2:
		return one("ECHO "+mark+value, mark+value)
	case 3:
		return one("FATE "+key+" TERM 7"+strings.Repeat(" "+c.id(i, j), copies), fmt.Sprint(times(copies, verdict)))
	case 4:
		return one("CANCEL "+key+" "+c.id(i, j), verdict, gone)
	case 5:
		return step{[]string{"MSET " + mark + " 1" + strings.Repeat(" "+slot+"pad "+value, min(copies, 3))}, func(replies []string) bool {
			c.written[mark] = replies[0] == "OK"
			return c.written[mark] || notExecuted(replies[0]) && (c.tagged || j > 0)
		}}
	case 6:
		return step{[]string{"INCR " + slot + "n", "MGET " + slot + "n " + key}, func(replies []string) bool {
			if c.tagged {
				return fits(replies[1], "[… "+value+"]") || lacksRoom(replies[1])
			}
			c.counts[slot]++
			return replies[0] == strconv.Itoa(c.counts[slot]) &&
				(replies[1] == fmt.Sprintf("[%d %s]", c.counts[slot], value) || j > 1 && lacksRoom(replies[1]))
		}}
	case 7:
		return step{append(append([]string{"MULTI"}, times(copies, "GET "+key)...), "EXEC"), func(replies []string) bool {
			last := replies[copies+1]
			return last == fmt.Sprint(times(copies, value)) || j > 0 && notExecuted(last)
		}}
	case 8:
		if c.rand.IntN(8) == 0 {
			return one("DBSIZE ALL", "…")
		}
	}
	commands := []string{"MULTI", "INCR " + slot + "n", "MSET " + mark + " 1 " + slot + "pad " + value, "GET " + key, "EXEC"}
	if c.rand.IntN(4) == 0 {
		commands = append([]string{"WATCH " + key}, commands...)
	}
	return step{commands, func(replies []string) bool {
		last := replies[len(replies)-1]
		if c.written[mark] = !notExecuted(last); !c.written[mark] {
			return c.tagged || j > 0 || fits(last, "-OOM the group…")
		}
		c.counts[slot]++
		count := strconv.Itoa(c.counts[slot])
		if c.tagged {
			count = "…"
		}
		return fits(last, "["+count+" OK "+value+"]") || j > 1 && fits(last, "-COMMITTED …")
	}}
}

// replies returns the replies to the first n commands, in the order of those.
func (c *mixedClient) replies(n int) []string {
	replies := make([]string, n)
	for i := 0; i < n; {
		reply, at := c.receive(), i
		if reply[0] == '>' {
			continue
		}
		if c.tagged {
			tag, rest, _ := strings.Cut(reply[1:len(reply)-1], " ")
			at, _ = strconv.Atoi(tag)
			at, reply = at-1, rest
		}
		if at < 0 || at >= n || replies[at] != "" {
			c.t.Fatalf("a reply to no command: %d %.80q", at, reply)
		}
		replies[at] = reply
		i++
	}
	return replies
}

func (c *mixedClient) plan(steps int) (plan []step, commands []string) {
	for n := range steps {
		s := c.randomStep(n)
		plan, commands = append(plan, s), append(commands, s.commands...)
	}
	return plan, commands
}

func (c *mixedClient) play(steps int) {
	plan, commands := c.plan(steps)
	c.flood(commands...)
	replies := c.replies(len(commands))
	for _, s := range plan {
		if own := replies[:len(s.commands)]; !s.judge(own) {
			c.t.Errorf("tagged %v: %.40q got %.80q", c.tagged, s.commands, own)
			return
		}
		replies = replies[len(s.commands):]
	}
}

// Ordinary and tagged clients send all sorts of commands, and others hang up in the middle of theirs. Groups and
// fetches stop and go on. Each reply is right or a refusal, and a write has taken effect unless it was refused.
func TestMixedConnectionsGetTrueRepliesWhileMemoryAndGroupsFail(t *testing.T) {
	for range *mixedRounds {
		seed := rand.Uint64()
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { playMixedRound(t, rand.New(rand.NewPCG(seed, 0))) }) {
			return
		}
	}
}

// startBeside starts another server for r's data, which may have too little room to write that data itself.
func (r *rig) startBeside(t testing.TB, adjust func(*Server)) *rig {
	other := startDetached(t, adjust)
	other.adversary = r.adversary
	other.Attach(1, r.adversary)
	return other
}

func playMixedRound(t *testing.T, rnd *rand.Rand) {
	const clients, steps = 8, 40
	total, perConn := int64(*mixedLargest)<<rnd.IntN(7), int64(*mixedLargest)/4<<rnd.IntN(7)
	t.Logf("the budgets are %d and %d", total, perConn)
	roomy := start(t)
	r := roomy.startBeside(t, func(s *Server) {
		s.Budget.Total, s.Budget.PerConn, s.Budget.StallAfter, s.Budget.MaxWait = total, perConn, testTimeout, front.RecheckEvery
		s.cfg.ElectionTimeout = 5 * time.Millisecond
	})
	var all []*mixedClient
	for i := range clients + 1 {
		c := &mixedClient{client: roomy.dial(), rand: rand.New(rand.NewPCG(rnd.Uint64(), 0)), number: i, tagged: i%2 == 1,
			values: map[string]string{}, counts: map[string]int{}, written: map[string]bool{}}
		c.prepare()
		if c.client = r.dial(); rnd.IntN(2) == 0 {
			c.client = r.dialUnbuffered()
		}
		if c.tagged {
			c.do("HELLO 3")
			c.expect("CLIENT TAGGED", "OK")
		}
		all = append(all, c)
	}

	var done atomic.Bool
	var playing, harming sync.WaitGroup
	harming.Go(func() {
		for ; !done.Load(); time.Sleep(time.Duration(rnd.IntN(5)) * time.Millisecond) {
			g, stalled := rnd.IntN(testGroups), rnd.IntN(3) == 0
			r.with(func() { r.stalled[g], r.stallsFetches = stalled, r.stallsFetches || rnd.IntN(10) == 0 })
			if rnd.IntN(5) == 0 {
				r.resumeFetches()
				r.editMap(func(m *cluster.Map) { m.Groups[g].Leader = cluster.NodeID(rnd.IntN(3)) })
			}
		}
		r.resumeFetches()
		r.with(func() { r.stalled = [testGroups]bool{} })
	})
	harming.Go(func() {
		for c := all[clients]; !done.Load(); {
			_, commands := c.plan(10)
			wire := encode(append([]string{"HELLO 3", "CLIENT TAGGED"}[:c.rand.IntN(3)], commands...)...)
			quitter := r.dial()
			quitter.SetDeadline(time.Now().Add(20 * time.Millisecond))
			quitter.Write(wire[:c.rand.IntN(len(wire))])
			time.Sleep(10 * time.Millisecond)
			quitter.Close()
		}
	})
	for _, c := range all[:clients] {
		playing.Go(func() { c.play(steps) })
	}
	playing.Wait()
	done.Store(true)
	harming.Wait()

	checker := roomy.dial()
	for _, c := range all[:clients] {
		for mark, written := range c.written {
			if exists := checker.do("EXISTS "+mark) == "1"; exists != written {
				t.Errorf("%s was answered as written: %v, and exists: %v", mark, written, exists)
			}
		}
	}
}
