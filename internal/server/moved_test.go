package server

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The old address is silent, as a machine that is gone is, so it takes a second to have the new one listed.
func TestANodeAtANewAddressTakesNoWriteBeforeItsPeersCanAnswer(t *testing.T) {
	r := newRig(t, 3)
	r.must(r.init(0))
	r.until(func() bool { code, _ := r.readyz(0); return code == 200 })
	r.stops[0]()
	silent, err := net.Listen("tcp", r.cfgs[0].Peer)
	r.must(err)
	defer silent.Close()
	addrs, claim, err := local.ClaimPorts()
	r.must(err)
	t.Cleanup(func() { claim.Close() })
	r.cfgs[0].Peer = addrs[1]

	began := time.Now()
	r.start(0)
	conn, err := net.Dial("tcp", r.cfgs[0].Addr)
	r.must(err)
	defer conn.Close()
	replies, reply := bufio.NewReader(conn), ""
	r.until(func() bool {
		_, err := conn.Write([]byte("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1\r\nv\r\n"))
		r.must(err)
		reply, err = replies.ReadString('\n')
		r.must(err)
		return !strings.HasPrefix(reply, "-NOTREADY")
	})
	waited := time.Since(began)
	if listed, _ := ask[*cluster.Map](r, 0, "map", nil).Named("n0"); listed.Peer != r.cfgs[0].Peer && waited < listingWait {
		t.Errorf("after %v, and still listed at its old address, the node says %q", waited, reply)
	}
}

func TestANodeDoesNotAskItselfForNews(t *testing.T) {
	s := &newsSeeker{identity: &identity{cfg: Config{Peer: "new", Join: []string{"new", "b"}}, self: 1}, calls: new(caller)}
	s.record.Store(&record{})
	m := &cluster.Map{Nodes: []cluster.Node{{ID: 1, Peer: "old"}, {ID: 2, Peer: "b"}, {ID: 3, Peer: "c"}}}
	if got := slices.Sorted(slices.Values(s.somePeers(m, announceTo))); !slices.Equal(got, []string{"b", "c"}) {
		t.Errorf("it asks %v", got)
	}
}

// moveNode gives a node a new peer address for its next start.
func (r *rig) moveNode(i int) {
	addrs, claim, err := local.ClaimPorts()
	r.must(err)
	r.t.Cleanup(func() { claim.Close() })
	r.cfgs[i].Peer = addrs[1]
}

// The placement group cannot list the new addresses until its members reach each other there.
func TestNodesThatChangeTheirAddressesInOneOutageFindEachOther(t *testing.T) {
	for _, moved := range []int{2, 3} {
		t.Run(fmt.Sprint(moved, " of 3"), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3)
			r.must(r.init(0))
			r.awaitReady(0, 1, 2)
			for i, stop := range r.stops {
				stop()
				if i < moved {
					r.moveNode(i)
				}
			}
			for i := range r.cfgs {
				r.cfgs[i].Join = r.initRequest().Nodes
				r.start(i)
			}

			recoveries, _ := operate[[]Recovery](r, 2, "recover", acceptingLoss("n0", "n1"))
			if slices.ContainsFunc(recoveries, func(r Recovery) bool { return !r.Lossless }) {
				t.Fatalf("every node runs with its disk, but it has accepted loss: %+v", recoveries)
			}
			r.awaitReady(0, 1, 2)
			r.until(func() bool {
				m := ask[*cluster.Map](r, 2, "map", nil)
				return !slices.ContainsFunc(r.cfgs, func(c Config) bool { n, _ := m.Named(c.Name); return n.Peer != c.Peer })
			})
		})
	}
}

// The placement group is down throughout, so the map never changes.
func TestANodeIsReachedAtANewAddressAndAtItsOldOneAgain(t *testing.T) {
	t.Parallel()
	r := survivors(t)
	listed := r.cfgs[1].Peer
	r.moveNode(1)
	for _, peer := range []string{r.cfgs[1].Peer, listed} {
		r.stops[1]()
		r.cfgs[1].Peer = peer
		r.start(1)
		r.until(func() bool {
			pending, err := operate[Pending](r, 0, "pending", nil)
			return err == nil && !slices.Contains(pending.Silent, "n1")
		})
	}
}

// Every node has a new address, and --join has only that of a node which is in no group.
func TestNodesThatHaveMovedFindEachOtherThroughAThird(t *testing.T) {
	t.Parallel()
	r := newMovedRig(t)
	for i := range r.cfgs {
		r.cfgs[i].Join = []string{r.cfgs[3].Peer}
		r.start(i)
	}
	r.awaitReady(0, 1, 2)
}

// --join has one present address among many old ones. The nodes must meet before a recovery would give up on them.
func TestNodesThatHaveMovedMeetSoonThoughMostOfJoinIsOld(t *testing.T) {
	t.Parallel()
	r := newMovedRig(t)
	join := []string{r.cfgs[3].Peer}
	for i := range 60 {
		join = append(join, fmt.Sprintf("127.0.0.%d:1", i+1))
	}
	for i := 3; i >= 0; i-- {
		r.cfgs[i].Join = join
		r.start(i)
		r.awaitMember(i)
	}
	recoveries, _ := operate[[]Recovery](r, 0, "recover", acceptingLoss(r.silentAt(0)...))
	for _, x := range recoveries {
		if x.Outcome == "recovered" && !x.Lossless {
			t.Fatalf("every node runs, but it has done %+v", x)
		}
	}
	r.awaitReady(0, 1, 2)
}

// newMovedRig returns three founders and a spare, all stopped and with new addresses.
func newMovedRig(t *testing.T) *rig {
	r := newRig(t, 3)
	r.must(r.init(0))
	r.awaitReady(0, 1, 2)
	r.add()
	r.until(func() bool { return len(ask[*cluster.Map](r, 1, "map", nil).Nodes) == 4 })
	for i, stop := range r.stops {
		stop()
		r.moveNode(i)
	}
	return r
}
