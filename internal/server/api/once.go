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
// [conn.ofThisCopy] keeps that for every refusal which is given without the log.

// A onceID is the ID that ONCE has given to a command.
type onceID struct {
	outcome.ID
	writes bool // the command is a write, a flush or an EXEC
	exec   bool

	// These are set before it is refused.
	slot    int  // if that is known
	invalid bool // its own words are at fault, so no copy can run anywhere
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
	ss.once.writes, ss.once.slot, ss.once.invalid = false, front.NoSlot, false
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
	if _, prefix := syntax.CutPrefixOfID(args[1]); prefix != nil { // it names a write that may have committed
		return front.OfAttempt(failure("ERR this ID ends in a tag; send it with REQ, or use CANCEL"))
	}
	if id, err := syntax.ParseID(args[1]); err != nil || !id.Valid() {
		return failure("ERR " + outcome.ErrBadID.Error())
	}
	return failure("ERR syntax error; the form is ONCE id command, with one ID")
}

// withoutSource returns the EVAL that has the keys of an EVALSHA.
func withoutSource(args [][]byte) [][]byte { return append([][]byte{args[0], nil}, args[2:]...) }

// slotByWords returns the slot of a write by its words alone, whatever this connection or server lacks. It has its prefix.
func slotByWords(s *spec, args [][]byte) (slot int, valid bool) {
	if s.script == byDigest {
		args = withoutSource(args)
	}
	w, err := s.txn(nil, args)
	if err == nil {
		slot, err = syntax.SlotOfWrite(w)
	}
	if err != nil {
		return front.NoSlot, false
	}
	return slot, true
}

// judgeWords is for a write with ONCE that is about to be refused outside a transaction, given the words that were sent.
func (c *conn) judgeWords(args [][]byte) {
	s, err := c.lookup(args)
	if err == nil {
		s, args, err = c.withPrefix(s, args)
	}
	valid := err == nil
	switch {
	case valid && s.txn != nil:
		c.once.slot, valid = slotByWords(s, args)
	case valid && s.flushes:
		c.once.slot, valid = c.slotOfTag(), isFlush(args)
	}
	c.once.invalid = !valid
}

// noteSlotOfRefused is judgeWords for a command of a transaction. Without a slot, its EXEC's ID could not be cancelled.
func (c *conn) noteSlotOfRefused(args [][]byte) {
	s, err := c.lookup(args)
	if err == nil {
		s, args, err = c.withPrefix(s, args)
	}
	if err != nil || c.tx.ownSlot != front.NoSlot {
		return
	}
	if s.script == byDigest {
		args = withoutSource(args)
	}
	alone := transaction{slot: front.NoSlot, ownSlot: front.NoSlot}
	alone.parse(s, args)
	c.tx.ownSlot = alone.ownSlot
}

// ofThisCopy returns the reply for a refusal of the command that is being executed. Unless its words alone
// are at fault, another connection or server may run a write with ONCE. The reply says so, and the ID is left open.
func (c *conn) ofThisCopy(why failure) failure {
	switch {
	case !c.once.writes:
		return why
	case c.inMulti() && !c.once.exec, c.once.invalid: // an EXEC answers for the commands that it has queued
		return front.OfCopy(why)
	}
	if why != errExecAlone { // a resend of this pipeline would lack its MULTI too
		c.LeaveOpen(c.once.slot, c.once.ID)
	}
	return front.OfOneCopy(why)
}

// refuseEveryCopy is for the write that is being executed, which has ONCE.
func (c *conn) refuseEveryCopy(slot int, why failure) error {
	err := c.needNode()
	if err == nil {
		c.Pipeline.RefuseEveryCopy(slot, front.Attempt{ID: c.once.ID, Once: true}, why)
	}
	return err
}
