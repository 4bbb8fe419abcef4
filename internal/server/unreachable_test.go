package server

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// behindDoor starts node i again, behind a proxy. Once that is closed, only the connections that are open go on.
func (r *rig) behindDoor(i int) net.Listener {
	addrs, claim, err := local.ClaimPorts()
	r.must(err)
	r.t.Cleanup(func() { claim.Close() })
	door, err := net.Listen("tcp", addrs[1])
	r.must(err)
	r.t.Cleanup(func() { door.Close() })
	peer := r.cfgs[i].Peer
	pass := func(to, from net.Conn) {
		io.Copy(to, from)
		to.Close()
	}
	go func() {
		for {
			outer, err := door.Accept()
			if err != nil {
				return
			}
			if inner, err := net.Dial("tcp", peer); err == nil {
				go pass(inner, outer)
				go pass(outer, inner)
			} else {
				outer.Close()
			}
		}
	}()
	r.stops[i]()
	r.cfgs[i].AdvertisePeer = addrs[1]
	r.start(i)
	return door
}

func TestNoLossIsAcceptedWhileNodesThatTakeNoCallsStillRun(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	doors := []net.Listener{r.behindDoor(1), r.behindDoor(2)}
	req := r.initRequest()
	req.Settings = cluster.Choices{"suspect-after": cluster.DefaultSettings().ElectionTimeout} // the machine may be busy
	r.must(r.admin(0, "init", req))
	r.awaitReady(0, 1, 2)
	r.until(func() bool {
		heard := 0
		for _, link := range ask[report](r, 0, "report", nil).Neighbours {
			heard += min(link.Trips, 1)
		}
		return heard == 2
	})
	r.awaitVoters("n0 n1 n2", "n0 n1 n2")
	for _, door := range doors {
		door.Close()
	}

	recoveries, _ := operate[[]Recovery](r, 0, "recover", acceptingLoss("n1", "n2"))
	for _, recovery := range recoveries {
		if recovery.Outcome != "failed" || !strings.Contains(recovery.Reason, "but they run") {
			t.Fatalf("every node serves, but it has done %+v", recovery)
		}
	}
	r.until(func() bool {
		s, err := operate[Status](r, 0, "status", nil)
		for _, o := range s.Outages {
			if advisesLoss(o) {
				return false
			}
		}
		return err == nil && s.Nodes[1].Unreachable && s.Nodes[2].Unreachable
	})
}

// A node that starts after the doors have closed gets no answer to its pings, but it hears theirs.
func TestNoLossIsAcceptedAtANodeThatOnlyHearsTheOthers(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	doors := []net.Listener{r.behindDoor(1), r.behindDoor(2)}
	r.must(r.admin(0, "init", r.initRequest()))
	r.awaitReady(0, 1, 2)
	r.awaitVoters("n0 n1 n2", "n0 n1 n2")
	for _, door := range doors {
		door.Close()
	}
	r.stops[0]()
	r.start(0)
	r.awaitMember(0)
	r.mustAcceptNoLoss(0)
}

// leftBehind stops n2, moves the data groups to three new nodes behind doors, and stops n0 and n1.
func leftBehind(t *testing.T) (r *rig, doors []net.Listener) {
	r = newRig(t, 3)
	r.must(r.init(0))
	r.awaitReady(0, 1, 2)
	r.stops[2]()
	for i := 3; i < 6; i++ {
		r.add()
		doors = append(doors, r.behindDoor(i))
		r.awaitMember(i)
	}
	for _, move := range [][2]string{{"n2", "n3"}, {"n0", "n4"}, {"n1", "n5"}} {
		r.until(func() bool {
			return r.admin(0, "move", Order{Groups: []cluster.GroupID{0, 1}, From: move[0], To: move[1]}) == nil
		})
	}
	r.awaitVoters("n3 n4 n5", "n0 n1 n2")
	r.stops[0]()
	r.stops[1]()
	return r, doors
}

