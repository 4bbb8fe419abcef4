package e2e

import (
	"crypto/sha1"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// onceInTime sends commands under new IDs until none is late, and returns the commands as they were sent, and their last reply.
func onceInTime(c *conn, commands ...[]any) (sent [][]any, reply any) {
	c.t.Helper()
	eventually(c.t, "a write is in time", func() bool {
		sent = nil
		for _, command := range commands {
			sent = append(sent, append([]any{"ONCE", newID()}, command...))
		}
		reply = lastReply(c, sent)
		return reply != errorReply("NOTAPPLIED late")
	})
	return sent, reply
}

func lastReply(c *conn, commands [][]any) any {
	return typedReplies(c, commands)[len(commands)-1].Value
}

func TestEveryCopyOfAOnceGetsTheFirstOnesReply(t *testing.T) {
	untimed(t)
	t.Parallel()
	c := startCluster(t, withoutElections)
	doors := []*conn{dial(t, c.Addrs()[0]), dial(t, startSidecar(t, c).addr), dial(t, c.Addrs()[1]), dial(t, startSidecar(t, c).addr)}
	for i, first := range doors[:2] {
		key, large := fmt.Sprint("n", i), strings.Repeat("v", 100_000)
		script := "return redis.call('INCR', KEYS[1]) + 0 * " + fmt.Sprint(i) // which only the first door is given
		digest := first.do("SCRIPT", "LOAD", script)
		keyless := first.do("SCRIPT", "LOAD", "return 7 + 0 * "+fmt.Sprint(i))
		first.store("{"+key+"}large", large)
		for _, w := range []struct {
			want     any
			commands [][]any
		}{
			{1, [][]any{{"INCR", key}}},
			{2, [][]any{{"EVALSHA", digest, 1, key}}},
			{"[3 3]", [][]any{{"MULTI"}, {"INCR", key}, {"GET", key}, {"EXEC"}}},
			{"[4]", [][]any{{"MULTI"}, {"EVALSHA", digest, 1, key}, {"EXEC"}}},
			{"[7 1]", [][]any{{"MULTI"}, {"EVALSHA", keyless, 0}, {"INCR", "other" + key}, {"EXEC"}}},
			{large, [][]any{{"GETDEL", "{" + key + "}large"}}},
		} {
			sent, reply := onceInTime(first, w.commands...)
			same(t, reply, w.want)
			for _, door := range doors {
				same(t, lastReply(door, sent), w.want)
			}
		}
		_, reply := onceInTime(first, []any{"GET", key})
		same(t, reply, "4")

		id := newID()
		first.expect("[not-applied cancelled 0]", "CANCEL", key, id)
		first.expectError("NOTAPPLIED", "ONCE", id, "INCR", key)
		first.expectError("EXPIRED", "ONCE", outcome.NewID(1, rand.Uint64(), rand.Uint64()), "INCR", key)

		id = newID() // NOSCRIPT is final for it, since a library goes on under another
		first.expectError("NOSCRIPT", "ONCE", id, "EVALSHA", fmt.Sprintf("%x", sha1.Sum(nil)), 1, key)
		first.expectError("NOTAPPLIED", "ONCE", id, "INCR", key)
		same(t, first.served("GET", key), "4")
	}
}

func TestALateOnceIsCancelledForEveryCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1})
	node, p := c.Nodes()[0], startSidecar(t, c)
	pauseProxy := func() {
		must(t, p.Process.Signal(syscall.SIGSTOP))
		_, err := syscall.Wait4(p.Process.Pid, nil, syscall.WUNTRACED, nil)
		must(t, err)
	}
	for _, door := range []struct {
		addr          string
		pause, resume func()
	}{
		{node.Addr, node.Pause, node.Resume},
		{p.addr, pauseProxy, func() { must(t, p.Process.Signal(syscall.SIGCONT)) }},
	} {
		conn, fresh := dial(t, door.addr), newID()
		conn.store("n", 0)
		done, _ := onceInTime(conn, []any{"INCR", "n"})
		door.pause()
		conn.send(done[0]...)
		conn.send("ONCE", fresh, "INCR", "n")
		must(t, conn.flush())
		time.Sleep(2 * lease.Bound) // the length of the fault
		door.resume()
		for _, want := range []any{1, "NOTAPPLIED late"} {
			reply, err := conn.receive()
			must(t, err)
			same(t, reply, want)
		}
		dial(t, node.Addr).expect("[not-applied cancelled 0]", "REQ", fresh, "INCR", "n")
		same(t, conn.served("GET", "n"), "1")
	}
}

func TestAProxyCountsWritesThatALibraryMayResend(t *testing.T) {
	untimed(t)
	t.Parallel()
	p := startSidecar(t, startCluster(t, local.Config{Nodes: 1}))
	library, other := dial(t, p.addr), dial(t, p.addr)
	library.do("CLIENT", "SETINFO", "LIB-NAME", "go-redis(,go1.26)")
	other.do("CLIENT", "SETINFO", "LIB-NAME", "node-redis")
	other.do("INCR", "n")
	library.do("ONCE", newID(), "INCR", "n")
	library.do("REQ", newID(), "INCR", "n")
	library.do("GET", "n")
	p.awaitPage("/metrics", "verdict_proxy_resendable_writes_total 0\n")
	library.do("INCR", "n")
	p.awaitPage("/metrics", "verdict_proxy_resendable_writes_total 1\n")
}
