package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server"
)

func TestAZoneDownAndProcessesRestartedIsNoOutage(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 6, Groups: 16, Zones: []string{"a", "b", "c"}, Grace: time.Second})
	writes := o.startWriters()
	eventually(t, "zone c can stop", func() bool { _, err := o.inBackground("can-stop", "--zone", "c")(); return err == nil })
	same(t, len(o.status().Majorities), 0)
	local.Kill(o.Node("n3"), o.Node("n6"))
	o.awaitLeaders()
	o.refuses("would not serve without zone b", "can-stop", "--zone", "b")

	left := []*local.Node{o.Node("n1"), o.Node("n2"), o.Node("n4"), o.Node("n5")}
	for _, stop := range []func(){
		func() { local.KillProcesses(left[0]) },
		func() { must(t, left[1].Stop(bounded(t))) },
		func() { local.KillProcesses(left[2]) },
		func() { // several at once need the third zone
			local.KillProcesses(left...)
			must(t, o.Node("n3").Start())
			must(t, o.Node("n6").Start())
		},
	} {
		writes.advance()
		stop()
		for _, n := range left {
			if n.State() == local.Down {
				must(t, n.Start())
			}
		}
		for _, n := range left {
			must(t, n.WaitReady(bounded(t)))
		}
	}
	writes.check(left[0].Addr)
}

// In each case n2 has acknowledged writes that n1 lacks, and then meets only n1, on a folder that lacks them too.
func TestAnOldCopyBesideASyncMarkDoesNotCount(t *testing.T) {
	for name, elsewhere := range map[string]bool{"put back after the node ran on": false, "after a run with another mark": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := operate(t, local.Config{Nodes: 3, Groups: 4, Grace: time.Second})
			writes := o.startWriters()
			ignorant, n, knowing := o.Node("n1"), o.Node("n2"), o.Node("n3")
			writes.advance()
			local.KillProcesses(n)
			// The mark is set aside where the node does not look, as if that ran on another machine.
			old, oldMark := n.Data+".old", filepath.Dir(n.SyncMark())+"-"+filepath.Base(n.SyncMark())
			must(t, os.CopyFS(old, os.DirFS(n.Data)))
			if elsewhere {
				must(t, os.Rename(n.SyncMark(), oldMark))
			}
			must(t, n.Start())
			must(t, n.WaitReady(bounded(t)))
			local.KillProcesses(ignorant)
			writes.advance()

			local.KillProcesses(n, knowing)
			must(t, os.Rename(n.Data, n.Data+".new"))
			must(t, os.Rename(old, n.Data))
			if elsewhere {
				must(t, os.Rename(oldMark, n.SyncMark()))
			}
			must(t, ignorant.Start())
			for range 2 {
				local.KillProcesses(n)
				must(t, n.Start())
				o.awaitListening(ignorant, n)
				for end := time.Now().Add(3 * o.Config().Grace / 2); time.Now().Before(end); {
					if slices.ContainsFunc(o.status().Groups, func(g server.GroupStatus) bool { return g.Leader != "" }) {
						t.Fatal("an old copy has helped to elect a leader")
					}
				}
			}
			must(t, knowing.Start())
			o.awaitLeaders()
			writes.check(n.Addr)
		})
	}
}

func TestOperatorsAreToldOfAZoneWithAMajorityAndOfMissingMarks(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 3, Groups: 2, Zones: []string{"a", "a", "b"}, ServeFlags: []string{"--marks", "none"}})
	const warning = "Zone a holds a majority"
	o.awaitStatus(warning)
	o.awaitStatus("(see --marks): n1, n2, n3.")
	o.refuses("would not serve without zone a", "can-stop", "--zone", "a")
	o.refuses(`no node is in zone "c"`, "can-stop", "--zone", "c")
	o.refuses("give either", "can-stop", "--zone", "a", "n1")
	eventually(t, "zone b can stop", func() bool {
		out, err := o.inBackground("can-stop", "--zone", "b")()
		return err == nil && strings.Contains(string(out), warning)
	})
}
