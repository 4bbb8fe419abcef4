package api

import (
	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// ONCE id command runs any command, and gives its usual reply. If that is a write or an EXEC, it has the ID, so a library
// may resend it. A prefix is all that an adapter can add outside a library's loop of retries. See journal/215-once.md.
//
// Invariant: no reply says that the write was not run, unless its ID is void, or the reply would be the same for every copy.

// A onceID is the ID that ONCE has given to a command.
type onceID struct {
	outcome.ID
	writes bool // the command is a write or an EXEC
	exec   bool
	slot   int // of that, once it is known
}

// cutOnce returns the command without its prefix. One that is malformed stays, and [once] says why.
func (ss *session) cutOnce(args [][]byte) [][]byte {
	if !ss.inMulti() { // an EXEC has the last ID of its transaction, since some libraries add it themselves
		ss.once.ID = outcome.ID{}
	}
	if len(args) > 2 && syntax.Is(args[0], "once") {
		if id, err := syntax.ParseID(args[1]); err == nil && id.Valid() {
			ss.once.ID, args = id, args[2:]
		}
	}
	ss.once.writes, ss.once.slot = false, front.NoSlot
	if !ss.once.IsZero() && len(args) > 0 {
		s := named(args[0])
		if s != nil && s.subs != nil {
			s = s.sub(args)
		}
		ss.once.exec = s != nil && s.name == "exec"
		ss.once.writes = ss.once.exec || s != nil && s.txn != nil
	}
	return args
}

// once is given only what cutOnce has left.
func once(_ *conn, args [][]byte) error {
	if id, err := syntax.ParseID(args[1]); err != nil || !id.Valid() {
		return failure("ERR " + outcome.ErrBadID.Error())
	}
	return failure("ERR syntax error; the form is ONCE id command, with one ID")
}

// withoutSource returns the EVAL that has the keys of an EVALSHA.
func withoutSource(args [][]byte) [][]byte { return append([][]byte{args[0], nil}, args[2:]...) }

// slotOfUnknownScript returns the slot of an EVALSHA.
func slotOfUnknownScript(s *spec, args [][]byte) (slot int, err error) {
	w, err := s.txn(nil, withoutSource(args))
	if err != nil {
		return 0, err
	}
	return syntax.SlotOfWrite(w)
}

// slotIfValid returns the slot of a write that was refused before it was parsed, or [front.NoSlot].
func slotIfValid(s *spec, args [][]byte) int {
	if s == nil || s.txn == nil {
		return front.NoSlot
	}
	w, err := s.txn(nil, args)
	if err != nil {
		return front.NoSlot
	}
	slot, err := syntax.SlotOfWrite(w)
	if err != nil {
		return front.NoSlot
	}
	return slot
}

// refuseEveryCopy is for the write that is being executed, which has ONCE.
func (c *conn) refuseEveryCopy(slot int, why failure) error {
	c.once.slot = slot
	err := c.needNode()
	if err == nil {
		c.Pipeline.RefuseEveryCopy(slot, c.once.ID, why)
	}
	return err
}
