package server

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

// sendBackup takes a restore of one group to the point where the nodes would write it.
func (r *rig) sendBackup() (c FoundingPlan) {
	req := r.initRequest()
	req.Groups, req.Clock = 1, time.Now().UnixMilli()
	text, err := Encode(req)
	r.must(err)
	text, err = client.Admin(r.ctx, r.cfgs[0].Addr, client.Options{}, "restore-plan", text)
	r.must(err)
	r.must(Decode(text, &c))

	state := kv.New(0, kv.Heap, 1)
	defer state.Close()
	source := state.Snapshot()
	defer source.Close()
	p := Piece{Cluster: c.Map.Cluster, Term: 1, Index: 9}
	for !p.Last {
		var chunk []byte
		chunk, p.Last = source.Next(make([]byte, 0, 4096))
		p.Chunks = append(p.Chunks, chunk)
	}
	for i := range r.cfgs {
		r.must(r.admin(i, "restore-load", p))
		ask[none](r, i, "loaded", c.Map)
	}
	return c
}

// The old cluster was restored and at once recovered, by a clock that was as far ahead as is allowed.
func TestARestoreJustAfterARecoveryStartsAboveIt(t *testing.T) {
	r := newRig(t, 1)
	state := kv.New(0, kv.Heap, 1)
	defer state.Close()
	ahead := time.Now().Add(kv.MaxClockError).UnixMilli()
	recovered := replica.Reopen(state, replica.Reopen(state, message.EntryID{}, ahead, 0), ahead, 0)
	restored := replica.Reopen(state, message.EntryID{}, r.sendBackup().Restored, 0)
	if restored.Term <= recovered.Term || restored.Index <= recovered.Index {
		t.Errorf("the recovery gives %+v, and the restore %+v", recovered, restored)
	}
}

func (r *rig) restart(nodes ...int) {
	for _, i := range nodes {
		r.stops[i]()
		r.start(i)
	}
}

// The power fails just before the first node records the founding plan.
func TestInitRefusesNodesThatHaveLostTheirBackupToARestart(t *testing.T) {
	r := newRig(t, 3)
	r.sendBackup()
	r.restart(0, 1, 2)
	if err := r.init(0); err == nil || !strings.Contains(err.Error(), "run restore again") {
		t.Fatalf("init says %v", err)
	}
	r.must(r.admin(0, "restore-found", r.sendBackup()))
}

// One node has written the backup when the power fails. The others have lost it, so the group can never serve.
func TestInitDoesNotCallARestoreFinishedThatTooFewNodesHaveWritten(t *testing.T) {
	r := newRig(t, 3)
	ask[none](r, 0, "found", r.sendBackup())
	r.restart(1, 2)
	if err := r.init(0); err == nil || !strings.Contains(err.Error(), "run restore again") || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("init says %v", err)
	}
}

func TestInitFinishesARestoreThatOneNodeHasLost(t *testing.T) {
	r := newRig(t, 3)
	ask[none](r, 0, "found", r.sendBackup())
	r.restart(2)
	r.must(r.init(0))
}

// The nodes that have lost the backup get the founding plan through --join, before the operator runs init.
func TestInitChecksARestoreWhoseNodesAreAllMembers(t *testing.T) {
	r := newRig(t, 3)
	c := r.sendBackup()
	ask[none](r, 0, "found", c)
	r.restart(1, 2)
	ask[none](r, 1, "found", c)
	ask[none](r, 2, "found", c)
	if err := r.init(0); err == nil || !strings.Contains(err.Error(), "run restore again") || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("init says %v", err)
	}
}

func TestTheInitThatARestoreAsksForSucceedsOnce(t *testing.T) {
	r := newRig(t, 3)
	c := r.sendBackup()
	order := []int{0, 1, 2} // in which the founding plan is handed out
	slices.SortFunc(order, func(i, j int) int { return strings.Compare(c.Folders[r.cfgs[i].Name], c.Folders[r.cfgs[j].Name]) })
	first, last := order[0], order[2]

	// In place of the last node, a stranger passes the check that all is loaded, and then refuses the founding plan.
	r.stops[last]()
	stranger, err := transport.Listen(transport.Config{Listen: r.cfgs[last].Peer, Serve: func(_ context.Context, verb string, _ []byte) ([]byte, error) {
		if verb == "loaded" {
			return []byte("{}"), nil
		}
		return nil, errors.New("killed")
	}})
	r.must(err)
	err = r.admin(first, "restore-found", c)
	stranger.Close()
	if err == nil || !strings.Contains(err.Error(), "run init again") {
		t.Fatalf("restore says %v", err)
	}
	if !strings.Contains(err.Error(), "--addr "+r.cfgs[first].Addr) {
		t.Errorf("the advice does not name the node to ask: %v", err)
	}
	r.start(last)
	ask[none](r, last, "found", c)

	if err := r.init(last); err == nil || !strings.Contains(err.Error(), "EXPIRED until") {
		t.Errorf("an init at another node says %v", err)
	}
	arg, _ := json.Marshal(r.initRequest())
	reply, err := client.Admin(r.ctx, r.cfgs[first].Addr, client.Options{}, "init", arg)
	r.must(err)
	if !strings.Contains(string(reply), "ids_expired_until") {
		t.Errorf("init does not say until when IDs are expired: %s", reply)
	}
	if err := r.init(first); err == nil || !strings.Contains(err.Error(), "founding is finished") {
		t.Fatalf("a further init says %v", err)
	}
}

// The group has moved off the founders, so none of them reports it. Then one starts empty, and advises init.
func TestInitDoesNotAdviseEmptyingARestoredClusterThatIsInUse(t *testing.T) {
	mark.Large(t)
	r := newRig(t, 4)
	all := r.cfgs
	r.cfgs = all[:2]
	req := r.initRequest()
	c := r.sendBackup()
	r.must(r.admin(0, "restore-found", c))
	r.cfgs = all
	for i := 2; i < 4; i++ {
		r.cfgs[i].Join, r.cfgs[i].Cluster = []string{all[0].Peer}, c.Map.Cluster
		r.restart(i)
		r.until(func() bool { return r.tell(i, "report", nil) == nil })
	}
	for i := range 2 {
		r.until(func() bool {
			return r.admin(0, "move", Order{Groups: []cluster.GroupID{0}, From: all[i].Name, To: all[i+2].Name}) == nil
		})
		r.until(func() bool { return ask[report](r, i, "report", nil).Replicas[0].Group != 0 })
	}
	r.until(func() bool {
		members := ask[*cluster.Map](r, 0, "map", nil).Group(0).Members.List
		return !slices.ContainsFunc(members, func(x cluster.Member) bool { return x.Node <= 2 })
	})
	r.stops[1]()
	r.must(os.RemoveAll(all[1].Data))
	r.start(1)
	if err := r.admin(0, "init", req); err != nil && strings.Contains(err.Error(), "empty its folder") {
		t.Errorf("init says %v", err)
	}
}
