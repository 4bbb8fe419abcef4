package rejoin

import "github.com/tallyhoe/verdict/internal/core/message"

// A Proof lets a start count towards a bare majority with no operator. It is kept in the node's
// sync mark, so a start has it only if its folder holds all that the last run on this machine synced.
//
// The mark cannot know whether a copy of the folder has run elsewhere since. The group does:
//
//  1. Such a run begins without a proof. The barrier of a start without one is a fence.
//  2. A replica backs a barrier only once it knows the fence, and keeps that in its own mark.
//     One that loses its mark has no proof, and gets a later fence when it rejoins.
//  3. A proof holds only if its replica was trusted with a log that had reached the fence.
//
// A quorum that counts a start without a proof has a majority besides that start, unless an operator has
// vouched for it. So any majority of trusted and proved replicas has one that knows the fence, and says so.
type Proof struct {
	fence   message.EntryID // the latest that the replica has heard of
	trusted message.EntryID // the end of its log at a time when it was trusted; zero if there was none
}

// firstFence is below every entry. It is not zero, which is what a release without fences sends.
var firstFence = message.EntryID{Index: 1}

// NewProof returns the proof that a sync mark has kept. Both are zero if there is no mark.
func NewProof(fence, trusted message.EntryID) Proof {
	p := Proof{firstFence, trusted}
	p.Raise(fence)
	return p
}

// Fence returns the latest fence that the replica has heard of.
func (p *Proof) Fence() message.EntryID { return p.fence }

// Trusted returns where the log ended when the proof was made.
func (p *Proof) Trusted() message.EntryID { return p.trusted }

// Holds reports whether the replica has been trusted since the latest fence that it knows.
func (p *Proof) Holds() bool { return !p.fence.After(p.trusted) }

// Raise takes in a fence, and reports whether it is news.
func (p *Proof) Raise(fence message.EntryID) bool {
	if !fence.After(p.fence) {
		return false
	}
	p.fence = fence
	return true
}

// Renew takes the end of a trusted replica's log, and reports whether the proof holds anew.
func (p *Proof) Renew(last message.EntryID) bool {
	if p.Holds() || p.fence.After(last) {
		return false
	}
	p.trusted = last
	return true
}
