package front

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A write with ONCE that is refused or in doubt leaves its ID open. Its library may never read that reply, and resend the
// whole pipeline. The write would then run after later ones, with no error. See journal/275-the-order-of-a-resent-pipeline.md.
//
// Invariant: on an ordinary connection, a write takes effect only if the log has decided each earlier ONCE of its slot.
//   - The cancellations of a slot's open IDs go just ahead of its next write.
//   - When an ID is left open, the writes to its group that are under way lose their leases.
//   - An ID that is ahead of its group cannot be cancelled, so the connection ends at its next write to that group.
//   - A write without a lease shares no round with one that has, and is refused while its slot has open IDs.

const (
	// mostOpenIDs bounds what a connection remembers. After more, it must end before it writes to their groups again.
	mostOpenIDs = 4096
	openIDCost  = 64
)

// openIDs is one connection's. The Cluster's goroutines add to it.
type openIDs struct {
	// Only the pipeline touches these.
	used  bool  // the connection has begun a write with ONCE
	turns int64 // how many of those it has read

	mu        sync.Mutex
	bySlot    map[int]slotIDs
	count     atomic.Int32
	forgotten groupSet
	guards    []*guard // by group; nil if there is none since the last was revoked
}

type slotIDs struct {
	ids        []openID // by their turns
	cancelling int      // others, whose cancellations are under way
}

// An openID has the turn of its first copy, however often it is left open. Otherwise a later write that is sent again could pass it.
type openID struct {
	outcome.ID
	turn int64
}

func (o *openIDs) nextTurn() int64 {
	o.turns++
	return o.turns
}

// A cancellation is the request that cancels an open ID.
type cancellation struct {
	request.Request
	from *openIDs
	turn int64
}

// A guard is a [lease.Revocable] for the writes that one connection has under way to one group.
type guard struct {
	lease.Client
	revoked atomic.Bool
}

func (g *guard) Revoked() bool { return g.revoked.Load() }

// decided reports whether no copy of a finished write can be executed any more.
func decided(r *request.Request) bool {
	switch o := r.Outcome; {
	case r.Rejected != nil || r.Skipped:
		return false
	case o.Status == outcome.NotApplied:
		return o.Reason >= outcome.Cancelled
	default:
		return o.Status == outcome.Committed || o.Status == outcome.Expired || o.Status == outcome.Reused
	}
}

// addIfOpen is for a request that has finished.
func (o *openIDs) addIfOpen(r *request.Request, slot int, turn int64) {
	if !decided(r) {
		o.add(r.Group, slot, openID{r.ID, turn}, r.Outcome.Status == outcome.Ahead)
	}
}

// add notes an ID that is left open, and revokes the leases of its group.
func (o *openIDs) add(g cluster.GroupID, slot int, id openID, ahead bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if int(g) < len(o.guards) && o.guards[g] != nil {
		o.guards[g].revoked.Store(true)
		o.guards[g] = nil
	}
	if ahead || o.count.Load() >= mostOpenIDs {
		o.forgotten.add(g)
		return
	}
	s := o.bySlot[slot]
	at, _ := slices.BinarySearchFunc(s.ids, id, func(a, b openID) int { return cmp.Compare(a.turn, b.turn) })
	s.ids = slices.Insert(s.ids, at, id)
	o.count.Add(1)
	o.put(slot, s)
}

func (o *openIDs) put(slot int, s slotIDs) {
	switch {
	case len(s.ids)+s.cancelling == 0:
		delete(o.bySlot, slot)
	case o.bySlot == nil:
		o.bySlot = map[int]slotIDs{slot: s}
	default:
		o.bySlot[slot] = s
	}
}

// Finished implements [request.Owner].
func (c *cancellation) Finished(r *request.Request) {
	o := c.from
	o.addIfOpen(r, int(r.Slot), c.turn)
	o.mu.Lock()
	defer o.mu.Unlock()
	s := o.bySlot[int(r.Slot)]
	s.cancelling--
	o.put(int(r.Slot), s)
}

// LeaveOpen is for a write with ONCE that is refused before it has a call. Its slot may be NoSlot, if that is not known.
func (p *Pipeline) LeaveOpen(slot int, id outcome.ID) {
	p.leaveOpen(slot, openID{id, p.openIDs.nextTurn()})
}

func (k *Call) openID() openID { return openID{k.Request().ID, k.turn} }

func (p *Pipeline) leaveOpen(slot int, id openID) {
	if p.tagged {
		return
	}
	o := &p.openIDs
	o.used = true
	switch {
	case slot == NoSlot:
		p.blind = true
	case p.env.latest.Load() != nil:
		o.add(p.GroupOf(slot), slot, id, false)
	default: // there are no groups yet, and so no write is under way
		p.blind = p.blind || o.count.Load() >= mostOpenIDs
		o.add(0, slot, id, false)
	}
}

// guardOrder is called just before k runs. It reports false if k must be refused instead.
func (p *Pipeline) guardOrder(k *Call) bool {
	o, r := &p.openIDs, k.Request()
	if !o.used || k.Slot == NoSlot || r.Kind != request.Write || !r.Lease.Held() && !k.unleased {
		return true
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	s, blocked := o.bySlot[k.Slot], p.blind || o.forgotten.has(r.Group)
	earlier := len(s.ids)
	if i := slices.IndexFunc(s.ids, func(id openID) bool { return id.ID == r.ID }); i >= 0 { // it is sent again, so those after it may be too
		k.turn = min(k.turn, s.ids[i].turn)
		s.ids, earlier = slices.Delete(s.ids, i, i+1), i
		o.count.Add(-1)
		o.put(k.Slot, s)
	}
	switch {
	case !blocked && earlier == 0:
	case p.env.relay != nil && p.env.relay.Down(r.Group): // each cancellation would be refused at once
		blocked = true
	case blocked:
		p.MustEnd = true
	default:
		for _, id := range s.ids[:earlier] {
			c := &cancellation{from: o, turn: id.turn}
			c.Request = request.Request{
				Kind: request.Write, Group: r.Group, Slot: int16(k.Slot), Source: p.ID, Owner: c, ID: id.ID, Write: command.NewVoid(outcome.Cancelled), Waited: k.Waited(),
			}
			p.batch = append(p.batch, &c.Request)
		}
		s.ids, s.cancelling = s.ids[earlier:], s.cancelling+earlier
		o.count.Add(-int32(earlier))
		o.put(k.Slot, s)
	}
	if k.unleased {
		return !blocked && s.cancelling == 0
	}
	r.Lease.Client = o.guardFor(r, blocked)
	return true
}

// guardFor returns the client for r's lease. The lock is held.
func (o *openIDs) guardFor(r *request.Request, revoked bool) *guard {
	client := r.Lease.Client
	if earlier, ok := client.(*guard); ok { // a sequence has skipped r
		client = earlier.Client
	}
	if revoked {
		g := &guard{Client: client}
		g.revoked.Store(true)
		return g
	}
	for len(o.guards) <= int(r.Group) {
		o.guards = append(o.guards, nil)
	}
	if o.guards[r.Group] == nil {
		o.guards[r.Group] = &guard{Client: client}
	}
	return o.guards[r.Group]
}

func behindOpenForm(dst []byte, _ *Call) []byte { return wording.AppendFailure(dst, errBehindOpen) }
