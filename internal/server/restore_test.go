package server

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/replica"
)

// sendBackup takes a restore of one group to the point where the nodes would write it.
func (r *rig) sendBackup() (c Charter) {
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

// The power fails just before the first node records the charter.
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
	if err := r.init(0); err == nil || !strings.Contains(err.Error(), "run restore again") {
		t.Fatalf("init says %v", err)
	}
}

func TestInitFinishesARestoreThatOneNodeHasLost(t *testing.T) {
	r := newRig(t, 3)
	ask[none](r, 0, "found", r.sendBackup())
	r.restart(2)
	r.must(r.init(0))
}
