package server

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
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

	recoveries, _ := operate[[]Recovery](r, 0, "recover", RecoverRequest{Yes: true, AcceptDataLoss: true, Clock: time.Now().UnixMilli()})
	for _, recovery := range recoveries {
		if recovery.Outcome != "failed" || !strings.Contains(recovery.Reason, "but they run") {
			t.Fatalf("every node serves, but it has done %+v", recovery)
		}
	}
	r.until(func() bool {
		s, err := operate[Status](r, 0, "status", nil)
		for _, o := range s.Outages {
			if strings.Contains(o.Advice, "accept-data-loss") {
				return false
			}
		}
		return err == nil && s.Nodes[1].Unreachable && s.Nodes[2].Unreachable
	})
}
