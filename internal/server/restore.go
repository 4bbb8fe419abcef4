package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// restoreTimeout is how long a node gets to write out all of its groups.
const restoreTimeout = 30 * time.Minute

// restoreWait lets the clock pass the old cluster's last position. A recovery can have put that
// a little over a second ahead of its own clocks, and those may have been ahead of these.
const restoreWait = 2*time.Second + kv.MaxClockError

// awaitFence waits until a group that has just been reopened takes writes without IDs. A node dates
// those above the group's fence, and at least an election timeout below the latest date that is allowed.
func awaitFence(ctx context.Context, electionTimeout time.Duration) {
	sleep.For(ctx, time.Duration(kv.Fence(0))*time.Millisecond-outcome.MaxLead+electionTimeout)
}

// planRestore makes a founding plan, and changes nothing.
func (f *founder) planRestore(ctx context.Context, req InitRequest) (*FoundingPlan, error) {
	operator := operatorClock(req.Clock)
	nodes, err := f.meet(ctx, req.Nodes)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, d := range nodes {
		if d.Cluster != "" {
			return nil, fmt.Errorf("%s already belongs to cluster %s; a backup is restored only onto empty nodes", d.Node.Name, d.Cluster)
		}
		names = append(names, d.Node.Name)
	}
	c, err := f.newPlan(ctx, nodes, req)
	if err != nil {
		return nil, err
	}
	now, err := f.calls.agreedTime(ctx, operator, c.Map.Nodes, names...)
	if err != nil {
		return nil, err
	}
	if !sleep.For(ctx, restoreWait) {
		return nil, ctx.Err()
	}
	c.Map.Succeeds = req.Succeeds
	c.Restored = now + restoreWait.Milliseconds()
	return c, nil
}

