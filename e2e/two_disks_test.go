package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// loseAWriteFromTwoDisks sells a seat on n1, n2 and n3 of five, and kills all. n1 gets a copy of its folder
// from before the sale, and harm does something to n2. All but n3, which has the only copy, then start.
func loseAWriteFromTwoDisks(t *testing.T, grace time.Duration, harm func(n *local.Node, earlier string) error) operator {
	o := operate(t, local.Config{Nodes: 5, Groups: 1, Grace: grace})
	nodes, earlier := o.Nodes(), []string{t.TempDir(), t.TempDir()}
	for i, dir := range earlier {
		nodes[i].Kill()
		must(t, os.CopyFS(dir, os.DirFS(nodes[i].Data)))
		must(t, nodes[i].Start())
		must(t, nodes[i].WaitReady(bounded(t)))
	}
	local.Kill(nodes[3:]...)
	dial(t, nodes[2].Addr).commit(newID(), "SET", "seat", "ann", "NX")
	local.Kill(nodes...)
	nodes[0].Data = earlier[0]
	must(t, harm(nodes[1], earlier[1]))
	for _, i := range []int{0, 1, 3, 4} {
		must(t, nodes[i].Start())
	}
	o.awaitListening(nodes[0], nodes[3], nodes[4])
	return o
}

// expectTheFourWait checks for so long that they serve nothing, and then that n3 brings the sale back.
func (o operator) expectTheFourWait(wait time.Duration) {
	c := dial(o.t, o.Node("n4").Addr)
	for began := time.Now(); time.Since(began) < wait; time.Sleep(10 * time.Millisecond) {
		c.expectError("REFUSED", "GET", "seat")
	}
	must(o.t, o.Node("n3").Start())
	same(o.t, c.served("GET", "seat"), "ann")
	must(o.t, o.WaitReady(bounded(o.t)))
}

func TestALostDiskBesideAnOldCopyLosesNoWrite(t *testing.T) {
	heavy(t)
	t.Parallel()
	for name, harm := range map[string]func(*local.Node, string) error{
		"empty":  func(n *local.Node, _ string) error { return n.Wipe() },
		"no log": func(n *local.Node, _ string) error { return os.RemoveAll(filepath.Join(n.Data, "log")) },
		"no log or snapshots": func(n *local.Node, _ string) error {
			return errors.Join(os.RemoveAll(filepath.Join(n.Data, "log")), os.RemoveAll(filepath.Join(n.Data, "snapshots")))
		},
		"no snapshots": func(n *local.Node, _ string) error { return os.RemoveAll(filepath.Join(n.Data, "snapshots")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := loseAWriteFromTwoDisks(t, time.Second, harm)
			if name != "empty" { // a second start reads what the first has written of the damage
				o.awaitListening(o.Node("n2"))
				must(t, o.Node("n2").Restart())
			}
			o.expectTheFourWait(3 * time.Second)
		})
	}
}

func TestTwoOldCopiesLoseNoWriteWithinTheGracePeriod(t *testing.T) {
	heavy(t)
	t.Parallel()
	o := loseAWriteFromTwoDisks(t, time.Hour, func(n *local.Node, earlier string) error {
		n.Data = earlier
		return nil
	})
	o.expectTheFourWait(2 * time.Second)
}