// The new nodes can call n2, but it cannot call them.
func TestNoLossIsAcceptedAtANodeThatCannotFetchTheNewerMap(t *testing.T) {
	t.Parallel()
	r, doors := leftBehind(t)
	for _, door := range doors {
		door.Close()
	}
	r.start(2)
	r.awaitMember(2)
	r.mustAcceptNoLoss(2)
}

// n3 is in no group. It alone hears from n1, whose calls the test makes.
func TestNoLossIsAcceptedWhileMissingNodesCallAThird(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.must(r.init(0))
	r.awaitReady(0, 1, 2)
	r.must(r.admin(0, "pause", Order{}))
	r.add()
	r.until(func() bool { return len(ask[*cluster.Map](r, 0, "map", nil).Nodes) == 4 })
	r.awaitMember(3)
	r.stops[1]()
	r.stops[2]()
	m := ask[*cluster.Map](r, 0, "map", nil)
	n1, _ := m.Named("n1")
	ctx, cancel := context.WithCancel(r.ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	app, err := Encode(application{Node: n1, Version: m.Version})
	r.must(err)
	calls.Go(func() {
		for sleep.For(ctx, 50*time.Millisecond) {
			r.peer.Call(ctx, r.cfgs[3].Peer, "join", app)
		}
	})
	r.mustAcceptNoLoss(0)
}

func advisesLoss(o Outage) bool {
	return strings.Contains(o.Advice, "accept-data-loss") || strings.Contains(o.Advice, "--salvage")
}

// mustAcceptNoLoss fails if node i starts a data group again, or goes on advising that.
func (r *rig) mustAcceptNoLoss(i int) {
	recoveries, _ := operate[[]Recovery](r, i, "recover", acceptingLoss(r.silentAt(i)...))
	for _, recovery := range recoveries {
		if recovery.Outcome != "failed" && recovery.Group != cluster.PlacementGroup {
			r.t.Fatalf("the group may be serving, but it has done %+v", recovery)
		}
	}
	r.until(func() bool {
		s, err := operate[Status](r, i, "status", nil)
		return err == nil && !slices.ContainsFunc(s.Outages, advisesLoss)
	})
}

// While a controller is in touch, nobody asks for news. Its questions are all that n2 hears, since it is in no data group. The test asks them.
func TestNoLossIsAcceptedAtANodeThatOnlyAControllerCalls(t *testing.T) {
	t.Parallel()
	r, _ := leftBehind(t)
	m := ask[*cluster.Map](r, 3, "map", nil)
	for i := 3; i < 6; i++ {
		r.stops[i]()
	}
	r.start(2)
	r.awaitMember(2)
	ask[none](r, 2, "adopt", m)

	n3, _ := m.Named("n3")
	question, err := Encode(map[string]any{"controller": true, "from": map[string]any{"node": n3.ID, "name": n3.Name, "version": m.Version}})
	r.must(err)
	ctx, cancel := context.WithCancel(r.ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	calls.Go(func() {
		for sleep.For(ctx, 50*time.Millisecond) {
			r.peer.Call(ctx, r.cfgs[2].Peer, "report", question)
		}
	})
	r.mustAcceptNoLoss(2)
}

// n3 is in no group, so it is not pinged, and the controller has no reason to ask it for news.
func TestAControllersQuestionsShowThatItRuns(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.must(r.init(0))
	r.awaitReady(0, 1, 2)
	r.must(r.admin(0, "pause", Order{}))
	r.add()
	r.awaitMember(3)
	r.until(func() bool {
		x := ask[report](r, 3, "report", reportRequest{})
		var reports []placement.Report // an election makes no new map, so these must say who leads
		for i := range 3 {
			reports = append(reports, ask[report](r, i, "report", reportRequest{}).Report)
		}
		controller := placement.See(ask[*cluster.Map](r, 3, "map", nil), reports).Group(cluster.PlacementGroup).Leader
		return slices.ContainsFunc(x.Callers, func(c placement.Caller) bool { return c.Node == controller }) ||
			slices.ContainsFunc(x.Neighbours, func(link health.Report) bool { return link.Node == controller && link.Trips > 0 })
	})
}
