package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

func (r *rig) awaitReady(nodes ...int) {
	for _, i := range nodes {
		r.until(func() bool { code, _ := r.readyz(i); return code == http.StatusOK })
	}
}

// add starts a new node, which joins through n0.
func (r *rig) add() {
	addrs, claim, err := local.ClaimPorts()
	r.must(err)
	r.t.Cleanup(func() { claim.Close() })
	i, cfg := len(r.cfgs), r.cfgs[0]
	cfg.Name, cfg.Data, cfg.Join = fmt.Sprint("n", i), r.t.TempDir(), []string{cfg.Peer}
	cfg.Addr, cfg.Peer, cfg.Admin = addrs[0], addrs[1], addrs[2]
	r.cfgs, r.stops = append(r.cfgs, cfg), append(r.stops, nil)
	r.start(i)
	r.awaitMember(i)
}

func operate[Reply any](r *rig, i int, verb string, arg any) (reply Reply, err error) {
	text, err := Encode(arg)
	r.must(err)
	text, err = client.Admin(r.ctx, r.cfgs[i].Addr, client.Options{}, verb, text)
	// A request that a stall has held up for a second seems to come from a slow clock, and changes nothing. It is dated anew, once.
	if req, dated := arg.(RecoverRequest); dated && strings.Contains(string(text), "the machine that runs this command is") {
		r.t.Logf("recover is sent again, after %s", text)
		req.Clock = time.Now().UnixMilli()
		text, err = Encode(req)
		r.must(err)
		text, err = client.Admin(r.ctx, r.cfgs[i].Addr, client.Options{}, verb, text)
	}
	if err == nil {
		err = Decode(text, &reply)
	}
	return reply, err
}

// awaitVoters waits until both data groups and the placement group have a leader, and the given voters.
func (r *rig) awaitVoters(data, placement string) {
	r.until(func() bool {
		s, err := operate[Status](r, 0, "status", nil)
		at := func(g GroupStatus, want string) bool {
			return g.Leader != "" && strings.Join(g.Voters, " ") == want && len(g.Learners) == 0
		}
		return err == nil && at(s.Groups[0], data) && at(s.Groups[1], data) && at(s.Placement, placement)
	})
}

// While n2 is down, the data groups move to three new nodes. Then the other two that it knows are lost.
func TestARecoveryAtANodeWithAnOldMapSparesTheGroupsThatServe(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.must(r.init(0))
	r.awaitReady(0, 1, 2)
	r.stops[2]()
	for range 3 {
		r.add()
	}
	for _, move := range [][2]string{{"n2", "n3"}, {"n0", "n4"}, {"n1", "n5"}} {
		r.until(func() bool {
			return r.admin(0, "move", Order{Groups: []cluster.GroupID{0, 1}, From: move[0], To: move[1]}) == nil
		})
	}
	r.awaitVoters("n3 n4 n5", "n0 n1 n2")
	r.stops[0]()
	r.stops[1]()
	r.start(2)

	recoveries, err := operate[[]Recovery](r, 2, "recover", acceptingLoss("n0", "n1"))
	r.must(err)
	if len(recoveries) != 1 || recoveries[0].Group != cluster.PlacementGroup {
		t.Errorf("only the placement group is down, but it has recovered %+v", recoveries)
	}
}

// While n2 is down, n3 joins, and takes the place of n0. Then n1 is lost too, and n2 knows no node that runs.
func TestAVoterThatMissedASwapOfNodesGetsTheMap(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.must(r.init(0))
	r.awaitReady(0, 1, 2)
	r.stops[2]()
	r.add()
	r.until(func() bool { return r.admin(0, "drain", Order{Node: "n0"}) == nil })
	r.awaitVoters("n1 n2 n3", "n1 n2 n3")
	r.stops[0]()
	r.stops[1]()
	time.Sleep(12 * cluster.DefaultSettings().ElectionTimeout) // the log of outages also brings the map, at first and then twice a minute
	r.start(2)
	r.awaitMember(2)

	began := time.Now()
	r.until(func() bool { return len(ask[*cluster.Map](r, 2, "map", nil).Nodes) == 4 })
	if took := time.Since(began); took > outageLogInterval/2 {
		t.Errorf("it has got the map after %v", took)
	}
}

// An applicant says that its map is newer, but it belongs to another cluster.
func TestAStrangersMapIsNotFetched(t *testing.T) {
	t.Parallel()
	ours, theirs := newRig(t, 1), newRig(t, 1)
	for _, r := range []*rig{ours, theirs} {
		req := r.initRequest()
		req.Replicas = 1
		r.must(r.admin(0, "init", req))
	}
	m := ask[*cluster.Map](theirs, 0, "map", nil)
	m.Version += 1000
	ask[none](theirs, 0, "adopt", m)
	stranger := m.Nodes[0]
	stranger.ID, stranger.Name = 2, "other"
	ask[admission](ours, 0, "join", application{Node: stranger, Version: m.Version})
	ask[none](ours, 0, "adopt", m)
	if got := ask[*cluster.Map](ours, 0, "map", nil); got.Cluster == m.Cluster || slices.Equal(got.Nodes, m.Nodes) {
		t.Errorf("it has taken %+v", got)
	}
}

// The controller is in touch with n1, so only the silence of n2 makes n1 ask for news.
func TestANodeKeepsCallingANeighbourThatHasNeverAnsweredIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.must(r.init(0))
	r.awaitReady(0, 1, 2)
	r.stops[2]()
	var calls atomic.Int32
	n2, err := transport.Listen(transport.Config{Listen: r.cfgs[2].Peer, Serve: func(_ context.Context, verb string, _ []byte) ([]byte, error) {
		if verb == "join" {
			calls.Add(1)
		}
		return nil, errStarting
	}})
	r.must(err)
	defer n2.Close()
	r.stops[1]()
	r.start(1)
	r.until(func() bool {
		for i := range 2 {
			r.tell(i, "report", reportRequest{Controller: true})
		}
		return calls.Load() >= 10
	})
}

// n0 learns that n3 has been removed only while it judges whether an empty folder may take n3's place.
func TestAnEmptyNodeIsNotAdmittedInThePlaceOfOneThatHasBeenRemoved(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.must(r.init(0))
	r.awaitReady(0, 1, 2)
	r.add()
	r.stops[3]()
	m := ask[*cluster.Map](r, 0, "map", nil)
	removed, _ := m.Named("n3")
	m.Nodes = slices.DeleteFunc(m.Nodes, func(n cluster.Node) bool { return n.ID == removed.ID })
	m.Version += 1000
	ask[none](r, 1, "adopt", m)

	empty := removed
	empty.ID = 0
	a := ask[admission](r, 0, "join", application{Node: empty, Folder: "empty", Cluster: m.Cluster, Levels: cluster.OwnLevels()})
	if a.Map == nil {
		return // it would ask again
	}
	if n, _ := a.Map.Named("n3"); n.ID == removed.ID {
		t.Errorf("it is admitted as a replacement of node %d, and will stop as removed", removed.ID)
	}
}
