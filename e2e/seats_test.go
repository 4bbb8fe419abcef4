package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestRowsOfSeatsMeetTheOtherFeatures(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, archived := operate(t, local.Config{Groups: 2}), filepath.Join(t.TempDir(), "archive")
	a := o.archive(archived)
	a.catchUp()
	best := func(prefix, token string, n int) []any {
		return []any{"HOLDBEST", prefix, token, n, "PX", 3600_000, "1-4", "B1-4"}
	}
	sale, verdicts := newID(), map[string]any{}
	for prefix, addr := range map[string]string{"{node}": o.Addrs()[0], "{proxy}": startSidecar(t, o.Cluster).addr} {
		c, other := dial(t, addr), dial(t, addr)
		seats := func(names ...string) string { return "[" + prefix + strings.Join(names, " "+prefix) + "]" }
		cursor := c.served("SCANV", 0, "MATCH", prefix+"*").([]any)[1]

		id := newID()
		if prefix == "{node}" {
			id = sale
		}
		verdicts[prefix] = c.commit(id, best(prefix, "ann", 2)...)
		same(t, fmt.Sprint(resultOf(verdicts[prefix])), seats("1", "2"))
		same(t, other.commit(id, best(prefix, "ann", 2)...), verdicts[prefix])
		same(t, other.decided("CANCEL", prefix, id), verdicts[prefix])
		void := newID()
		c.decided("CANCEL", prefix, void)
		same(t, verdictOf(c.decided(append([]any{"REQ", void}, best(prefix, "bob", 1)...)...)), "not-applied")
		same(t, len(c.served("CHANGES", prefix, cursor).([]any)[1].([]any)), 2)

		c.expect("OK", "WATCH", prefix+"3")
		same(t, fmt.Sprint(resultOf(other.commit(newID(), best(prefix, "cy", 1)...))), seats("3"))
		c.expect("OK", "MULTI")
		c.expect("QUEUED", best(prefix, "dee", 1)...)
		c.expect(nil, "EXEC")
		c.expect("OK", "MULTI")
		c.expect("QUEUED", best(prefix, "dee", 2)...)
		c.expect("QUEUED", "SEATMAP", prefix, "1-4", "B1-4")
		c.expect("["+seats("B1", "B2")+" \xec]", "EXEC")

		const script = "redis.call('DEL', KEYS[1] .. 1) return {redis.call('SEATSLEFT', KEYS[1], '1-4'), redis.call('HOLDBEST', KEYS[1], 'eve', 1, 'PX', 1, '1-4')}"
		same(t, fmt.Sprint(resultOf(c.commit(newID(), "EVAL", script, 1, prefix))), "[2 "+seats("1")+"]")
		eventually(t, "the short hold expires", func() bool { return c.served("SEATMAP", prefix, "1-4", "B1-4") == "\x6c" })
	}

	backup := filepath.Join(t.TempDir(), "backup")
	o.run("backup", backup)
	a.catchUp()
	a.kill()
	regrouped := operate(t, local.Config{Nodes: 1, Replicas: 1, Groups: 3, Backup: backup, Regroup: true})
	replayed := o.restoreArchive(archived)
	same(t, resultOf(replayed.commit(sale, best("{node}", "ann", 2)...)), resultOf(verdicts["{node}"]))
	for _, c := range []*conn{replayed, dial(t, regrouped.Addrs()[0])} {
		same(t, c.served("SEATMAP", "{node}", "1-4", "B1-4"), any("\x6c"))
		same(t, c.served("SEATSLEFT", "{proxy}", "1-4", "B1-4"), any(int64(4)))
	}
}

func TestAHoldThatReadsFirstSendsNothingUnlessItsSeatsAreFree(t *testing.T) {
	t.Parallel()
	untimed(t)
	attempts := make(chan client.ID, 1000)
	c := dialLibrary(t, startCluster(t, local.Config{Nodes: 1, Groups: 1}), client.Options{Timeout: testTimeout, Observe: func(e client.Event) {
		if e.Kind == client.Attempted {
			attempts <- e.ID
		}
	}})
	start := func(seat string) client.Outcome {
		done, write := make(chan client.Outcome, 1), new(client.Command).Hold([]byte(seat), []byte("bob"), time.Hour)
		c.StartIfFree([][]byte{[]byte(seat)}, write, func(o client.Outcome) { done <- o })
		write.Del([]byte(seat)) // the caller may use it again at once
		return <-done
	}
	first, second := c.TryHold(t.Context(), []string{"{s}1"}, "ann", time.Hour), start("{s}2")
	same(t, first.Won() && second.Won(), true)

	for _, o := range []client.Outcome{c.TryHold(t.Context(), []string{"{s}3", "{s}2"}, "cy", time.Hour), start("{s}1")} {
		same(t, o.String(), "not-applied (taken)")
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if o := c.TryHold(ended, []string{"{s}3"}, "cy", time.Hour); o.Status != client.NotApplied || o.Reason == client.Taken || !errors.Is(o.Err, context.Canceled) {
		t.Errorf("after a read that failed, the outcome is %v", o)
	}
	for len(attempts) > 0 {
		if id := <-attempts; id != first.ID && id != second.ID {
			t.Errorf("the write %v was sent", id)
		}
	}
}

func TestRowsOfSeatsKeepTheirPromisesUnderFaults(t *testing.T) {
	heavy(t)
	dir := t.TempDir()
	t.Cleanup(func() { reviewLogs(t, dir) })
	result, err := chaos.Run(t.Context(), chaos.Config{
		Cluster:  local.Config{Dir: dir, Binary: binary(t), Nodes: 5, Groups: 2, Env: []string{"GORACE=atexit_sleep_ms=0"}},
		Seed:     1,
		Rate:     1000,
		Faults:   []string{"kill", "pause", "isolate"},
		Seats:    true,
		MaxDisk:  2 << 30,
		Check:    check.Options{Expect: []check.Check{check.Seats, check.Feed}, Skip: []check.Check{check.Prompt}},
		Progress: t.Output(),
	})
	if result != nil {
		t.Log(result)
	}
	must(t, err)
}

func TestTheHistoryOfACrowdedShowPasses(t *testing.T) {
	heavy(t)
	t.Parallel()
	untimed(t)
	operate(t, local.Config{Nodes: 1, Groups: 2}).recordSale("--workload", "crowded", "--value-size", "16", "--map-share", "0.1", "--timeout", "10s")()
}
