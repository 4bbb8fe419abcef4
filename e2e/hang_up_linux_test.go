package e2e

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// The retry loop of docs/stock-clients.md hangs up after a second, and tries the next node. While
// a group waits, those connections must not use up a node's files, or the wait can never end.
func TestClientsThatHangUpDuringAnOutageDoNotMakeItPermanent(t *testing.T) {
	heavy(t)
	const files, hangUps = 256, 300
	o := operate(t, local.Config{Nodes: 5})
	up, late := o.Nodes()[:3], o.Nodes()[3:]
	o.cutPower(up...)
	time.Sleep(time.Second) // the three find each other, and so are not cut off
	for _, n := range up {
		must(t, unix.Prlimit(n.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: files}, nil))
		for range hangUps {
			c := dial(t, n.Addr)
			c.send("REQ", newID(), "SET", "seat", "ann", "NX")
			must(t, c.flush())
			c.Close()
		}
	}
	time.Sleep(time.Second)

	for _, n := range late {
		must(t, n.Start())
	}
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	if err := late[0].WaitReady(ctx); err != nil {
		open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", up[0].PID()))
		t.Fatalf("all five nodes are up and no client is connected, but n1 has %d files open: %v", len(open), err)
	}
}

// Files are plentiful here, but the writes are more than the node's budget of 512 MiB holds. The group waits throughout.
func TestClientsThatHangUpDuringAnOutageDoNotExhaustMemory(t *testing.T) {
	mark.Large(t)
	const hangUps, size, fit = 700, 1 << 20, 512
	o := operate(t, local.Config{Nodes: 5})
	up, late := o.Nodes()[:3], o.Nodes()[3:]
	_, before, err := o.Leader(bounded(t), o.GroupOf("plan"))
	must(t, err)
	o.cutPower(up...)
	time.Sleep(time.Second) // the three find each other, and so are not cut off
	defer killAbove(o.Cluster, 4<<30)()
	value := strings.Repeat("x", size)
	for range hangUps {
		c := dial(t, up[0].Addr)
		c.send("REQ", newID(), "SET", "plan", value)
		must(t, c.flush())
		c.Close()
		time.Sleep(5 * time.Millisecond)
	}

	watcher := dial(t, up[0].Addr)
	eventually(t, "the node has let go of what does not fit", func() bool {
		var clients, held int
		_, info, _ := strings.Cut(fmt.Sprint(watcher.do("INFO", "clients")), "connected_clients:")
		_, err := fmt.Sscan(info, &clients)
		must(t, err)
		_, info, _ = strings.Cut(info, "held_bytes:")
		_, err = fmt.Sscan(info, &held)
		must(t, err)
		return clients <= fit+1 && held <= (fit+1)*size
	})
	t.Logf("the node has %d MiB", up[0].Usage().RSS>>20)
	for _, n := range late {
		must(t, n.Start())
	}
	// This write is at the end of a backlog of 500 MiB, so it may be cancelled. One that
	// follows it may not, unless a handover has made the rest a backlog again.
	commits := func() bool {
		reply := watcher.do("REQ", newID(), "SET", "plan", "small")
		if verdictOf(reply) != "committed" {
			same(t, fmt.Sprint(reply), "[not-applied cancelled 0]")
		}
		return verdictOf(reply) == "committed"
	}
	commits()
	for cancelled := uint64(1); !commits(); cancelled++ {
		_, term, err := o.Leader(bounded(t), o.GroupOf("plan"))
		must(t, err)
		t.Logf("%d later writes were cancelled, in %d terms", cancelled, term-before)
		if cancelled >= term-before {
			t.FailNow()
		}
	}
}
