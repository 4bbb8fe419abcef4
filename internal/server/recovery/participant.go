package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/node"
	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// The peer verbs that a [Participant] answers, with its methods of the same names.
const (
	VerbRetire    = "retire"
	VerbBootstrap = "plant"
	VerbRead      = "read-retired"
)

// Maps is where a node keeps its copy of the cluster's map.
type Maps interface {
	// AwaitSaved returns once the data folder has a map in which g has reached generation.
	AwaitSaved(ctx context.Context, g cluster.GroupID, generation cluster.Generation) error
}

// A Participant is one node's part in recoveries.
type Participant struct {
	self  cluster.NodeID
	node  *node.Node
	store *store.Store
	maps  Maps
	peers Peers
	log   *slog.Logger

	start string   // names this process
	locks sync.Map // by group: held while its replica is retired or bootstrapped
}

// NewParticipant returns the participant of a node that has just started.
func NewParticipant(self cluster.NodeID, n *node.Node, st *store.Store, maps Maps, peers Peers, log *slog.Logger) *Participant {
	return &Participant{self: self, node: n, store: st, maps: maps, peers: peers, log: log, start: rand.Text()}
}

func (p *Participant) lock(g cluster.GroupID) (unlock func()) {
	entry, _ := p.locks.LoadOrStore(g, new(sync.Mutex))
	mu := entry.(*sync.Mutex)
	mu.Lock()
	return mu.Unlock
}

func (p *Participant) checkGroup(g cluster.GroupID) error {
	if g == cluster.PlacementGroup {
		return errors.New("the placement group has no generations")
	}
	m, _ := p.node.Map()
	return placement.CheckGroup(m, g)
}

// Tend retires the replicas that no coordinator asks about, as on a node that was away during a recovery.
func (p *Participant) Tend(ctx context.Context) {
	for sleep.For(ctx, time.Second) {
		p.store.ForgetRemovedRetired()
		for _, g := range p.node.Retiring() {
			unlock := p.lock(g)
			if err := p.node.RetireReplica(g); err != nil {
				p.log.Warn("cannot save a retired replica, and takes no other replica of its group until it can", "group", g, "err", err)
			}
			unlock()
		}
	}
}

// Copies lists the node's retired replicas.
func (p *Participant) Copies() (copies []placement.Copy) {
	for _, r := range p.store.Retired() {
		copies = append(copies, placement.Copy{
			Group: r.Group, Node: p.self, Replica: r.Replica, Term: r.Term, Index: r.Index, File: r.Name,
			Seed: len(r.Members.List) == 1 && r.Index == uint64(r.Replica),
		})
	}
	return copies
}

// A RetireCall tells a node of an unfinished generation that has been committed.
type RetireCall struct {
	Group      cluster.GroupID
	Generation cluster.Generation
}

// A RetireReply says what is left of a group on a node that will never run its earlier generations again.
type RetireReply struct {
	Start  string // names the process
	Copies []placement.Copy
}

// Retire durably retires the node's replica, if it has one, and lists the group's copies that can be read.
func (p *Participant) Retire(ctx context.Context, c RetireCall) (RetireReply, error) {
	if err := p.checkGroup(c.Group); err != nil {
		return RetireReply{}, err
	} else if !c.Generation.Unfinished() {
		return RetireReply{}, errors.New("that is not the generation of a recovery")
	}
	defer p.lock(c.Group)()
	if err := p.node.Vacate(c.Group, c.Generation); err != nil {
		return RetireReply{}, fmt.Errorf("it has not retired its replica, and keeps its data: %w", err)
	}
	// The map binds every log of this node, also one whose volume is not mounted now.
	if err := p.maps.AwaitSaved(ctx, c.Group, c.Generation); err != nil {
		return RetireReply{}, err
	}
	reply := RetireReply{Start: p.start}
	for _, kept := range p.Copies() {
		if kept.Group == c.Group && p.store.VerifyRetired(kept.File) {
			reply.Copies = append(reply.Copies, kept)
		}
	}
	return reply, nil
}

// A BootstrapCall has a node make its replica of a new generation.
type BootstrapCall struct {
	// Start names the process that may do so. A later one may have lost
	// a replica that has served, and must then start blank instead.
	Start string

	Source placement.Copy
	replica.Seed
}

// Bootstrap fetches the source's copy, and durably makes the node's replica from it.
func (p *Participant) Bootstrap(ctx context.Context, c BootstrapCall) (done struct{}, err error) {
	g := c.Source.Group
	if err := p.checkGroup(g); err != nil {
		return done, err
	}
	members := c.Members()
	member, ok := members.On(p.self)
	if !ok || c.Start != p.start {
		return done, errors.New("it has restarted since the recovery began")
	}
	state, err := p.store.Load(g, c.Source.Index, &download{ctx: ctx, peers: p.peers, source: c.Source})
	if err != nil {
		return done, fmt.Errorf("it cannot fetch the group: %w", err)
	}
	at := c.Reopen(state)
	defer p.lock(g)()
	return done, p.node.Bootstrap(c.Generation, disk.SnapshotMeta{Group: g, Replica: member.Replica, Term: at.Term, Index: at.Index, Members: members}, state)
}

// A ReadCall asks for the next bytes of a retired replica's file.
type ReadCall struct {
	File   string
	Offset int64
}

// pieceSize is the length of every reply to a ReadCall but the last.
const pieceSize = 1 << 20

// Read returns a piece of a retired replica's file.
func (p *Participant) Read(_ context.Context, c ReadCall) ([]byte, error) {
	return p.store.ReadRetired(c.File, c.Offset, pieceSize)
}

// A download reads a retired replica's file from its node. The file has its own checksums.
type download struct {
	ctx    context.Context
	peers  Peers
	source placement.Copy

	offset int64 // of the next piece
	rest   []byte
	ended  bool
}

func (d *download) Read(b []byte) (int, error) {
	if len(d.rest) == 0 && !d.ended {
		if err := d.peers.Call(d.ctx, d.source.Node, VerbRead, ReadCall{d.source.File, d.offset}, &d.rest); err != nil {
			return 0, err
		}
		d.offset, d.ended = d.offset+pieceSize, len(d.rest) < pieceSize
	}
	if len(d.rest) == 0 {
		return 0, io.EOF
	}
	n := copy(b, d.rest)
	d.rest = d.rest[n:]
	return n, nil
}
