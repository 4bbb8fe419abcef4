package server

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/core/kv"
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
