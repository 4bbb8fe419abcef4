package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

// A disaster is five nodes with groups of three, of which two voters of the placement group are to be lost.
// Some data groups then lose their majority too, and the others serve.
type disaster struct {
	operator
	dead, survivors []*local.Node
	lost, serving   []cluster.GroupID
	path            string // for the salvaged file
	probe           *conn  // to the first survivor
}

func beforeDisaster(t *testing.T) *disaster { return beforeDisasterIn(t, t.TempDir()) }

func beforeDisasterIn(t *testing.T, dir string) *disaster {
	d := &disaster{operator: operate(t, local.Config{Dir: dir, Nodes: 5, Replicas: 3, Groups: 5, Grace: time.Second}), path: filepath.Join(t.TempDir(), "salvaged")}
	s := d.awaitSettled()
	dead := s.Placement.Voters[:2]
	for _, n := range d.Nodes() {
		if slices.Contains(dead, n.Name) {
			d.dead = append(d.dead, n)
		} else {
			d.survivors = append(d.survivors, n)
		}
	}
	for _, g := range s.Groups {
		if slices.Contains(g.Voters, dead[0]) && slices.Contains(g.Voters, dead[1]) {
			d.lost = append(d.lost, g.ID)
		} else {
			d.serving = append(d.serving, g.ID)
		}
		d.sellEverywhere(keyIn(d.Cluster, g.ID))
	}
	if len(d.lost) == 0 || len(d.serving) == 0 {
		t.Fatalf("the story needs both kinds of group: %+v", s.Groups)
	}
	return d
}

// sellEverywhere sells a seat to ann, and has every replica apply that.
func (o operator) sellEverywhere(seat string) {
	dial(o.t, o.Running()[0].Addr).commit(newID(), "SET", seat, "ann")
	for _, n := range o.Running() {
		same(o.t, dial(o.t, n.Addr).served("GET", seat), "ann")
	}
}

func (d *disaster) strike() {
	local.Kill(d.dead...)
	d.await("only the groups with a majority have leaders", func(g server.GroupStatus) bool {
		return (g.Leader != "") == slices.Contains(d.serving, g.ID)
	})
}

// succeed restores a file onto one new node, which takes over the peer address of old.
func succeed(t *testing.T, old *local.Node, path string, flags ...string) (_ loneNode, says string) {
	old.Kill()
	n := newLoneNode(t)
	n.peer = old.Peer
	n.start(t)
	return n, output(t, "", binary(t), append([]string{"restore", path, "--addr", n.addr}, flags...)...)
}

// expectStoppedBySuccessor waits for n's process to end, as one that must not be started again.
func expectStoppedBySuccessor(t *testing.T, n *local.Node) {
	t.Helper()
	eventually(t, n.Name+" stops", func() bool { return n.State() == local.Down })
	if !n.Removed() || !strings.Contains(n.Tail(1), "has been salvaged") {
		t.Errorf("%s ended with %v, saying %s", n.Name, n.ExitError(), n.Tail(1))
	}
}

