package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/store"
)

var levelElevenRelease = flag.String("level-11-release", "", "the absolute path of a verdict command that was built from b01ab46a")

const ambiguousFiles, ambiguousWarning = "testdata/formats/11-ambiguous.zip", "may have done something else"

// fillUnevenly makes a set whose tree a snapshot would give other leaves, and returns once all of the nodes have one.
func fillUnevenly(c *conn, nodes ...*local.Node) {
	for name, members := range []int{20_000, 5000} {
		for first := 0; first < members; first += 1000 {
			args := []any{[]string{"SADD", "SREM"}[name], "{t}set"}
			for i := range 1000 {
				args = append(args, fmt.Sprint("m", first+i))
			}
			c.commit(newID(), args...)
		}
	}
	awaitSnapshots(c, nodes...)
}

// awaitSnapshots writes until each of the nodes has saved all earlier writes of group 0 in a snapshot.
func awaitSnapshots(c *conn, nodes ...*local.Node) {
	mark := newID().String()
	c.commit(newID(), "SET", "{t}mark", mark)
	padding := strings.Repeat("x", 500_000)
	for _, n := range nodes {
		eventually(c.t, n.Name+" has a new snapshot", func() bool {
			for range 10 {
				c.commit(newID(), "SET", "{t}padding", padding)
			}
			paths, _ := filepath.Glob(filepath.Join(n.Data, "snapshots", "0-*.snap"))
			saved, _ := os.ReadFile(append(paths, "")[0])
			return strings.Contains(string(saved), mark)
		})
	}
}

// scanAndSell pipelines a page of that set before each sale, and returns the seats that it has sold.
func scanAndSell(c *conn, name string) (sold []string) {
	const seats = 1000
	for i := range seats {
		c.send("SSCAN", "{t}set", i<<38, "COUNT", 100)
		c.send("SET", fmt.Sprint("{t}", name, i), "ann", "NX")
	}
	must(c.t, c.flush())
	for i := range 2 * seats {
		reply, err := c.receive()
		must(c.t, err)
		if i%2 == 1 && reply == "OK" {
			sold = append(sold, fmt.Sprint("{t}", name, i/2))
		}
	}
	same(c.t, len(sold) > 0, true)
	return sold
}

func (o operator) expectSold(seats []string, nodes ...*local.Node) {
	o.t.Helper()
	for _, n := range nodes {
		c := dial(o.t, n.Addr)
		for _, seat := range seats {
			if got := c.served("GET", seat); got != "ann" {
				o.t.Fatalf("%s has %v for %s, which was sold", n.Name, got, seat)
			}
		}
	}
}

func (o operator) expectOneState() {
	o.t.Helper()
	var said []byte
	eventually(o.t, "all replicas are compared", func() bool {
		var err error
		said, err = o.Run(bounded(o.t), "upgrade", "compare")
		return err == nil || strings.Contains(string(said), "different copies")
	})
	if !strings.Contains(string(said), "the same data") {
		o.t.Fatalf("%s", said)
	}
}

func TestPipelinesThatScanLoseNothingAtARestart(t *testing.T) {
	heavy(t)
	t.Parallel()
	o := operate(t, local.Config{Nodes: 3, Groups: 1})
	c := dial(t, o.firstGroupsLeader().Addr)
	fillUnevenly(c, o.Nodes()...)
	sold := scanAndSell(c, "seat")
	o.cutPower(o.Nodes()...)
	o.expectSold(sold, o.Nodes()...)
	o.expectOneState()
}

// openAmbiguous starts a node on a folder of b01ab46a. It must name the group, and then bear the upgrade and another start.
func openAmbiguous(t *testing.T, folder string, check func(operator, *local.Node)) {
	o := operate(t, local.Config{Nodes: 1})
	n := o.Node("n1")
	n.Kill()
	n.Data = filepath.Join(unzip(t, ambiguousFiles), folder)
	for range 2 {
		must(t, n.Restart())
		must(t, n.WaitReady(bounded(t)))
		same(t, dial(t, n.Addr).served("GET", "first"), "ann")
		check(o, n)
		o.run("upgrade", "finalize")
		dial(t, n.Addr).store("later", "bob")
	}
	same(t, regexp.MustCompile(ambiguousWarning+".* group=0").MatchString(n.Tail(1000)), true)
}

func TestAFolderOfLevel11KeepsTheSalesOfPipelinesThatScan(t *testing.T) {
	t.Parallel()
	openAmbiguous(t, "pipelines", func(o operator, n *local.Node) {
		var sold []string
		for i := range 2000 {
			sold = append(sold, fmt.Sprint("{t}seat", i))
		}
		o.expectSold(sold, n)
	})
}

func TestARestartBeforeTheFetchBringsNoGuessBack(t *testing.T) {
	t.Parallel()
	folder := filepath.Join(unzip(t, ambiguousFiles), "pipelines")
	blank := func(served bool) bool {
		s, replicas, err := store.Open(folder, store.Options{Apply: true, HeldElsewhere: func(groups []cluster.GroupID) []cluster.GroupID {
			return slices.DeleteFunc(groups, func(cluster.GroupID) bool { return !served })
		}})
		must(t, err)
		must(t, s.Close())
		return replicas[0].State.Blank && replicas[0].KV == nil
	}
	same(t, [4]bool{blank(true), blank(true), blank(true), blank(false)}, [4]bool{true, true, true, false})
}

