package client_test

import (
	"testing"

	"github.com/tallyhoe/verdict/client"
)

// One FATE asks about all the writes that a node held, and a node rejects all of it for one bad ID.
func TestABadIDLeavesNoOtherWriteUnknown(t *testing.T) {
	r := newRig(t, client.Options{})
	r.set(&r.deaf, r.addrs[0])
	var version4 client.ID
	if err := version4.UnmarshalText([]byte("3f2b8c1e-9d4a-4e6b-8a7c-5e1d2f3a4b5c")); err != nil {
		t.Skip("such an ID cannot be read any more")
	}
	innocent, guilty := r.incr(), r.incr(client.WithFreshID(version4))
	<-guilty
	expect(t, <-innocent, client.Committed, true, nil)
}

// A gateway has lost the ID that it stored, and resumes the write with the zero value.
func TestAZeroIDIsRefusedAndNotReplaced(t *testing.T) {
	r := newRig(t, client.Options{})
	expect(t, <-r.incr(), client.Committed, true, nil)
	var lost client.ID
	expect(t, <-r.incr(client.WithID(lost)), client.Unknown, false, client.ErrBadID)
	expect(t, <-r.incr(client.WithFreshID(lost), client.Once()), client.NotApplied, false, client.ErrBadID)
	expect(t, r.Cancel(ctx, "n", lost), client.Unknown, false, client.ErrBadID)
	expect(t, r.Fate(ctx, "n", lost, 0), client.Unknown, false, client.ErrBadID)
	r.expectCount(t, "1")
}
