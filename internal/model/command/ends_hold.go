package command

// EndsHold reports whether w has the form of a confirm or a release: it tests for a token, or claims or returns a pool's units.
// Such a write goes first in a queue, since its buyer has a seat already. The form decides nothing else.
func (w Write) EndsHold() bool {
	if w.Kind() != Txn {
		return false
	}
	for step := range w.Steps() {
		if step.Op == IfEqual || step.Op == Claim || step.Op == Unreserve {
			return true
		}
	}
	return false
}
