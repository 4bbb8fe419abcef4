package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/node"
	"github.com/tallyhoe/verdict/internal/storage/store"
)

// exportIdle is how long an export waits to be asked for more. While it is open,
// its group keeps the old values of the keys that change.
const exportIdle = 30 * time.Second

// A BackupRequest is the argument of the verb backup.
type BackupRequest struct {
	Cluster string          `json:"cluster"`
	Group   cluster.GroupID `json:"group"`
	Copy    string          `json:"copy"`  // any name that is new when Piece is 0
	Piece   int             `json:"piece"` // 0, 1, 2...

	Node string `json:"node,omitempty"` // whose copy is wanted, if not that of the node that is asked

	At message.EntryID `json:"at,omitzero"` // the group's entry in a cut; without one, the copy is of the present

	Base bool `json:"base,omitempty"` // the copy is for an archive

	// A salvage gives one of these.
	Sealed bool                `json:"sealed,omitempty"`
	Lost   placement.LostGroup `json:"lost,omitzero"`
}

// A Piece is the next chunks of a group's state at one position.
type Piece struct {
	Cluster string
	Group   cluster.GroupID
	Term    uint64
	Index   uint64
	Chunks  [][]byte
	Last    bool
	Members cluster.Members // only for the base of an archive

	// Split says that the last of Chunks continues in the first of the next piece. A
	// restore needs that, since one chunk can be larger than the command that carries it.
	Split bool

	// To is the peer address of the node that a restore means the piece for, if not the one that it is sent to.
	To string
}

// pieceBytes is the size at which a piece is full. With its encoding, it is within the 2 MiB of a call to a peer.
const pieceBytes = 2<<20 - 128<<10

// Room returns how many more bytes p should take.
func (p *Piece) Room() int {
	room := pieceBytes
	for _, chunk := range p.Chunks {
		room -= len(chunk)
	}
	return max(room, 0)
}

// An exporter holds one open export. A new one ends the last, so it costs a node one more copy of one group at most.
type exporter struct {
	mu     sync.Mutex
	export *node.Export // nil if none is open
	next   BackupRequest
	ready  Piece // the answer to next, if it has chunks
	failed error // in making that
	idle   *time.Timer
}

// A backupSource gives out copies of groups, in pieces.
type backupSource struct {
	*identity
	calls    *caller
	node     *node.Node
	store    *store.Store
	frozen   *frozenGroups
	exporter exporter
	bases    baseExporters
	cutWatch cutWatch
}

func (b *backupSource) backup(ctx context.Context, req BackupRequest) (p Piece, err error) {
	x := &b.exporter
	if req.Base {
		x = b.bases.of(req)
		defer func() {
			if err != nil || p.Last {
				b.bases.free(req)
			}
		}()
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if m := b.cached(); req.Cluster != m.Cluster || int(req.Group) >= len(m.Groups) {
		return p, fmt.Errorf("this node knows of no group %d in cluster %q", req.Group, req.Cluster)
	} else if req.Piece == 0 {
		if err := x.open(ctx, b.export, req); err != nil {
			return p, err
		}
	} else if x.export == nil || req != x.next {
		return p, errors.New("this copy was left waiting for too long, or another backup has begun; run one at a time")
	}

	x.idle.Reset(exportIdle)
	x.next.Piece++
	x.prepare()
	p, err = x.ready, x.failed
	x.ready = Piece{}
	if err != nil || p.Last {
		x.close()
		return p, err
	}
	go func() { // each chunk waits for a turn of its group, which need not add to the piece's time on its way
		x.mu.Lock()
		defer x.mu.Unlock()
		x.prepare()
	}()
	return p, nil
}

// prepare makes the next piece, unless it is ready or no export is open.
func (x *exporter) prepare() {
	if x.export == nil || x.ready.Chunks != nil {
		return
	}
	p := Piece{Cluster: x.next.Cluster, Group: x.next.Group, Term: x.export.At.Term, Index: x.export.At.Index}
	if x.next.Base {
		p.Members = x.export.Members
	}
	for x.failed == nil && !p.Last && p.Room() > 0 {
		var chunk []byte
		chunk, p.Last, x.failed = x.export.Next()
		p.Chunks = append(p.Chunks, chunk)
	}
	x.ready = p
}

func (b *backupSource) export(ctx context.Context, req BackupRequest) (*node.Export, error) {
	switch lost := req.Lost.Index != 0; {
	case req.At.Index != 0:
		return b.node.ExportCut(ctx, req.Group, req.At)
	case !lost && !req.Sealed:
		return b.node.Export(ctx, req.Group)
	case !lost && b.frozen.salvageBegun():
		return b.node.ExportSealed(ctx, req.Group)
	case lost && slices.Contains(b.frozen.list(), req.Group):
		return b.exportLost(req.Group, req.Lost)
	}
	return nil, errors.New("no salvage has frozen this node")
}

// exportLost opens the copy that a salvage has chosen, and none that has less.
func (b *backupSource) exportLost(g cluster.GroupID, lost placement.LostGroup) (*node.Export, error) {
	if x := b.node.ExportApplied(g); x != nil && x.At.Index == lost.Index {
		return x, nil
	} else if x != nil {
		x.Close()
	}
	retired := b.store.Retired()
	i := slices.IndexFunc(retired, func(r store.Retired) bool { return r.Group == g && r.Index == lost.Index })
	if i < 0 {
		return nil, fmt.Errorf("it no longer has the group at index %d", lost.Index)
	}
	meta := retired[i]
	state, err := b.store.LoadRetired(meta.Name)
	if err != nil {
		return nil, err
	}
	return b.node.ExportState(state, message.EntryID{Term: meta.Term, Index: meta.Index}), nil
}

func (x *exporter) open(ctx context.Context, begin func(context.Context, BackupRequest) (*node.Export, error), req BackupRequest) error {
	x.close()
	ctx, cancel := context.WithTimeout(ctx, 5*askTimeout)
	defer cancel()
	export, err := begin(ctx, req)
	if err != nil {
		return err
	}
	x.export, x.next = export, req
	x.idle = time.AfterFunc(exportIdle, func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		if x.export == export {
			x.close()
		}
	})
	return nil
}

func (x *exporter) close() {
	if x.export != nil {
		x.idle.Stop()
		x.export.Close()
		x.export, x.ready, x.failed = nil, Piece{}, nil
	}
}