func TestAGroupThatAnAmbiguousEntryHasStoppedServesAgain(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"stopped-by-a-pipeline", "stopped-by-a-draw"} {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			openAmbiguous(t, folder, func(operator, *local.Node) {})
		})
	}
}

func TestASpoiledArchiveRestoresUpToItsLastSoundCut(t *testing.T) {
	t.Parallel()
	untimed(t)
	archive := filepath.Join(unzip(t, ambiguousFiles), "archive")
	n := newLoneNode(t)
	n.start(t)
	_, said, err := pipeThrough(t, nil, "restore", archive, "--addr", n.addr, "--beside-old")
	named := regexp.MustCompile(`replay of group 0 .* give --until (\S+)`).FindStringSubmatch(said)
	if err == nil || named == nil {
		t.Fatalf("the restore gave %v: %s", err, said)
	}
	_, said, err = pipeThrough(t, nil, "restore", archive, "--addr", n.addr, "--beside-old", "--until", named[1])
	if err != nil || strings.Contains(said, ambiguousWarning) {
		t.Fatalf("the restore of that cut gave %v: %s", err, said)
	}
	c := dial(t, n.addr)
	same(t, [2]any{c.served("GET", "sound"), c.served("GET", "spoiled")}, [2]any{"ann", nil})
}

// withADifferingReplica returns a cluster of b01ab46a in which one follower has restarted, and has then skipped some sales.
func withADifferingReplica(t *testing.T) (o operator, odd *local.Node, sold []string) {
	if *levelElevenRelease == "" {
		t.Skip("it needs -level-11-release")
	}
	t.Parallel()
	o = operate(t, local.Config{Nodes: 3, Groups: 1, Zones: []string{"n1", "n2", "n3"}, NodeBinary: *levelElevenRelease})
	leader, others := roles(t, o.Cluster, "{t}")
	odd = others[0]
	fillUnevenly(dial(t, leader.Addr), o.Nodes()...)
	o.expectOneState()
	o.roll(*levelElevenRelease, odd)
	round := 0
	eventually(t, "the comparison finds the replica", func() bool {
		round++
		sold = append(sold, scanAndSell(dial(t, leader.Addr), fmt.Sprint("seat", round, ":"))...)
		said, err := o.Run(bounded(t), "upgrade", "compare")
		return err != nil && strings.Contains(string(said), "Group 0 has 2 different copies") && strings.Contains(string(said), "  "+odd.Name+": ")
	})
	return o, odd, sold
}

// The steps are those of the changelog.
func TestAClusterOfLevel11WhoseReplicasDifferUpgradesWithoutALoss(t *testing.T) {
	o, odd, sold := withADifferingReplica(t)
	ty := o.tally()
	must(t, odd.Wipe())
	o.startWith(binary(t), odd)
	o.expectOneState()
	for _, n := range o.Nodes() {
		if n == odd {
			continue
		}
		o.roll(binary(t), n)
		o.expectOneState()
		ty.advance()
	}
	o.expectOneState()
	o.run("upgrade", "finalize")

	sold = append(sold, scanAndSell(dial(t, odd.Addr), "later")...)
	o.cutPower(o.Nodes()...)
	o.expectSold(sold, o.Nodes()...)
	o.expectOneState()
	ty.advance()
}

func TestAClusterOfLevel11LeavesNoNodeToGuessWhileTheOthersAreSilent(t *testing.T) {
	o, leader, others, sold := withAmbiguousLogs(t)
	n := others[0]
	must(t, n.Stop(bounded(t)))
	leader.Pause()
	others[1].Pause()
	n.Binary = binary(t)
	must(t, n.Start())
	eventually(t, "it asks", func() bool { return strings.Contains(n.Tail(100), "asking the others") })
	time.Sleep(7 * time.Second) // longer than a call waits
	leader.Resume()
	others[1].Resume()
	must(t, n.WaitReady(bounded(t)))
	same(t, strings.Contains(n.Tail(100), ambiguousWarning), false)
	o.expectSold(sold, n)
}

// The wrong replica leads, so the two right ones stop. The steps are those of the page on troubleshooting.
func TestAClusterOfLevel11WhoseReplicasDifferStopsAtFinalizeAndKeepsEachCopy(t *testing.T) {
	o, odd, sold := withADifferingReplica(t)
	awaitSnapshots(dial(t, odd.Addr), o.Nodes()...)
	o.roll(binary(t), o.Nodes()...)
	o.run("prefer", odd.Name)
	eventually(t, "it leads", func() bool { return o.firstGroupsLeader() == odd })
	o.refuses("nothing was changed", "upgrade", "finalize")
	o.run("upgrade", "finalize", "--unchecked")
	eventually(t, "a replica stops", func() bool { return slices.ContainsFunc(o.Nodes(), o.hasStoppedForItsHistory) })

	odd.Kill()
	right := slices.DeleteFunc(slices.Clone(o.Nodes()), func(n *local.Node) bool { return n == odd })
	eventually(t, "the right copies serve", func() bool {
		for _, n := range right {
			if stop := filepath.Join(n.Data, "stopped-0"); os.Remove(stop) == nil {
				must(t, n.Restart())
				o.awaitListening(n)
			}
		}
		_, _ = o.Run(bounded(t), "recover", "--yes") // for two of three that have both restarted
		return dial(t, right[0].Addr).do("GET", sold[0]) == "ann"
	})
	must(t, odd.Wipe())
	o.startWith(binary(t), odd)
	o.expectSold(sold, o.Nodes()...)
	o.expectOneState()
}
