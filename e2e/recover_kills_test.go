package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/server"
)

// setPlacementApart adds nodes, and moves a majority of the placement group to them from the last founders.
func (o operator) setPlacementApart() (added []*local.Node) {
	founders := o.Config().Nodes
	for _, from := range o.Nodes()[founders/2 : founders] {
		added = append(added, o.add())
		eventually(o.t, "the new node counts as up", func() bool { // after a stall, it is suspected for a moment
			_, err := o.Run(bounded(o.t), "move", "--group", "placement", "--from", from.Name, "--to", added[len(added)-1].Name)
			if err != nil && !strings.Contains(err.Error(), "cannot take a replica") {
				o.t.Fatal(err)
			}
			return err == nil
		})
	}
	o.awaitSettled()
	return added
}

// loseDataGroups kills a majority of every data group, and a minority of the placement group.
func (o operator) loseDataGroups(nodes ...*local.Node) {
	local.Kill(nodes...)
	o.await("only the placement group has a leader", func(g server.GroupStatus) bool {
		return (g.Leader != "") == (g.ID == cluster.PlacementGroup)
	})
}

// bringBack starts nodes that were killed, and vouches for their disks if any group needs that.
func (o operator) bringBack(nodes ...*local.Node) {
	for _, n := range nodes {
		must(o.t, n.Start())
	}
	o.awaitListening(nodes...)
	o.Run(bounded(o.t), "recover", "--yes") // it fails if all groups serve, or some are lost
}

// finishRecovery runs a recovery once more, unless group 0 serves or needs no loss.
func (o operator) finishRecovery() {
	o.t.Helper()
	eventually(o.t, "the placement group has a leader", func() bool { return o.status().Placement.Leader != "" })
	out, err := o.Run(bounded(o.t), "recover", "--yes", "--accept-data-loss", o.gone())
	if err != nil && o.status().Groups[0].Leader == "" {
		o.t.Fatalf("the second run says %s (%v)", out, err)
	}
}

func snapshotFiles(pattern string, nodes ...*local.Node) (paths []string) {
	for _, n := range nodes {
		found, _ := filepath.Glob(filepath.Join(n.Data, "snapshots", pattern))
		paths = append(paths, found...)
	}
	return paths
}

func retiredFiles(nodes ...*local.Node) []string { return snapshotFiles("*.retired", nodes...) }

// A loss is a group of five that has two survivors, beside a placement group that serves.
type loss struct {
	operator
	source, other *local.Node // only the source has the key "last"
	dead, added   []*local.Node
	coordinator   *local.Node // one of the added
	want          map[string]string
}

func loseGroup(t *testing.T) *loss {
	o := operate(t, local.Config{Nodes: 5, Groups: 1, Grace: time.Second})
	l := &loss{operator: o, source: o.Node("n1"), other: o.Node("n2"), dead: o.Nodes()[2:], want: map[string]string{"seat": "ann", "last": "ann"}}
	for i := range 3 { // so that the copy takes several pieces
		key := fmt.Sprint("large", i)
		l.want[key] = strings.Repeat(fmt.Sprint(i), command.MaxValue)
		dial(t, l.source.Addr).commit(newID(), "SET", key, l.want[key])
	}
	o.sellEverywhere("seat")
	l.added = o.setPlacementApart()
	l.coordinator = l.added[0]
	l.other.Kill()
	o.sellEverywhere("last")
	o.loseDataGroups(l.dead...)
	must(t, l.other.Start())
	o.awaitListening(l.other)
	return l
}

// A recoveryStep is a moment in a recovery, as the nodes' logs and folders show it.
type recoveryStep struct {
	name     string
	happened func(l *loss) bool
}

func (l *loss) bootstrapped() int { return len(snapshotFiles("0-*.snap", l.added...)) }

