package e2e

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// Each asker has been idle since an earlier term. The leader dies just after it has acknowledged the write.
func TestFateWithoutATermSeesEveryAcknowledgedWrite(t *testing.T) {
	heavy(t)
	const rounds = 20
	c := startCluster(t, local.Config{Nodes: 5, Groups: 1})
	writer := dialClient(t, c, client.Options{})
	var askers []*client.Client
	for range rounds {
		askers = append(askers, dialClient(t, c, client.Options{}))
	}
	for _, asker := range askers {
		leader, _ := roles(t, c, "seat")
		o := writer.Set(bounded(t), "seat", "ann", 0)
		leader.Kill()
		if fate := asker.Fate(bounded(t), "seat", o.ID, 0); fate.Status != o.Status {
			t.Errorf("the write was %v, and then its fate is %v", o, fate)
		}
		must(t, leader.Start())
		must(t, c.WaitReady(bounded(t)))
	}
}

// One group waits for a node, and a gateway resumes more writes for it than a connection may hold.
func TestTheClientKeepsResumedWritesForAWaitingGroupToItself(t *testing.T) {
	heavy(t)
	const writes = 5000
	o := operate(t, local.Config{Nodes: 6, Groups: 16, Replicas: 3})
	var attempts, cancelled atomic.Int64
	c := dialClient(t, o.Cluster, client.Options{Observe: func(e client.Event) {
		if e.Kind == client.Attempted {
			attempts.Add(1)
		}
	}})
	waiting, serving := stopOneGroup(o)

	var ended sync.WaitGroup
	cmd := new(client.Command).Set([]byte(waiting), make([]byte, 16<<10), 0)
	for i := range writes {
		if i == 1 {
			time.Sleep(2 * time.Second) // ten timeouts, in which the first write makes the client look for a leader
		}
		ended.Add(1)
		c.Start(cmd, func(o client.Outcome) {
			defer ended.Done()
			if o.Status == client.NotApplied && o.Reason == client.Cancelled {
				cancelled.Add(1)
			} else if !o.Won() {
				t.Errorf("a resumed write is %v", o)
			}
		}, client.WithID(client.NewID()))
	}
	if got := c.Set(bounded(t), serving, "v", 0); !got.Won() {
		t.Errorf("a write for a sound group is %v", got)
	}
	if attempts.Load() > writes/2 {
		t.Errorf("%d attempts were made while the group had no leader", attempts.Load())
	}
	for _, n := range o.Nodes() {
		if !slices.Contains(o.Running(), n) {
			must(t, n.Start())
		}
	}
	ended.Wait()

	// A busy machine cannot commit all of these within two timeouts of the election.
	if cancelled.Load() > writes/2 {
		t.Errorf("%d writes were cancelled, which is more than can have waited at the nodes", cancelled.Load())
	}
	for range cancelled.Load() {
		if got := c.Do(bounded(t), cmd); !got.Won() {
			t.Fatalf("under a new ID, a cancelled write is %v", got)
		}
	}
}

// The asker has only the ID. It reaches the group through a node that does not lead it, after every node has restarted.
func TestCancelAndFateTellTheLastTicketFromALoss(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3, Groups: 1})
	writer := dialClient(t, c, client.Options{})
	writer.Set(bounded(t), "left", "1", 0)
	sale := writer.Incr(bounded(t), "left", -1)
	loss := writer.Release(bounded(t), "left", "nobody")
	local.Kill(c.Nodes()...)
	for _, n := range c.Nodes() {
		must(t, n.Start())
	}
	must(t, c.WaitReady(bounded(t)))

	leader, _ := roles(t, c, "left")
	asker := dialClient(t, c, client.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == leader.Addr {
			return nil, errors.New("the leader is hidden from this client")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	for id, won := range map[client.ID]bool{sale.ID: true, loss.ID: false} {
		for _, o := range []client.Outcome{asker.Cancel(bounded(t), "left", id), asker.Fate(bounded(t), "left", id, 0)} {
			if o.Status != client.Committed || o.Result != sale.Result || o.Won() != won {
				t.Errorf("it is %v with %+v, and Won is %v, not %v", o, o.Result, o.Won(), won)
			}
		}
	}
}