func TestASalvageUnderLoadKeepsEveryWriteOfTheGroupsThatServe(t *testing.T) {
	t.Parallel()
	d := beforeDisaster(t)
	proxy, ws := startSidecar(t, d.Cluster, "--timeout", "5s"), d.startWriters()
	d.strike()
	d.refuses("does not name them: "+d.dead[1].Name, "backup", "--salvage", "--gone", d.dead[0].Name, d.path)
	seat, c, id := keyIn(d.Cluster, d.serving[0]), dial(t, d.survivors[0].Addr), newID()
	sold := c.commit(id, "SET", seat, "ann") // so that refusal has sealed nothing

	warning := "ACKNOWLEDGED WRITES MAY BE MISSING from " + placement.GroupNames(d.lost) + ","
	expectWarning := func(out string) {
		t.Helper()
		if !strings.Contains(out, warning) || strings.Contains(out, "every write") {
			t.Errorf("it says %q", out)
		}
	}
	expectWarning(string(d.run("backup", "--salvage", d.gone(), d.path)))
	expectWarning(string(d.run("backup", "--verify", d.path)))
	eventually(t, "a writer meets the seal", func() bool {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		return strings.Contains(fmt.Sprint(ws.answers[len(ws.answers)-100:]), "sealed")
	})
	ws.stop()

	same(t, c.commit(id, "SET", seat, "ann"), sold)
	same(t, fmt.Sprint(c.do("REQ", newID(), "SET", seat, "bob")), "[not-applied sealed 0]")
	c.expectSealedPipeline(seat, "SEALED", "SEALED")
	dial(t, proxy.addr).expectSealedPipeline(seat, "NOTAPPLIED sealed", "NOTAPPLIED") // the second may run out of time behind the read
	c.expect("OK", "MULTI")
	c.expect("QUEUED", "GET", seat)
	c.expect("QUEUED", "DEL", seat)
	c.expectError("SEALED", "EXEC")
	gateway, err := client.Dial(bounded(t), []string{d.survivors[0].Addr}, client.Options{Timeout: testTimeout})
	must(t, err)
	defer gateway.Close()
	if o := gateway.Incr(t.Context(), "{"+seat+"}n", 1); o.Status != client.NotApplied || o.Reason != client.Sealed {
		t.Errorf("the Go client got %v", o)
	}

	successor, says := succeed(t, d.survivors[0], d.path)
	expectWarning(says)
	c = dial(t, successor.addr)
	for _, g := range slices.Concat(d.lost, d.serving) {
		same(t, c.served("GET", keyIn(d.Cluster, g)), "ann")
	}
	d.checkWritesAt(c, ws.answers)

	for _, n := range d.dead {
		must(t, n.Start())
	}
	for _, n := range slices.Concat(d.dead, d.survivors[1:]) {
		expectStoppedBySuccessor(t, n)
	}
}

// expectSealedPipeline sends writes and reads in turn, which go as a sequence.
func (c *conn) expectSealedPipeline(seat, firstWrite, secondWrite string) {
	for range 2 {
		c.send("SET", seat, "bob")
		c.send("GET", seat)
	}
	must(c.t, c.flush())
	for _, want := range []string{firstWrite, "REFUSED", secondWrite, "REFUSED"} {
		if reply, err := c.receive(); !isError(reply, want) {
			c.t.Errorf("got %v, %v; want %s", reply, err, want)
		}
	}
}

// checkWritesAt checks the old cluster's answers against its successor. A write may be missing only from a lost group, and its ID is then expired.
func (d *disaster) checkWritesAt(c *conn, writes []answeredWrite) {
	wrong := map[string]int{}
	for batch := range slices.Chunk(writes, 1000) {
		values := c.doAll(batch, func(w answeredWrite) []any { return []any{"GET", w.key} })
		fates := c.doAll(batch, func(w answeredWrite) []any { return []any{"REQ", w.id, "INCR", w.key} })
		for i, w := range batch {
			if isError(values[i], "REFUSED") {
				values[i] = c.served("GET", w.key)
			}
			kept := values[i] == "1" && fmt.Sprint(fates[i]) == fmt.Sprint(w.reply)
			expired := values[i] == nil && isError(fates[i], "EXPIRED")
			excused := expired && slices.Contains(d.lost, d.GroupOf(w.key))
			switch verdict := verdictOf(w.reply); {
			case verdict == "committed" && !kept && !excused:
				wrong["committed, and is missing or has another answer"]++
			case verdict == "not-applied" && (values[i] != nil || verdictOf(fates[i]) == "committed"):
				wrong["not applied, and has taken effect"]++
			}
		}
	}
	if len(wrong) > 0 {
		d.t.Errorf("of %d writes: %v", len(writes), wrong)
	}
}

func TestAnOrdinaryRestoreStopsNoNodeOfTheClusterThatItCopies(t *testing.T) {
	t.Parallel()
	o, path := operate(t, local.Config{Groups: 1}), filepath.Join(t.TempDir(), "backup")
	o.run("backup", path)
	succeed(t, o.Node("n1"), path, "--beside-old")
	for _, n := range o.Running() {
		eventually(t, n.Name+" meets the copy", func() bool { return strings.Contains(n.Tail(1000), "belong to different clusters") })
	}
	o.sellEverywhere("seat")
	same(t, len(o.Running()), 2)
}