var recoverySteps = []recoveryStep{
	{"the first commit", func(l *loss) bool { return strings.Contains(l.coordinator.Tail(1000), "accepts loss has begun") }},
	{"the source's file", func(l *loss) bool { return len(retiredFiles(l.source)) > 0 }},
	{"the first new replica", func(l *loss) bool { return l.bootstrapped() > 0 }},
	{"the last new replica", func(l *loss) bool { return l.bootstrapped() == len(l.added) }},
	{"the second commit", func(l *loss) bool { return strings.Contains(l.coordinator.Tail(1000), "started again from one copy") }},
}

func (l *loss) awaitStep(step recoveryStep) {
	for ctx := bounded(l.t); !step.happened(l); time.Sleep(200 * time.Microsecond) {
		must(l.t, ctx.Err())
	}
}

func (l *loss) checkValuesAt(n *local.Node) {
	c := dial(l.t, n.Addr)
	for key, value := range l.want {
		if c.served("GET", key) != value {
			l.t.Errorf("%s has lost %s", n.Name, key)
		}
	}
}

// check has the dead return with their disks. Every node must then serve the new history, and keep its old replica.
func (l *loss) check() {
	same(l.t, dial(l.t, l.source.Addr).served("SET", "seat", "bob"), "OK")
	l.want["seat"] = "bob"
	for _, n := range l.dead {
		must(l.t, n.Start())
	}
	l.awaitListening(l.dead...)
	for _, n := range l.Nodes() {
		l.checkValuesAt(n)
	}
	for _, n := range l.Nodes()[:5] {
		eventually(l.t, n.Name+" keeps its old replica", func() bool { return len(snapshotFiles("0-[1-5]-*.retired", n)) > 0 })
	}
}

// startRecovery runs the command at n. The function that it returns waits for it, and says how it ended.
func (l *loss) startRecovery(ctx context.Context, n *local.Node) (wait func() error) {
	cmd := exec.CommandContext(ctx, binary(l.t), "recover", "--yes", "--accept-data-loss", l.gone(), "--addr", n.Addr)
	must(l.t, cmd.Start())
	return cmd.Wait
}

// recoverAndKill kills the nodes at step, or the command if there are none. One more run must then finish the recovery.
func (l *loss) recoverAndKill(step recoveryStep, nodes ...*local.Node) {
	ctx, killCommand := context.WithCancel(bounded(l.t))
	defer killCommand()
	ended := l.startRecovery(ctx, l.coordinator)
	l.awaitStep(step)
	local.Kill(nodes...)
	if len(nodes) == 0 {
		killCommand()
	}
	kept := map[string][]byte{}
	for _, path := range retiredFiles(l.source, l.other) {
		kept[path], _ = os.ReadFile(path)
	}
	l.bringBack(nodes...)
	ended()
	l.t.Logf("status then says %+v", l.status().Outages)
	l.finishRecovery()
	l.check()
	for path, was := range kept {
		if is, err := os.ReadFile(path); !slices.Equal(is, was) {
			l.t.Errorf("%s has changed (%v)", path, err)
		}
	}
}

func TestALossyRecoveryIsFinishedAfterAPowerCut(t *testing.T) {
	heavy(t)
	t.Parallel()
	l := loseGroup(t)
	l.recoverAndKill(recoverySteps[1], l.Running()...)
}

func TestALossyRecoverySurvivesTheKillOfEveryPartyAtEveryStep(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	for party, victims := range map[string]func(*loss) []*local.Node{
		"the command":          func(*loss) []*local.Node { return nil },
		"the coordinator":      func(l *loss) []*local.Node { return l.added[:1] },
		"the source":           func(l *loss) []*local.Node { return []*local.Node{l.source} },
		"the other survivor":   func(l *loss) []*local.Node { return []*local.Node{l.other} },
		"a new member":         func(l *loss) []*local.Node { return l.added[2:] },
		"the placement leader": func(l *loss) []*local.Node { return []*local.Node{l.Node(l.status().Placement.Leader)} },
		"all":                  func(l *loss) []*local.Node { return l.Running() },
	} {
		for _, step := range recoverySteps {
			t.Run(party+" at "+step.name, func(t *testing.T) {
				t.Parallel()
				l := loseGroup(t)
				l.recoverAndKill(step, victims(l)...)
			})
		}
	}
}
