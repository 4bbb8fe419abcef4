package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/server"
)

// A recovery that accepts loss writes the whole group to disk. If that outlasts the
// command, the operator is told that it failed, and runs it again.
func TestASecondLossyRecoveryDoesNotUndoTheFirst(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	if !local.CanSlowDisks() {
		t.Skip("this machine cannot slow disks")
	}
	o := operate(t, local.Config{Nodes: 5, Groups: 1, Grace: time.Second, SlowDisks: true})
	survivors := o.Nodes()[:2]
	dial(t, survivors[0].Addr).expect("OK", "SET", "before", "kept")
	for _, n := range o.Nodes() {
		dial(t, n.Addr).expect("kept", "GET", "before")
	}
	o.awaitSettled()
	local.Kill(o.Nodes()[2:]...)
	o.await("no group has a leader", func(g server.GroupStatus) bool { return g.Leader == "" })

	// A large group takes long to write. Here slow syncs stand in for its size.
	release := map[*local.Node]func(){}
	for _, n := range survivors {
		release[n] = n.SlowDisk(1500 * time.Millisecond)
	}
	recovering := func(n *local.Node) bool {
		return strings.Contains(n.Tail(1000), "recovering a group from this replica alone")
	}
	recoverGroup := func(more ...string) error {
		_, err := o.Run(bounded(t), "recover", append([]string{"--yes", "--accept-data-loss", o.gone(), "--group", "0"}, more...)...)
		return err
	}
	t.Logf("the first run says: %v", recoverGroup("--timeout", "2s"))
	first, other := survivors[0], survivors[1]
	if !recovering(first) {
		first, other = other, first
	}
	again := make(chan error, 1)
	go func() { again <- recoverGroup() }()
	eventually(t, "the second run has begun a recovery, or has ended", func() bool { return recovering(other) || len(again) > 0 })
	release[first]()

	c := dial(t, first.Addr)
	c.served("GET", "before")
	var sold []string
	for len(sold) == 0 || len(again) == 0 && len(sold) < 100 {
		seat := fmt.Sprint("seat", len(sold))
		if c.do("SET", seat, "ann", "NX") == "OK" {
			sold = append(sold, seat)
		}
	}
	t.Logf("the second run says: %v", <-again)
	release[other]()

	o.await("the group has a leader", func(g server.GroupStatus) bool { return g.ID != 0 || g.Leader != "" })
	time.Sleep(3 * time.Second) // for the survivors to hear of each other
	for _, n := range survivors {
		c, lost := dial(t, n.Addr), 0
		for _, seat := range sold {
			if c.served("GET", seat) != "ann" {
				lost++
			}
		}
		if lost > 0 {
			t.Errorf("at %s, %d of the %d seats that were sold after the first recovery are free again", n.Name, lost, len(sold))
		}
	}
}

// The source of a recovery falls silent while it writes, and the other survivor restarts.
// The source may wake and serve, so the other must not start a second history.
func TestNoSecondRecoveryBeginsWhileTheSourceOfTheFirstIsSilent(t *testing.T) {
	mark.Large(t)
	if !local.CanSlowDisks() {
		t.Skip("this machine cannot slow disks")
	}
	t.Parallel()
	for _, fate := range []string{"wakes", "is abandoned"} {
		t.Run(fate, func(t *testing.T) {
			t.Parallel()
			o := operate(t, local.Config{Nodes: 5, Groups: 1, Grace: time.Second, SlowDisks: true})
			dial(t, o.Node("n1").Addr).expect("OK", "SET", "before", "kept")
			for _, n := range o.Nodes() {
				dial(t, n.Addr).expect("kept", "GET", "before")
			}
			o.awaitSettled()
			local.Kill(o.Nodes()[2:]...)
			o.await("no group has a leader", func(g server.GroupStatus) bool { return g.Leader == "" })
			plan, _ := o.Run(bounded(t), "recover", "--group", "0", "--json")
			source, other := o.Node(jsonLines[server.Recovery](t, plan)[0].Node), o.Node("n1")
			if source == other {
				other = o.Node("n2")
			}
			recoverAt := func(n *local.Node, more ...string) ([]byte, error) {
				return o.Run(bounded(t), "recover", append(more, "--yes", "--accept-data-loss", o.gone("--addr", n.Addr), "--group", "0", "--addr", n.Addr)...)
			}

			release := source.SlowDisk(2 * time.Second)
			first := make(chan error, 1)
			go func() { _, err := recoverAt(source); first <- err }()
			eventually(t, "the source writes its replica", func() bool {
				drafts, _ := filepath.Glob(filepath.Join(source.Data, "snapshots", "*.tmp"))
				return len(drafts) > 0
			})
			source.Pause()
			release()
			must(t, other.Restart())
			o.awaitListening(other)
			if out, err := recoverAt(other); err == nil || !strings.Contains(string(out), "A recovery was begun at "+source.Name) {
				t.Fatalf("the second run says %s (%v)", out, err)
			}

			if fate == "wakes" {
				source.Resume()
				<-first
			} else {
				source.Kill()
				<-first
				_, err := recoverAt(other, "--abandon", source.Name)
				must(t, err)
			}
			same(t, dial(t, other.Addr).served("GET", "before"), "kept")
		})
	}
}

// A survivor has a new address, which no map can list while the placement group is down. The operator's
// command goes to that node, and the other survivor is the source.
func TestARecoveryReachesASurvivorThatHasMoved(t *testing.T) {
	heavy(t)
	t.Parallel()
	o := operate(t, local.Config{Nodes: 5, Groups: 1, Grace: time.Second})
	moved, source := o.Node("n1"), dial(t, o.Node("n2").Addr)
	o.awaitSettled()
	moved.Kill()
	source.commit(newID(), "SET", "seat", "ann")
	o.awaitLeaders()
	source.served("GET", "seat")
	local.Kill(o.Nodes()[2:]...)

	addrs, claim, err := local.ClaimPorts()
	must(t, err)
	t.Cleanup(func() { claim.Close() })
	moved.Peer, moved.AdvertisedPeer = addrs[1], addrs[1]
	must(t, moved.Start())
	o.awaitListening(moved)
	o.run("recover", "--yes", "--accept-data-loss", o.gone(), "--group", "0")
	source.served("GET", "seat")
}
