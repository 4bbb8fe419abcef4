package server

import (
	"context"
	"fmt"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// An admitter is a member's side of joining: it answers applications.
type admitter struct {
	*identity
	calls       *caller
	maps        *mapExchange
	surveys     *surveyor
	callers     *recentCallers
	noteAddress func(listed cluster.Node, peer string) // see [recordKeeper.noteAddress]
	enrolments  editQueue
}

// join answers an application. A member needs no placement group to be heard, since that may be waiting for it.
func (ad *admitter) join(ctx context.Context, app application) (a admission, err error) {
	n := app.Node
	if !validName.MatchString(n.Name) {
		return admission{Refusal: "that is not a valid name"}, nil
	} else if n.ID == 0 {
		return ad.admitEmpty(ctx, app)
	}
	ad.callers.note(placement.Caller{Node: n.ID, Name: n.Name, Version: app.Version})
	if app.Version > ad.published().Version {
		ad.maps.fetchMap(ctx, n) // this node may know no other that runs
	}
	// A member that has been removed or replaced only gets the map, and then stops.
	if old, _ := ad.cached().Named(n.Name); old.ID == n.ID && old.Incarnation <= n.Incarnation {
		if old.Incarnation == n.Incarnation && ad.hasTwin(ctx, old, n) {
			return ad.refuseTwin(old), nil
		}
		if ctx.Err() == nil { // else hasTwin may have been cut short
			ad.noteAddress(old, n.Peer)
		}
		// However old its map is, it knows its own addresses. If a late application lists earlier ones, it applies again.
		if !sameListing(old, n) {
			err = ad.relist(ctx, n)
		}
	}
	if m := ad.published(); m.Version > app.Version {
		a.Difference = ad.maps.recent.difference(app.Version, m)
		if a.Difference == nil {
			a.Map = m
		}
	}
	return a, err
}

// relist commits a member's listing, unless it has been removed or replaced.
func (ad *admitter) relist(ctx context.Context, n cluster.Node) error {
	change := func(m *cluster.Map) (*cluster.Map, error) {
		old, _ := m.Named(n.Name)
		if old.ID != n.ID {
			return m, nil
		} else if old.Incarnation == n.Incarnation {
			n.Folder = old.Folder
		}
		return placement.Enrol(m, n)
	}
	_, err := ad.enrolments.submit(ctx, func(*cluster.Map) mapChange { return change })
	return err
}

func (ad *admitter) refuseTwin(listed cluster.Node) admission {
	return admission{Refusal: fmt.Sprintf("a node named %s is running at %s; stop it, or choose another --name", listed.Name, ad.addrOf(listed))}
}

func sameListing(a, b cluster.Node) bool {
	a.ID, a.Draining, a.Folder = b.ID, b.Draining, b.Folder
	return a == b
}

// hasTwin reports whether another process than the applicant is this cluster's node of that name.
func (ad *admitter) hasTwin(ctx context.Context, listed, applicant cluster.Node) bool {
	addr := ad.addrOf(listed)
	if addr == applicant.Peer {
		return false
	}
	d, err := call[description](ctx, ad.calls, askTimeout, addr, "describe", nil)
	return err == nil && d.Cluster == ad.cached().Cluster && d.Node.Name == applicant.Name && d.Node.Peer != applicant.Peer
}
