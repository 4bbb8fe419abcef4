package rejoin

import (
	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Proof lets a start count towards a bare majority with no operator. It is kept in the node's
// sync mark, so a start has it only if its folder holds all that the last run on this machine synced.
//
// The mark cannot know whether a copy of the folder has run elsewhere since. The group does:
//
//  1. Such a run begins without a proof. The barrier of a start without one is a fence for that replica.
//  2. A replica backs such a barrier only once it knows the fence. It keeps the fences in its
//     own mark, and they travel all together.
//  3. One that loses its mark has no proof, so its leader tells it the fences again. A leader whose
//     electors may have forgotten some makes its first barrier a fence for all replicas.
//  4. A proof holds only if its replica was trusted with a log that had reached the fence for it.
//
// A quorum that counts a start without a proof has a majority besides that start, unless an operator has
// vouched for it. So any majority of trusted and proved replicas has one that knows the fence, and says so.
//
// A higher fence is always safe.
type Proof struct {
	id      cluster.ReplicaID
	fences  message.Fences
	trusted message.EntryID // the end of its log at a time when it was trusted; zero if there was none
}

// firstFence is below every entry. It is not zero, so a replica that was never trusted has no proof.
var firstFence = message.EntryID{Index: 1}

// NewProof returns the proof that a sync mark has kept for id. saved is zero if there is no mark.
func NewProof(id cluster.ReplicaID, saved disk.Proof) Proof {
	p := Proof{id, message.Fences{All: firstFence}, message.EntryID(saved.Trusted)}
	kept := message.Fences{All: message.EntryID(saved.Fence)}
	for _, x := range saved.Own {
		kept.Own = append(kept.Own, message.OwnFence{Replica: x.Replica, At: message.EntryID(x.At)})
	}
	p.Raise(kept)
	return p
}

// Saved returns what the sync mark must keep.
func (p *Proof) Saved() disk.Proof {
	saved := disk.Proof{Replica: p.id, Fence: disk.Position(p.fences.All), Trusted: disk.Position(p.trusted)}
	for i, x := range p.fences.Own {
		saved.Own[i] = disk.OwnFence{Replica: x.Replica, At: disk.Position(x.At)}
	}
	return saved
}

// Holds reports whether the replica has been trusted since the latest fence for it that it knows.
func (p *Proof) Holds() bool { return !p.fences.Of(p.id).After(p.trusted) }

// Raise takes in fences, and reports whether they are news.
func (p *Proof) Raise(fences message.Fences) (news bool) {
	p.fences, news = p.fences.With(fences)
	for len(p.fences.Own) > disk.MaxOwnFences {
		oldest := p.fences.Own[0].At
		for _, x := range p.fences.Own {
			if oldest.After(x.At) {
				oldest = x.At
			}
		}
		p.fences, _ = p.fences.With(message.Fences{All: oldest})
	}
	return news
}

// Renew takes the end of a trusted replica's log, and reports whether the proof has passed a
// fence. It passes those of other replicas too, since they may become fences for all.
func (p *Proof) Renew(last message.EntryID) bool {
	passes := func(fence message.EntryID) bool { return fence.After(p.trusted) && !fence.After(last) }
	passed := passes(p.fences.All)
	for _, x := range p.fences.Own {
		passed = passed || passes(x.At)
	}
	if passed {
		p.trusted = last
	}
	return passed
}