// The operator's word is false: four of five were only paused. They are a majority, and must serve while they know
// no better. But the new cluster is not harmed, and they stop for good once they meet it.
func TestAMajorityThatWasTakenForGoneStopsOnceItMeetsTheSuccessor(t *testing.T) {
	heavy(t)
	t.Parallel()
	o, path := operate(t, local.Config{Nodes: 5, Groups: 1}), filepath.Join(t.TempDir(), "salvaged")
	o.sellEverywhere("seat")
	survivor, away := o.Nodes()[0], o.Nodes()[1:]
	for _, n := range away {
		n.Pause()
	}
	o.run("backup", "--salvage", "--gone", "n2, n3, n4, n5", path)
	for _, n := range away {
		n.Resume()
	}
	dial(t, away[0].Addr).commit(newID(), "SET", "seat", "bob")

	t.Run("while the successor runs", func(t *testing.T) {
		successor, _ := succeed(t, survivor, path)
		for _, n := range away {
			expectStoppedBySuccessor(t, n)
		}
		same(t, dial(t, successor.addr).served("GET", "seat"), "ann")
	})
	for _, n := range away {
		must(t, n.Start())
		expectStoppedBySuccessor(t, n)
	}
}

// Nodes come back between two runs. Two are too few to serve beside frozen survivors. Three serve, and then nothing is lost.
func TestASecondSalvageTakesWhatReturningNodesHave(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	o, dir := operate(t, local.Config{Nodes: 5, Groups: 1, Grace: time.Second, Secure: true}), t.TempDir()
	survivors, dead := o.Nodes()[:2], o.Nodes()[2:]
	local.Kill(survivors...)
	o.awaitLeaders()
	o.run("set", "seat", "ann")
	local.Kill(dead...)
	start := func(nodes ...*local.Node) {
		for _, n := range nodes {
			must(t, n.Restart())
			must(t, n.WaitUp(bounded(t)))
		}
	}
	start(survivors...)
	o.run("backup", "--salvage", "--gone=n3,n4,n5", dir+"/first")

	start(o.Nodes()[:4]...) // but for the freeze, these would elect after the grace period
	o.refuses("n3, which answers", "backup", "--salvage", "--gone=n3,n4,n5", dir+"/second")
	o.refuses("", "recover", "--yes", "--accept-data-loss", "--gone=n5")
	if s := o.status(); !s.Salvaged || len(s.Outages) != 1 || len(s.Outages[0].Groups) != 2 || !strings.Contains(s.Outages[0].Why, "frozen by a salvage: n1, n2") {
		t.Fatalf("status says %+v", s)
	}

	start(dead[2])
	o.run("recover", "--yes")
	if out := o.run("backup", "--salvage", dir+"/second"); strings.Contains(string(out), "MISSING") {
		t.Errorf("it says %s", out)
	}
	same(t, string(operate(t, local.Config{Nodes: 1, Groups: 1, Backup: dir + "/second"}).run("get", "seat")), "ann\n")
}

func TestASalvageSaysWhichGroupsHaveNoSurvivor(t *testing.T) {
	heavy(t)
	t.Parallel()
	o, path := operate(t, local.Config{Nodes: 2, Replicas: 1, Groups: 2}), filepath.Join(t.TempDir(), "salvaged")
	seats := []string{keyIn(o.Cluster, 0), keyIn(o.Cluster, 1)}
	for _, seat := range seats {
		o.sellEverywhere(seat)
	}
	o.Node(o.status().Groups[1].Leader).Kill()
	if out := o.run("backup", "--salvage", o.gone(), path); !strings.Contains(string(out), "ALL KEYS ARE MISSING from group 1,") {
		t.Errorf("it says %s", out)
	}
	restored := operate(t, local.Config{Groups: 2, Backup: path})
	same(t, len(restored.awaitSettled().Groups[1].Voters), 3)
	c := dial(t, restored.Addrs()[0])
	same(t, c.served("GET", seats[0]), "ann")
	same(t, c.served("SET", seats[0], "bob"), "OK")
	same(t, c.served("SET", seats[1], "bob", "NX"), "OK")
}
