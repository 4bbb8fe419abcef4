package bulk

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// oneWrite bounds a write, unless one step is larger. It keeps a script short enough to wait for no other, and to hold up no hold.
var oneWrite = size{commands: 50, words: 400, bytes: 128 << 10}

// batches divides items, in their order, into writes of one slot each.
func batches[T any](items []T, measure func(T) (key string, s size)) (all [][]T) {
	type last struct {
		index int
		size  size
	}
	bySlot := map[int]last{}
	for _, item := range items {
		key, s := measure(item)
		slot := cluster.Slot([]byte(key))
		b, ok := bySlot[slot]
		if !ok || !b.size.plus(s).within(oneWrite) {
			b, all = last{index: len(all)}, append(all, nil)
		}
		all[b.index], bySlot[slot] = append(all[b.index], item), last{b.index, b.size.plus(s)}
	}
	return all
}

func batchesOfKeys(keys []string) [][]string {
	return batches(keys, func(key string) (string, size) { return key, size{commands: 1} })
}

// allAtOnce returns the outcomes of n writes.
func allAtOnce(n int, write func(i int) client.Outcome) []client.Outcome {
	outcomes := make([]client.Outcome, n)
	var open sync.WaitGroup
	for i := range n {
		open.Go(func() { outcomes[i] = write(i) })
	}
	open.Wait()
	return outcomes
}

// A Pace holds a job to a rate. It saves nothing up, so a job that has waited for a busy cluster does not then hurry.
type Pace struct{ limiter *rate.Limiter }

// windowCost is how much is sent at a time. A job also waits for all of that, so it slows down with the cluster.
const windowCost = 500

// NewPace takes keys a second, or 0 for no limit.
func NewPace(keys int) Pace {
	if keys == 0 {
		return Pace{rate.NewLimiter(rate.Inf, 0)}
	}
	return Pace{rate.NewLimiter(rate.Limit(keys), windowCost)}
}

func (p Pace) wait(ctx context.Context, cost int) (err error) {
	for ; cost > 0 && err == nil; cost -= windowCost {
		err = p.limiter.WaitN(ctx, min(cost, windowCost))
	}
	return err
}

// mayRepeat reports whether a write that was not applied is worth another ID.
func mayRepeat(o client.Outcome) bool {
	return o.Status == client.NotApplied && (o.Reason == client.Cancelled || o.Reason == client.NoRoom)
}

// pauseToRepeat lets a failover pass, or outcomes expire.
func pauseToRepeat(ctx context.Context) error {
	sleep.For(ctx, time.Second/2)
	return ctx.Err()
}

// settle makes one write, and waits for room if need be.
func settle(ctx context.Context, c *client.Client, cmd *client.Command) (client.Outcome, error) {
	for {
		o := c.Do(context.WithoutCancel(ctx), cmd)
		switch {
		case o.Status == client.Committed:
			return o, o.Err
		case !mayRepeat(o):
			return o, fmt.Errorf("a write was %v", o)
		}
		if err := pauseToRepeat(ctx); err != nil {
			return o, err
		}
	}
}

// What makeScript does with a key.
const (
	ifAbsent = "create"
	replace  = "replace"
	extend   = "extend" // a draft
)

// makeScript takes for each key its name, one of those words, and the number of its commands. Each of
// them follows the number of its words. The reply has a "+" for each key that was written, and a "=" for any other.
const makeScript client.Script = `local at, reply = 1, {}
while at <= #ARGV do
	local key, how, commands = ARGV[at], ARGV[at + 1], tonumber(ARGV[at + 2])
	local write = how == 'replace' or (redis.call('EXISTS', key) == 1) == (how == 'extend')
	if how == 'replace' then redis.call('DEL', key) end
	at = at + 3
	for _ = 1, commands do
		local last = at + tonumber(ARGV[at])
		local call = ARGV[at + 1] == 'POOLORIGIN' and redis.pcall or redis.call -- below level 12, a pool has none
		if write then call(unpack(ARGV, at + 1, last)) end
		at = last + 1
	end
	reply[#reply + 1] = write and '+' or '='
end
return table.concat(reply)`

const written = '+'

// A script is the arguments of makeScript.
type script [][]byte

func (s *script) words(words ...string) {
	for _, word := range words {
		*s = append(*s, []byte(word))
	}
}

func (s *script) add(key, how string, commands [][]string) {
	s.words(key, how, strconv.Itoa(len(commands)))
	for _, words := range commands {
		s.words(strconv.Itoa(len(words)))
		s.words(words...)
	}
}

func (s *script) command() *client.Command {
	return new(client.Command).Eval(makeScript, (*s)[:1], *s...)
}

// commandsOn gives steps their key.
func commandsOn(key string, steps []step) (commands [][]string) {
	for _, s := range steps {
		commands = append(commands, append(append(strings.Fields(s.name), key), s.args...))
	}
	return commands
}

func expire(key string, ttl time.Duration) []string {
	return []string{"PEXPIRE", key, strconv.FormatInt(ttl.Milliseconds(), 10)}
}
