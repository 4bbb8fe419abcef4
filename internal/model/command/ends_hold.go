package command

// EndsHold reports whether w has the form of a confirm or a release: it tests for a token, claims or returns a pool's units, or is a cart's.
// Such a write goes first in a queue, since its buyer has a seat already. The form decides nothing else.
func (w Write) EndsHold() bool {
	if w.Kind() == Sequence { // a proxy's, in which the earlier commands of that slot go along
		for _, part := range w.Parts() {
			if part.Write != nil && part.Write.EndsHold() {
				return true
			}
		}
	}
	if w.Kind() != Txn {
		return w.IsCartCall()
	}
	for step := range w.Steps() {
		if step.Op == IfEqual || step.Op == Claim || step.Op == Unreserve {
			return true
		}
	}
	return false
}

// The numbers of the calls that confirm, refund and finish carts.
const FirstCartCall, LastCartCall = 215, 218

// IsCartCall reports whether w is one of those.
func (w Write) IsCartCall() bool {
	return w.Kind() == General && FirstCartCall <= w.Call().Number() && w.Call().Number() <= LastCartCall
}
