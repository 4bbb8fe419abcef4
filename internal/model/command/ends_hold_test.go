package command

import "testing"

func TestASequenceEndsAHoldIfAPartDoes(t *testing.T) {
	txn := func(op Op) Part { return Part{Write: NewTxn(nil, ReplyOK).With(Step{Op: op, Key: []byte("seat")})} }
	holds := NewSequence(nil).WithPart(txn(IfAbsent)).WithPart(Part{Query: NewQuery(nil, Values).With([]byte("seat"))})
	if holds.EndsHold() || !holds.WithPart(txn(IfEqual)).EndsHold() {
		t.Error("it must go first only with its confirm")
	}
}
