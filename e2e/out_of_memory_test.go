package e2e

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server"
)

// tallyReplies sends n commands in pipelines, and counts the replies for which match is true.
func (c *conn) tallyReplies(n int, command func() []any, match func(any) bool) (matched int) {
	const batch = 1000
	for range n / batch {
		for range batch {
			c.send(command()...)
		}
		must(c.t, c.flush())
		for range batch {
			reply, err := c.receive()
			must(c.t, err)
			if match(reply) {
				matched++
			}
		}
	}
	return matched
}

func isNoRoom(reply any) bool { return strings.HasPrefix(fmt.Sprint(reply), "[not-applied no-room ") }

func TestLosingHoldsLeaveAFreeSeatHoldable(t *testing.T) {
	heavy(t)
	t.Parallel()
	o := operate(t, local.Config{Nodes: 3, Groups: 2, ServeFlags: append([]string{"--memory-limit", "8MiB"}, withoutSuspicion...)})
	c := dial(t, o.Node("n1").Addr)
	c.commit(newID(), "SET", "{s}taken", "ann")
	hold := func() []any { return []any{"SET", "{s}taken", "bob", "NX", "PX", 60_000} }
	same(t, c.tallyReplies(300_000, hold, func(reply any) bool { return isError(reply, "OOM") }), 0)
	same(t, resultOf(c.commit(newID(), "SET", "{s}free", "bob", "NX")), "OK")
	eventually(t, "the outcomes have shrunk to their share", func() bool {
		return !slices.ContainsFunc(o.status().Nodes, func(n server.NodeStatus) bool { return n.Room.Total() > 3<<20 })
	})
}

func TestASaleWindsDownAndResumesWhenOutcomesRunOut(t *testing.T) {
	heavy(t)
	t.Parallel()
	o := operate(t, local.Config{Nodes: 3, Groups: 2, ServeFlags: append([]string{"--memory-limit", "4MiB"}, withoutSuspicion...)})
	c, proxy := dial(t, o.Node("n1").Addr), dial(t, startSidecar(t, o.Cluster).addr)
	known := newID()
	first := c.commit(known, "MSET", "{s}1", "ann", "{s}2", "ann", "{s}3", "ann", "{s}4", "ann")
	useless := func() []any {
		id := newID()
		return append([]any{"REQ", id}, [][]any{{"SET", "{s}1", "bob", "NX"}, {"DEL", "{s}none"}}[id[15]%2]...)
	}
	for sent := 0; c.tallyReplies(1000, useless, isNoRoom) == 0; sent += 1000 {
		same(t, sent < 200_000, true)
	}
	same(t, c.tallyReplies(50_000, useless, isNoRoom), 50_000)
	same(t, strings.Contains(string(o.statusText()), "OUT OF ROOM FOR OUTCOMES"), true)

	c.expect(first, "REQ", known, "MSET", "{s}1", "ann", "{s}2", "ann", "{s}3", "ann", "{s}4", "ann")
	same(t, resultOf(c.commit(newID(), "SET", "{s}1", "won", "IFEQ", "ann")), "OK")
	same(t, resultOf(c.commit(newID(), "DELIFEQ", "{s}2", "ann")), 1)
	same(t, c.do("CANCEL", "{s}1", newID()), "[not-applied cancelled 0]")
	eventually(t, "a plain hold wins", func() bool { return c.do("SET", "{s}plain", "bob", "NX") == "OK" })

	proxy.send("SET", "{s}5", "bob", "NX")
	proxy.send("GET", "{s}3")
	proxy.send("DEL", "{s}3")
	must(t, proxy.flush())
	for _, want := range []string{"OOM the group has no room to remember", "ann", "1"} {
		reply, err := proxy.receive()
		must(t, err)
		if !strings.HasPrefix(fmt.Sprint(reply), want) {
			t.Fatalf("the proxy says %v, want %s", reply, want)
		}
	}
	gateway := dialClient(t, o.Cluster, client.Options{})
	same(t, gateway.Hold(t.Context(), "{s}5", "bob", time.Minute).Reason, client.NoRoom)
	same(t, gateway.Release(t.Context(), "{s}4", "ann").Won(), true)

	o.run("config", "set", "retention", "5s")
	eventually(t, "holds resume", func() bool { return proxy.do("SET", "{s}5", "bob", "NX") == "OK" })
}

// The small node leads nothing, and its limit is the default for its process.
func TestASmallFollowerIsNotOverfilled(t *testing.T) {
	heavy(t)
	t.Parallel()
	o := operate(t, local.Config{Nodes: 3, Groups: 1, ServeFlags: withoutSuspicion})
	shrink := func(n *local.Node, flags ...string) {
		n.Kill()
		loneNode{n.Addr, n.Peer, n.Admin, n.Data}.start(t, append(flags, "--name", n.Name)...)
		eventually(t, n.Name+" is up", func() bool {
			return !slices.ContainsFunc(o.status().Nodes, func(n server.NodeStatus) bool { return n.Room.KeysLimit == 0 })
		})
		o.awaitSettled()
	}
	leader, followers := roles(t, o.Cluster, "")
	shrink(followers[0], "--process-memory", "64MiB")
	c, value, keys := dial(t, leader.Addr), strings.Repeat("x", 64<<10), 0
	for ; resultOf(c.commit(newID(), "SET", keys, value)) == "OK"; keys++ {
		same(t, keys < 512, true)
	}
	same(t, keys > 200, true)
	same(t, strings.Contains(string(o.statusText()), "OUT OF MEMORY FOR KEYS: "+followers[0].Name+"."), true)

	tiny := o.add()
	shrink(tiny, "--memory-limit", "8MiB")
	o.refuses(tiny.Name+" has no room", "drain", followers[0].Name)
	o.run("move", "--group", "0", "--from", followers[0].Name, "--to", o.add().Name)
	eventually(t, "growth resumes", func() bool { return c.do("SET", "more", value) == "OK" })
}

// The others have grown to twice its memory without it.
func TestASmallProcessCatchesUpOnceItsGroupHasShrunk(t *testing.T) {
	heavy(t)
	t.Parallel()
	o := operate(t, local.Config{Nodes: 3, Groups: 1, ServeFlags: withoutSuspicion})
	seats, small := o.holdSeats(), o.Node("n3")
	small.Kill()
	keys := o.addMaps(260)
	same(t, len(keys), 260)
	loneNode{small.Addr, small.Peer, small.Admin, small.Data}.start(t, "--name", small.Name, "--process-memory", "64MiB")
	o.awaitStatus("no room on n3")
	seats.release(100)
	o.deleteMaps(keys)
	o.awaitSettled()
	o.Node("n2").Kill()
	seats.release(100)
}

// liveHeap returns the bytes in n's Go heap after a collection.
func liveHeap(t *testing.T, n *local.Node) int {
	res, err := http.Get(n.URL("/debug/pprof/heap?gc=1&debug=1"))
	must(t, err)
	defer res.Body.Close()
	text, err := io.ReadAll(res.Body)
	must(t, err)
	bytes, err := strconv.Atoi(string(regexp.MustCompile(`# HeapAlloc = (\d+)`).FindSubmatch(text)[1]))
	must(t, err)
	return bytes
}

func TestGroupsLetGoOfLargeEntries(t *testing.T) {
	heavy(t)
	t.Parallel()
	o := operate(t, local.Config{Nodes: 1, Groups: 128, ServeFlags: []string{"--process-memory", "256MiB"}})
	o.holdSeats()
	o.addMaps(400)
	eventually(t, "the heap is small", func() bool { return liveHeap(t, o.Node("n1")) < 40<<20 })
}