// finishRestore founds the cluster, if every node still has what it was sent.
func (f *founder) finishRestore(ctx context.Context, c FoundingPlan) (*FoundingPlan, error) {
	if c.Map == nil || c.Restored == 0 || !isFounding(c.Map) {
		return nil, errors.New("that is not a charter from restore-plan")
	}
	answers, errs := each(c.Map.Nodes, func(n cluster.Node) (loaded, error) {
		return call[loaded](ctx, f.calls, workTimeout, n.Peer, "loaded", c.Map)
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, fmt.Errorf("nothing was restored: %w", err)
	}
	var nodes []description
	c.Narrowing = outcome.MaxLead.Milliseconds()
	for i, n := range c.Map.Nodes {
		nodes, c.Narrowing = append(nodes, description{Node: n, Folder: c.Folders[n.Name]}), min(c.Narrowing, answers[i].Narrowing)
	}
	_, err := f.handOut(ctx, &c, nodes)
	return &c, err
}

// checkRestored fails if some group can never serve, because a majority of its nodes have restarted before they wrote it.
func (f *founder) checkRestored(ctx context.Context, m *cluster.Map, nodes []description) error {
	reports, errs := each(nodes, func(d description) (placement.Report, error) {
		r, err := call[report](ctx, f.calls, workTimeout, d.Node.Peer, "report", reportRequest{})
		return r.Report, err
	})
	// The cluster may have been in use since, and its groups may have left these nodes.
	maps, mapErrs := each(nodes, func(d description) (cluster.Map, error) {
		return call[cluster.Map](ctx, f.calls, workTimeout, d.Node.Peer, "map", nil)
	})
	for _, later := range maps {
		if later.Cluster == m.Cluster && later.Version > m.Version {
			m = &later
		}
	}
	if err := cmp.Or(append(errs, mapErrs...)...); err != nil {
		return fmt.Errorf("the cluster is founded, but may lack some of the backup; see 'verdict status': %w", err)
	}
	var lost []cluster.GroupID
	for _, o := range placement.Outages(m, placement.See(m, reports)) {
		if o.Votes(placement.Empty) >= o.Members.Majority() {
			lost = append(lost, o.Group)
		}
	}
	if len(lost) > 0 {
		return fmt.Errorf("too few nodes have written %s of the backup, so stop every node, empty its folder, start it, and run restore again", placement.GroupNames(lost))
	}
	return nil
}

// isFounding reports whether m is just what a founding on its nodes makes.
func isFounding(m *cluster.Map) bool {
	want, err := placement.Found(m.Cluster, m.Nodes, len(m.Groups), m.Replicas)
	if err != nil || m.Settings.Version != 1 || m.Settings.Choices().Check() != nil {
		return false
	}
	want.Name, want.Settings, want.Succeeds, want.LeaderZone = m.Name, m.Settings, m.Succeeds, m.LeaderZone
	return reflect.DeepEqual(m, want)
}

// A restoreBuffer is the groups that an empty node has been sent for one restore. It
// is only in memory, so a restore that is abandoned leaves the node empty.
type restoreBuffer struct {
	cluster string
	groups  map[cluster.GroupID]*restoredGroup
	refusal error // of every further piece, once there is no room
}

type restoredGroup struct {
	last   message.EntryID
	loader *kv.Loader
	begun  []byte    // a chunk that the next piece continues
	state  *kv.State // once it is whole
}

// load takes in p's chunks.
func (a *restoredGroup) load(p Piece) error {
	if len(p.Chunks) > 0 { // one without may only be trying the way
		a.last = message.EntryID{Term: p.Term, Index: p.Index}
	}
	for i, chunk := range p.Chunks {
		if a.begun != nil {
			chunk, a.begun = append(a.begun, chunk...), nil
		}
		if len(chunk) > snapshot.MaxChunk {
			return errors.New("a chunk is larger than a backup can hold")
		}
		if p.Split && i == len(p.Chunks)-1 {
			a.begun = chunk
			break
		}
		if err := a.loader.Load(chunk); err != nil {
			return err
		}
	}
	return nil
}

// whole returns g, if all of it has arrived for m's cluster.
func (in *restoreBuffer) whole(m *cluster.Map, g cluster.GroupID) *restoredGroup {
	if a := in.groups[g]; in.cluster == m.Cluster && a != nil && a.state != nil {
		return a
	}
	return nil
}

func (in *restoreBuffer) discard() {
	for _, a := range in.groups {
		a.loader.Close()
		if a.state != nil {
			a.state.Close()
		}
	}
	*in = restoreBuffer{}
}

func (s *server) loadPiece(_ context.Context, p Piece) (_ none, err error) {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	if m := s.cached(); m != nil {
		return none{}, fmt.Errorf("%s already belongs to cluster %s", s.cfg.Name, m.Cluster)
	}
	if s.restoreBuffer.cluster == p.Cluster && s.restoreBuffer.refusal != nil {
		return none{}, s.restoreBuffer.refusal
	}
	if s.restoreBuffer.groups == nil || s.restoreBuffer.cluster != p.Cluster {
		s.restoreBuffer.discard()
		s.restoreBuffer = restoreBuffer{cluster: p.Cluster, groups: map[cluster.GroupID]*restoredGroup{}}
	}
	a := s.restoreBuffer.groups[p.Group]
	if a == nil {
		a = &restoredGroup{loader: kv.NewLoader(p.Group, s.memory, rand.Uint64())}
		s.restoreBuffer.groups[p.Group] = a
	}
	err = a.load(p)
	if err == nil && p.Last && a.state == nil {
		a.state, err = a.loader.Finish()
	}
	if err != nil {
		return none{}, err
	}
	if err := s.checkRoom(); err != nil {
		s.restoreBuffer.discard()
		s.restoreBuffer.cluster, s.restoreBuffer.refusal = p.Cluster, err
	}
	return none{}, s.restoreBuffer.refusal
}

// checkRoom fails if the node has been sent more than it can hold. A serving node can be a third
// over its limits, and its backup must fit on a node like it. So this allows for a half.
func (s *server) checkRoom() error {
	var use room.Use
	for _, a := range s.restoreBuffer.groups {
		if a.state != nil {
			use.Add(a.state.Use())
		}
	}
	tooMuch := func(what string, limit int64) error {
		return fmt.Errorf("its share of the backup does not fit on %s, whose %s is %s; use more nodes, or larger ones", s.cfg.Name, what, humanize.IBytes(uint64(limit)))
	}
	const leastOutcomes = 1 << 20 // that any limit allows for
	limit, plan := s.memoryLimits()
	switch disk, _ := s.store.Room(); {
	case s.memory.InUse() > plan.Ceiling():
		return tooMuch("memory", int64(plan))
	case limit > 0 && use.Keys+use.Kept-leastOutcomes > limit/2*3: // brief outcomes may pass it by far
		return tooMuch("--memory-limit", limit)
	case disk > 0 && use.Total()-leastOutcomes > disk/2*3:
		return tooMuch("disk's limit for data", disk)
	}
	return nil
}

// loaded is the reply to the verb of that name.
type loaded struct {
	Narrowing int64 `json:"narrowing,omitempty"` // the least of the node's groups
}

// checkLoaded is the last step before the nodes write. From then on, init founds no empty cluster on this one.
func (s *server) checkLoaded(_ context.Context, m cluster.Map) (loaded, error) {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	self, _ := m.Named(s.cfg.Name)
	for g, group := range m.Groups {
		if _, member := group.Members.On(self.ID); member && s.restoreBuffer.whole(&m, cluster.GroupID(g)) == nil {
			return loaded{}, fmt.Errorf("%s lacks group %d: it has restarted, or another restore has begun", s.cfg.Name, g)
		}
	}
	reply := loaded{outcome.MaxLead.Milliseconds()}
	for g := range s.restoreBuffer.groups {
		if a := s.restoreBuffer.whole(&m, g); a != nil {
			reply.Narrowing = min(reply.Narrowing, a.state.Narrowing())
		}
	}
	if r := *s.record.Load(); r.Map == nil && !r.Restoring && s.restoreBuffer.groups != nil {
		r.Restoring = true
		return reply, s.keeper.setRecord(r)
	}
	return reply, nil
}

// bootstrapRestored bootstraps the data groups that the node was sent. Every replica of a
// group gets the same state, since it depends on the backup and the founding plan alone.
// One that a restart has cost the node starts blank, and rejoins through the others.
func (s *server) bootstrapRestored(c *FoundingPlan, self cluster.NodeID) error {
	for g := range cluster.GroupID(len(c.Map.Groups)) {
		members, a := c.Map.Group(g).Members, s.restoreBuffer.whole(c.Map, g)
		member, ok := members.On(self)
		if !ok || a == nil {
			continue
		}
		a.state.ClearRetention()
		a.state.Unseal()
		if old := c.Regrouped; old != nil {
			a.last = message.EntryID{Term: old.Term, Index: old.Index}
			a.state.Inherit(old.Issued)
		}
		at := replica.Reopen(a.state, a.last, c.Restored, 0)
		r, err := s.store.Bootstrap(disk.SnapshotMeta{Group: g, Replica: member.Replica, Term: at.Term, Index: at.Index, Members: members}, a.state)
		if err != nil {
			return err
		}
		s.saved, a.state = append(s.saved, r), nil
	}
	return nil
}
