package message

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Fences are the latest fences that a replica knows; see rejoin.Proof. It is a value: Own is never modified in place.
//
// Invariant: each of Own is after All, and is the only one for its replica.
type Fences struct {
	All EntryID // for every replica
	Own []OwnFence
}

// An OwnFence is a fence for one replica alone.
type OwnFence struct {
	Replica cluster.ReplicaID
	At      EntryID
}

// Of returns the fence that a proof of id must have reached.
func (f Fences) Of(id cluster.ReplicaID) EntryID {
	if i := f.index(id); i >= 0 {
		return f.Own[i].At
	}
	return f.All
}

func (f Fences) index(id cluster.ReplicaID) int {
	return slices.IndexFunc(f.Own, func(x OwnFence) bool { return x.Replica == id })
}

// Latest returns the latest fence of any replica.
func (f Fences) Latest() EntryID {
	latest := f.All
	for _, x := range f.Own {
		if x.At.After(latest) {
			latest = x.At
		}
	}
	return latest
}

// With returns the later fence of each replica, and reports whether other has any. Own keeps its order.
func (f Fences) With(other Fences) (_ Fences, news bool) {
	if other.All.After(f.All) {
		covered := func(x OwnFence) bool { return !x.At.After(other.All) }
		f, news = Fences{other.All, slices.DeleteFunc(slices.Clone(f.Own), covered)}, true
	}
	for _, x := range other.Own {
		if !x.At.After(f.Of(x.Replica)) {
			continue
		}
		f.Own, news = slices.Clone(f.Own), true
		if i := f.index(x.Replica); i >= 0 {
			f.Own[i] = x
		} else {
			f.Own = append(f.Own, x)
		}
	}
	return f, news
}

func fenceFields(c *codec, f *Fences, d *Doubt) {
	f.All.fields(c)
	flag(c, &d.Proved)
}

func hasOwnFenceFields(f *Fences, d *Doubt) bool { return len(f.Own) > 0 || d.ProvedTo != EntryID{} }

// ownFenceFields are left out if they say nothing and nothing follows.
func ownFenceFields(c *codec, f *Fences, d *Doubt, followed bool) {
	if followed || hasOwnFenceFields(f, d) || c.decoding && len(c.buf) > 0 {
		d.ProvedTo.fields(c)
		list(c, &f.Own, func(x *OwnFence, c *codec) {
			number(c, &x.Replica)
			x.At.fields(c)
		})
	}
}
