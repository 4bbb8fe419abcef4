package e2e

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// randomTransaction returns commands on one slot, with MULTI, EXEC and their kin
// in places where they belong and now and then where they do not.
func randomTransaction(rnd *rand.Rand) (commands [][]any) {
	tag := fmt.Sprintf("{%d}", rnd.IntN(6))
	add := func(form string) { commands = append(commands, expand(rnd, tag, form)) }
	some := func(most int) {
		for range rnd.IntN(most + 1) {
			form := pick(rnd, sharedCommands)
			if form == "DBSIZE" || strings.Contains(form, "TTL key") || strings.Contains(form, "TIME key") { // not allowed inside, or not the same twice
				form = pick(rnd, []string{"GET key", "GET key", "GET", "UNWATCH", "WATCH key"})
			}
			add(form)
		}
	}
	if rnd.IntN(2) == 0 {
		add(pick(rnd, []string{"WATCH key", "WATCH key key"}))
		some(3)
	}
	add("MULTI")
	some(6)
	if rnd.IntN(10) == 0 {
		add("MULTI")
	}
	add(pick(rnd, []string{"EXEC", "EXEC", "EXEC", "EXEC", "EXEC", "DISCARD", "EXEC value"}))
	if rnd.IntN(10) == 0 {
		add(pick(rnd, []string{"EXEC", "DISCARD"}))
	}
	return commands
}

func TestTransactionsReplyAsInRedis(t *testing.T) {
	t.Parallel()
	untimed(t)
	seed := rand.Uint64()
	rnd := rand.New(rand.NewPCG(seed, 0))
	redis := dial(t, startRedis(t))
	verdict := dial(t, startCluster(t, withoutElections).Addrs()[0])

	for _, protocol := range []int{2, 3} {
		redis.do("HELLO", protocol)
		verdict.do("HELLO", protocol)
		for range 800 {
			commands := randomTransaction(rnd)
			want := typedReplies(redis, commands)
			for i, got := range typedReplies(verdict, commands) {
				if !reflect.DeepEqual(got, want[i]) {
					t.Fatalf("seed %d, RESP%d, command %d of %.30q: got %.99v, want %.99v", seed, protocol, i, commands, got, want[i])
				}
			}
		}
	}
}

// tryExec sends commands as a transaction under id, and returns the reply to EXEC.
func (c *conn) tryExec(id outcome.ID, form []any, commands ...[]any) (reply any, err error) {
	c.send("MULTI")
	for _, args := range commands {
		c.send(args...)
	}
	c.send(append(append([]any{"REQ", id}, form...), "EXEC")...)
	err = c.flush()
	for i := 0; err == nil && i < len(commands)+2; i++ {
		reply, err = c.receive()
	}
	return reply, err
}

// commitExec is [conn.commit] for a transaction.
func (c *conn) commitExec(id outcome.ID, commands ...[]any) (reply any) {
	c.t.Helper()
	eventually(c.t, "a transaction is decided", func() bool {
		var err error
		reply, err = c.tryExec(id, nil, commands...)
		must(c.t, err)
		return verdictOf(reply) != "unknown"
	})
	if verdictOf(reply) != "committed" {
		c.t.Fatalf("got %.200v", reply)
	}
	return reply
}

func TestTransactionKeepsItsAnswerAndItsWatch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Groups: 1})
	id, plan := newID(), strings.Repeat("seats", 100_000)
	commands := [][]any{{"INCR", "sold"}, {"SET", "{sold}plan", plan}, {"MGET", "sold", "{sold}plan"}, {"DEL", "{sold}plan"}}
	first := dial(t, c.Addrs()[0]).commitExec(id, commands...)
	same(t, reflect.DeepEqual(resultOf(first), []any{int64(1), "OK", []any{"1", plan}, int64(1)}), true)
	repeat := func(when string) {
		t.Helper()
		for _, n := range c.Running() {
			conn := dial(t, n.Addr)
			again := []any{conn.commitExec(id, commands...), conn.do("CANCEL", "sold", id)}
			again = append(again, conn.do("FATE", "sold", "TERM", 1, id, id, id, id, id).([]any)...)
			for i, reply := range again {
				if !reflect.DeepEqual(reply, first) {
					t.Fatalf("%s, answer %d of %s is %.99v; the first was %.99v", when, i, n.Name, reply, first)
				}
			}
			same(t, conn.served("GET", "sold"), "1")
		}
	}
	repeat("at once")

	leader, others := roles(t, c, "sold")
	untouched, touched := dial(t, others[0].Addr), dial(t, others[1].Addr)
	untouched.expect("OK", "WATCH", "{sold}a")
	touched.expect("OK", "WATCH", "{sold}b")
	untouched.commit(newID(), "SET", "{sold}b", "ann", "PX", 1)
	leader.Kill()
	repeat("after a leader change")
	eventually(t, "the key expires", func() bool { return touched.served("GET", "{sold}b") == nil })
	same(t, resultOf(untouched.commitExec(newID(), []any{"SET", "{sold}a", "bob"})), "[OK]")
	same(t, resultOf(touched.commitExec(newID(), []any{"SET", "{sold}b", "bob"})), nil)
	must(t, leader.Start())
	must(t, c.WaitReady(bounded(t)))

	// The second snapshot from now cannot have begun before the request.
	for range 2 {
		floodUntilSnapshots(t, c)
	}
	local.Kill(c.Nodes()...)
	for _, n := range c.Nodes() {
		must(t, n.Start())
	}
	must(t, c.WaitReady(bounded(t)))
	repeat("after a snapshot and a restart of all nodes")

	library, err := client.Dial(bounded(t), c.Addrs(), client.Options{Timeout: testTimeout, Patient: true})
	must(t, err)
	defer library.Close()
	same(t, library.Cancel(bounded(t), "sold", id).Won(), true)
}
