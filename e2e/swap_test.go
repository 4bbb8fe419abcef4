package e2e

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

// drainInZones starts a node in each of three zones, and drains n1 to n4, which is in its zone. It returns while
// some group has both for voters. The disks are slow until the caller calls hurry, so that this lasts.
func drainInZones(t *testing.T) (o operator, writes *tally, hurry, finish func()) {
	if !local.CanSlowDisks() {
		t.Skip("disks cannot be slowed here")
	}
	heavy(t)
	t.Parallel()
	o = operate(t, local.Config{Groups: 8, Zones: []string{"a", "b", "c"}, SlowDisks: true, ElectionTimeout: time.Second})
	o.add()
	before, writes := o.awaitSettled(), o.tally()
	slowDisks := func(delay time.Duration) {
		for _, n := range o.Nodes() {
			n.SlowDisk(delay)
		}
	}
	slowDisks(100 * time.Millisecond)
	wait := o.inBackground("drain", "n1", "--json")
	o.awaitMembers(cluster.Members.Joint)
	finish = func() {
		out, err := wait()
		must(t, err)
		checkChanges(t, before, o.awaitSettled(), jsonLines[server.Change](t, out))
	}
	return o, writes, func() { slowDisks(0) }, finish
}

// awaitMembers waits until some data group's members pass a test. It reads the nodes' maps, since status is too slow to see a short step.
func (o operator) awaitMembers(test func(cluster.Members) bool) {
	o.t.Helper()
	ctx := bounded(o.t)
	eventually(o.t, "a group reaches the step", func() bool {
		m, err := o.Status(ctx)
		return err == nil && slices.ContainsFunc(m.Groups, func(g cluster.Group) bool { return test(g.Members) })
	})
}

func hasFourVoters(g server.GroupStatus) bool { return len(g.Voters) == 4 }

func TestEveryGroupServesThoughAZoneIsLostInTheMiddleOfAMove(t *testing.T) {
	t.Parallel()
	for _, zone := range []string{"a", "b"} {
		t.Run(zone, func(t *testing.T) {
			o, writes, hurry, finish := drainInZones(t)
			lost := slices.DeleteFunc(o.Nodes(), func(n *local.Node) bool { return n.Zone != zone })
			local.Kill(lost...)
			hurry()
			writes.advance()
			o.await("every swap has ended", func(g server.GroupStatus) bool { return g.Leader != "" && !hasFourVoters(g) })

			for _, n := range lost {
				must(t, n.Start())
			}
			finish()
			writes.advance()
		})
	}
}

func TestSwapsEndThoughPlacementIsPaused(t *testing.T) {
	o, _, hurry, finish := drainInZones(t)
	o.run("pause")
	hurry()
	o.await("every swap has ended", func(g server.GroupStatus) bool { return !hasFourVoters(g) })
	o.run("pause", "--undo")
	finish()
}

func TestAChangeKeepsItsOutcomeBeyondTheRetentionPeriod(t *testing.T) {
	heavy(t)
	t.Parallel()
	o := operate(t, local.Config{Groups: 1, Retention: 2 * time.Second})
	spare := o.add()
	o.run("pause")
	o.awaitSettled()
	conn := dial(t, spare.Addr)
	submit := func(req server.ChangeRequest) server.Change {
		arg, _ := json.Marshal(req)
		return jsonLines[server.Change](t, fmt.Append(nil, conn.do("VERDICT", "change", string(arg))))[0]
	}

	unsent := server.ChangeRequest{Op: "add-learner", Node: spare.Name, ID: newID()}
	sent := server.ChangeRequest{Op: "add-learner", Node: spare.Name, ID: newID()}
	first := submit(sent)
	eventually(t, "the table has forgotten both IDs", func() bool {
		return strings.Contains(fmt.Sprint(conn.do("REQ", sent.ID.String(), "SET", "k", "v")), "EXPIRED")
	})
	if again := submit(sent); first.Outcome != "committed" || !reflect.DeepEqual(again, first) {
		t.Errorf("the change was %+v, and is now %+v", first, again)
	}
	if got := submit(unsent); got.Outcome != "not-applied" || got.Reason != "expired" {
		t.Errorf("the same change under an ID that was in no log is %+v", got)
	}
}
