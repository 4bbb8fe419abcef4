package server

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// vouchUntilReady plays an operator who runs 'recover --yes' until nodes are ready.
func (r *rig) vouchUntilReady(nodes ...int) {
	for _, i := range nodes {
		r.until(func() bool {
			r.admin(i, "recover", RecoverRequest{Yes: true})
			code, _ := r.readyz(i)
			return code == http.StatusOK
		})
	}
}

// empty restarts node i on an empty folder, with the given --join.
func (r *rig) empty(i int, through ...int) {
	r.stops[i]()
	r.cfgs[i].Data, r.cfgs[i].Join = r.t.TempDir(), nil
	for _, j := range through {
		r.cfgs[i].Join = append(r.cfgs[i].Join, r.cfgs[j].Peer)
	}
	r.start(i)
}

// applicationOf returns what node i would send to the member, if its folder were empty.
func (r *rig) applicationOf(i, member int) application {
	d := ask[description](r, i, "describe", nil)
	return application{Node: d.Node, Levels: d.Levels, Folder: d.Folder, Cluster: ask[description](r, member, "describe", nil).Cluster}
}

// admitted applies at the member until that gives a map, and returns the applicant's listing.
func (r *rig) admitted(member int, app application) cluster.Node {
	var a admission
	r.until(func() bool { a = ask[admission](r, member, "join", app); return a.Map != nil })
	n, _ := a.Map.Named(app.Node.Name)
	return n
}

// Only a folder from before level 8 has such a replacement.
func TestAMapThatLacksAReplacementDoesNotUndoIt(t *testing.T) {
	m := &cluster.Map{Nodes: []cluster.Node{{ID: 1, Name: "n1", Peer: "old"}}}
	replacement := cluster.Node{ID: 1, Name: "n1", Peer: "new", Incarnation: 5}
	var r record
	r.setMap(m, []cluster.Node{replacement})
	r.setMap(m.Clone(), r.current.Nodes)
	if r.current.Nodes[0] != replacement || r.Map.Nodes[0].Peer != "old" {
		t.Errorf("the node uses %+v, and passes on %+v", r.current.Nodes, r.Map.Nodes)
	}
}

// Empty folders are admitted, and never hear of it. Their successor is admitted by another
// node, after a power cut from which three of five return. Then their applications come again.
func TestAnAbandonedReplacementDoesNotDisplaceALaterOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, 5)
	r.must(r.init(0))
	var abandoned uint64
	var late []application
	for i := range 3 {
		r.empty(4)
		late = append(late, r.applicationOf(4, 0))
		abandoned = max(abandoned, r.admitted(0, late[i]).Incarnation)
	}

	each(r.stops, func(stop func()) (none, error) { stop(); return none{}, nil })
	r.restart(1, 2, 3)
	r.vouchUntilReady(1, 2, 3)
	r.empty(4, 3)
	r.awaitReady(4)
	for _, app := range late {
		if a := ask[admission](r, 3, "join", app); a.Map != nil {
			t.Errorf("a late application has got %+v", a.Map.Nodes)
		}
	}
	if later := ask[description](r, 4, "describe", nil).Node.Incarnation; abandoned == 0 || later <= abandoned {
		t.Errorf("number %d came after %d", later, abandoned)
	}
}

func TestAMinorityAdmitsNoEmptyFolder(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.must(r.init(0))
	r.add() // a spare
	r.stops[1]()
	r.stops[2]()
	r.empty(3)
	if a := ask[admission](r, 0, "join", r.applicationOf(3, 0)); a.Map != nil || !strings.Contains(a.Wait, "the placement group") {
		t.Errorf("got %+v", a)
	}
}

func TestApplyingAtEveryMemberReplacesAFolderAtMostOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	req := r.initRequest()
	req.Nodes = req.Nodes[:3]
	r.must(r.admin(0, "init", req))
	for _, replaces := range []bool{false, true} {
		r.empty(3)
		app := r.applicationOf(3, 0)
		listings, _ := each([]int{0, 1, 2, 0, 1, 2}, func(i int) (cluster.Node, error) { return r.admitted(i, app), nil })
		listings = slices.Compact(append(listings, r.admitted(0, app)))
		if len(listings) != 1 || (listings[0].Incarnation != 0) != replaces {
			t.Errorf("it has been listed as %+v", listings)
		}
	}
}

func TestAMapThatLacksTheApplicantIsNoAdmission(t *testing.T) {
	applicant := cluster.Node{Name: "n1", Folder: "new"}
	for listed, admits := range map[cluster.Node]bool{{Name: "n2", Folder: "other"}: false, {Name: "n1", Folder: "old"}: false, applicant: true} {
		if a := admissionBy(&cluster.Map{Nodes: []cluster.Node{listed}}, applicant); (a.Map != nil) != admits || (a.Wait == "") != admits {
			t.Errorf("with %+v listed, got %+v", listed, a)
		}
	}
}

func TestStatusShowsAMemberThatWouldNotJoinAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	r.must(r.init(0))
	r.cfgs[1].Cluster, r.cfgs[2].Cluster, r.cfgs[3].Cluster = ask[description](r, 0, "describe", nil).Cluster, "", "another"
	for i := 1; i < 4; i++ {
		r.restart(i)
		r.awaitReady(i)
	}
	status, err := operate[Status](r, 0, "status", nil)
	r.must(err)
	for i, n := range status.Nodes {
		if n.Unnamed != (i >= 2) {
			t.Errorf("with --cluster %q: %+v", r.cfgs[i].Cluster, n)
		}
	}
}

func TestAChosenNameIsNeverARandomOne(t *testing.T) {
	const random = "raj3syl6h22b"
	for _, c := range []struct{ given, first, second, want string }{
		{"sale", "a", "b", "sale"},
		{"", "sale", "sale", "sale"},
		{"", "sale", "", ""},
		{"", random, random, ""},
		{random, "", "", "refused"},
		{"a b", "", "", "refused"},
	} {
		got, err := chosenName([]description{{Wanted: c.first}, {Wanted: c.second}}, InitRequest{Cluster: c.given})
		if err != nil {
			got = "refused"
		}
		if got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func (r *rig) awaitMember(i int) {
	r.until(func() bool { _, err := r.peer.Call(r.ctx, r.cfgs[i].Peer, "map", nil); return err == nil })
}

// After a power cut, hundreds of nodes may wait on empty folders, and each asks every second.
func TestEmptyNodesThatWaitShareTheirSurveys(t *testing.T) {
	const applications = 100
	r := newRig(t, 3)
	r.must(r.init(0))
	r.empty(2)
	app, err := Encode(r.applicationOf(2, 0))
	r.must(err)
	r.stops[1]()
	r.stops[2]()
	var asked atomic.Int64
	slow, err := transport.Listen(transport.Config{Listen: r.cfgs[1].Peer, Serve: func(ctx context.Context, verb string, _ []byte) ([]byte, error) {
		if verb == "report" {
			asked.Add(1)
			sleep.For(ctx, askTimeout/2)
		}
		return nil, errNoCluster
	}})
	r.must(err)
	defer slow.Close()

	each(make([]none, applications), func(none) ([]byte, error) { return r.peer.Call(r.ctx, r.cfgs[0].Peer, "join", app) })
	if n := asked.Load(); n == 0 || n > applications/2 {
		t.Errorf("%d applications took %d surveys", applications, n)
	}
}
