package api

import (
	"strings"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// ONCE id command runs any command, and gives its usual reply. If that is a write or an EXEC, it has the ID, so a library
// may resend it. A prefix is all that an adapter can add outside a library's loop of retries. See journal/215-once.md.
//
// Invariant: no reply says that the write was not run, unless its ID is void, or the reply would be the same for every copy.

// copyRefused begins an error that speaks of one copy alone.
const copyRefused = "COPYREFUSED this copy was not run; an earlier copy may have been: "

// A onceID is the ID that ONCE has given to a command.
type onceID struct {
	outcome.ID
	writes bool // the command is a write or an EXEC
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
	ss.once.writes = false
	if !ss.once.IsZero() && len(args) > 0 {
		s := named(args[0])
		ss.once.writes = s != nil && (s.txn != nil || s.name == "exec")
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

// ofCopy rewords a refusal for a write that has ONCE.
func ofCopy(err failure) failure {
	if why, ok := strings.CutPrefix(string(err), "NOTREADY "); ok {
		return copyRefused + failure(why)
	}
	return err
}

// worded returns the reply for a call that was not run.
func (k *call) worded(err failure) failure {
	if k.once {
		return ofCopy(err)
	}
	return err
}

func onceForm(dst []byte, k *call) []byte {
	r := k.request()
	switch o := r.Outcome; {
	case r.Rejected != nil && o.Reason == outcome.NoLeader: // its group is down
		return appendFailure(dst, failure(r.Rejected.Error()))
	case r.Rejected != nil:
		return appendFailure(dst, ofCopy(failure(r.Rejected.Error())))
	case o.Status == outcome.Committed:
		return appendOutcomeResult(dst, k.version, r)
	case o.Reason == outcome.NoRoom:
		return appendFailure(dst, errOutcomesFull)
	case o.Status == outcome.NotApplied && o.Reason >= outcome.Cancelled:
		return appendFailure(dst, failure("NOTAPPLIED "+r.Reason(o).String()))
	case o.Status == outcome.NotApplied:
		return appendFailure(dst, failure(copyRefused+o.Reason.String()))
	case o.Status == outcome.Unknown:
		return appendFailure(dst, failure("UNKNOWN "+r.ID.String()))
	}
	return appendVerdict(dst, k, r) // which is an error about the ID
}

// refuseEveryCopy answers a write that this server cannot run, though another may have: it lacks the script, say. The library
// would take the error for final, and go on under a new ID. So the ID is cancelled, and a copy that has committed gives its reply.
func (c *conn) refuseEveryCopy(slot int, why failure) error {
	if err := c.needNode(); err != nil {
		return err
	}
	k := c.newCall(0, func(dst []byte, k *call) []byte {
		if r := k.request(); r.Rejected == nil && r.Outcome.Reason == outcome.Cancelled {
			return appendFailure(dst, why)
		}
		return onceForm(dst, k)
	})
	k.slot, k.buf, k.once = slot, append(k.buf, command.NewVoid(outcome.Cancelled)...), true
	k.request().ResponseRoom = questionRoom
	c.startWrite(k, attempt{id: c.once.ID})
	return nil
}

// slotOfUnknownScript returns the slot of an EVALSHA.
func slotOfUnknownScript(s *spec, args [][]byte) (slot int, err error) {
	w, err := s.txn(nil, append([][]byte{args[0], nil}, args[2:]...))
	if err != nil {
		return 0, err
	}
	return syntax.SlotOfWrite(w)
}
