package server

import (
	"context"
	"slices"
	"sync"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/server/mapdiff"
)

// This file passes a map from one member to another. It travels as a difference if the
// sender still has the version that the receiver has, and otherwise whole.

// keptMaps is how many versions a node can send a difference from.
const keptMaps = 16

// recentMaps are the last maps that a node has had.
type recentMaps struct {
	mu   sync.Mutex
	kept []recentMap // oldest first
}

type recentMap struct {
	m    *cluster.Map
	next *mapdiff.Difference // the last that was made from m
}

func (r *recentMaps) add(m *cluster.Map) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.kept) == keptMaps {
		r.kept = slices.Delete(r.kept, 0, 1)
	}
	r.kept = append(r.kept, recentMap{m: m})
}

// difference returns what turns a version into m, or nil if a node with that version needs all of m.
func (r *recentMaps) difference(version uint64, m *cluster.Map) *mapdiff.Difference {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.kept, func(old recentMap) bool { return old.m.Version == version })
	if i < 0 {
		return nil
	}
	old := &r.kept[i]
	if old.next == nil || old.next.Head.Version != m.Version {
		old.next = mapdiff.Between(old.m, m)
	}
	return old.next
}

// A mapExchange sends this member's map to others, and fetches theirs.
type mapExchange struct {
	*identity
	calls  *caller
	recent *recentMaps
	adopt  func(*cluster.Map) // see [recordKeeper.adopt]
}

// sendMap gives this node's map to a member that has an older version. Its next report will tell whether that has worked.
func (x *mapExchange) sendMap(ctx context.Context, to transport.Callee, version uint64) {
	m := x.published()
	if d := x.recent.difference(version, m); d != nil {
		taken, _, err := timedCall[bool](ctx, x.calls, askTimeout, to, "amend", d)
		if taken || err != nil {
			return
		}
	}
	timedCall[none](ctx, x.calls, askTimeout, to, "adopt", m)
}

// fetchMap takes in the map of n, which has said that it has a newer one.
func (x *mapExchange) fetchMap(ctx context.Context, n cluster.Node) {
	if d, err := callNode[*mapdiff.Difference](ctx, x.calls, askTimeout, n, "difference", x.published().Version); err == nil {
		x.amendOrFetch(ctx, x.callee(n), d)
	}
}

// amendOrFetch takes in d, which may be nil. If that does not do, it fetches the whole map of d's sender.
func (x *mapExchange) amendOrFetch(ctx context.Context, sender transport.Callee, d *mapdiff.Difference) {
	if d != nil && x.amend(d) {
		return
	}
	if m, _, err := timedCall[cluster.Map](ctx, x.calls, askTimeout, sender, "map", nil); err == nil {
		x.adopt(&m)
	}
}

// amend takes in d, and reports whether the node now has that version or a later one.
func (x *mapExchange) amend(d *mapdiff.Difference) bool {
	if m := d.Apply(x.published()); m != nil {
		x.adopt(m)
	}
	return x.published().Version >= d.Head.Version
}

func (x *mapExchange) giveDifference(_ context.Context, version uint64) (*mapdiff.Difference, error) {
	return x.recent.difference(version, x.published()), nil
}

func (x *mapExchange) takeDifference(_ context.Context, d mapdiff.Difference) (bool, error) {
	return x.amend(&d), nil
}

func (me *identity) giveMap(context.Context, none) (*cluster.Map, error) { return me.published(), nil }

func (x *mapExchange) takeMap(_ context.Context, m cluster.Map) (none, error) {
	x.adopt(&m)
	return none{}, nil
}
