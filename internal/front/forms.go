package front

import (
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// A Form appends a call's reply.
type Form func(dst []byte, k *Call) []byte

// BufferForm is the form of a call whose buffer holds its reply.
func BufferForm(dst []byte, k *Call) []byte { return AppendInSteps(dst, k.Buf) }

// ReadForm returns the form of a read of keys.
func ReadForm(cmd *syntax.Command) Form {
	return func(dst []byte, k *Call) []byte {
		if err := ReadFailure(k.Request()); err != "" {
			return wording.AppendFailure(dst, err)
		}
		return wording.AppendRead(dst, k.Version, cmd, k.Values, k.Request().Items)
	}
}

// ReadFailure returns why a finished read has no items, or "".
func ReadFailure(r *request.Request) syntax.Failure {
	switch {
	case r.Refused && r.Rejected != nil:
		return syntax.Failure(r.Rejected.Error())
	case r.Refused:
		return ErrRefused
	case len(r.Items) == 0:
		return ErrReplyTooLarge
	}
	return ""
}

// FatesForm is the reply to FATE.
func FatesForm(dst []byte, k *Call) []byte {
	start := len(dst)
	responses, _ := k.responseBytes()
	dst = resp.AppendArray(dst, len(k.Reqs))
	for i := range k.Reqs {
		dst = appendVerdict(dst, k, &k.Reqs[i])
		if responses > command.MaxReply || len(dst)-start > command.MaxReply {
			return wording.AppendFailure(dst[:start], "ERR reply too large: the limit is 64 MiB; ask about fewer IDs")
		}
	}
	return dst
}

// VerdictForm is the reply to REQ and CANCEL.
func VerdictForm(dst []byte, k *Call) []byte { return appendVerdict(dst, k, k.Request()) }

func appendVerdict(dst []byte, k *Call, r *request.Request) []byte {
	if r.Rejected != nil {
		why := k.proxyFailure(r)
		if syntax.NeedsFinalize(why) && !r.FailFast { // another node may know of a higher level, and have run an earlier attempt
			why = OfAttempt(why)
		}
		return wording.AppendFailure(dst, why)
	}
	start := func(fields int) []byte {
		return resp.AppendBulk(resp.AppendArray(dst, 1+fields), r.Outcome.Status.String())
	}
	switch o, p := r.Outcome, r.Outcome.Position; o.Status {
	case outcome.Committed:
		var won []int64
		// The Go client reads MINUS-ZERO and every kind of result, and takes the field itself to mean that the result misleads.
		if (o.Result.Misleads || !k.MinusZero) && k.TellsWon && !k.pipeline.EncodesResults {
			won = []int64{0}
			if o.Result.Won() {
				won[0] = 1
			}
		}
		dst = wording.AppendInts(start(5+len(won)), int64(p.Group), int64(p.Term), int64(p.Index), int64(p.Offset))
		if k.pipeline.EncodesResults {
			return appendEncodedResult(dst, r, k.Style)
		}
		if o.Result.ZeroWon && k.MinusZero {
			return append(dst, resp.MinusZero...) // the asker may not know whether the command gives a sum
		}
		return wording.AppendInts(wording.AppendOutcomeResult(dst, k.Version, r), won...)
	case outcome.NotApplied:
		return resp.AppendInt(resp.AppendBulk(start(2), o.Reason.String()), r.RetryAfter.Milliseconds())
	case outcome.Unknown:
		return resp.AppendBulk(start(1), o.Reason.String())
	case outcome.Open:
		return start(0)
	case outcome.Expired:
		return wording.AppendFailure(dst, errExpired)
	case outcome.Reused:
		return wording.AppendFailure(dst, errReused)
	case outcome.Ahead:
		return wording.AppendFailure(dst, errAhead)
	}
	panic("front: a request finished without an outcome")
}

// PlainForm is the reply to a write without REQ. The client never saw its ID,
// so of all that can be said, only the result, a refusal or doubt means anything to it.
func PlainForm(dst []byte, k *Call) []byte {
	if k.Request().Outcome.Reason == outcome.NoRoom {
		return wording.AppendFailure(dst, ErrOutcomesFull)
	}
	if r := k.Request(); r.Outcome.Status != outcome.Committed && k.pipeline.env.Proxy {
		return wording.AppendFailure(dst, k.proxyFailure(r))
	}
	switch r := k.Request(); r.Outcome.Status {
	case outcome.Committed:
		return wording.AppendOutcomeResult(dst, k.Version, r)
	case outcome.NotApplied:
		if r.Outcome.Reason == outcome.Sealed {
			return wording.AppendFailure(dst, errSealed)
		}
		if r.Late {
			return wording.AppendFailure(dst, errLate)
		}
		if r.Outcome.Reason == outcome.Cancelled {
			return wording.AppendFailure(dst, errCancelled)
		}
		return wording.AppendFailure(dst, errCutOff)
	}
	return wording.AppendFailure(dst, errUnknown)
}

// proxyFailure is the reply to a plain write that is not known to have committed.
func (k *Call) proxyFailure(r *request.Request) syntax.Failure {
	switch {
	case r.Rejected != nil:
		return syntax.Failure(r.Rejected.Error())
	case r.Outcome.Status == outcome.NotApplied:
		return syntax.Failure("NOTAPPLIED " + r.Reason(r.Outcome).String())
	case r.Outcome.Status == outcome.Ahead:
		return "NOTAPPLIED id-ahead"
	}
	return k.inDoubt(r)
}

// inDoubt names a write that may have run, by a word that leads CANCEL to its group at any server. See [syntax.CutPrefixOfID].
func (k *Call) inDoubt(r *request.Request) syntax.Failure {
	return syntax.Failure("UNKNOWN " + r.ID.String() + k.pipeline.env.Prefix)
}

func onceForm(dst []byte, k *Call) []byte {
	r := k.Request()
	switch o := r.Outcome; {
	case r.Rejected != nil && o.Reason == outcome.NoLeader: // its group is down
		return wording.AppendFailure(dst, syntax.Failure(r.Rejected.Error()))
	case r.Rejected != nil:
		return wording.AppendFailure(dst, OfCopy(syntax.Failure(r.Rejected.Error())))
	case o.Status == outcome.Committed:
		return wording.AppendOutcomeResult(dst, k.Version, r)
	case o.Reason == outcome.NoRoom:
		return wording.AppendFailure(dst, ErrOutcomesFull)
	case o.Status == outcome.NotApplied && o.Reason >= outcome.Cancelled:
		return wording.AppendFailure(dst, syntax.Failure("NOTAPPLIED "+r.Reason(o).String()))
	case o.Status == outcome.NotApplied:
		return wording.AppendFailure(dst, syntax.Failure(copyRefused+o.Reason.String()))
	case o.Status == outcome.Unknown:
		return wording.AppendFailure(dst, k.inDoubt(r))
	}
	return appendVerdict(dst, k, r) // which is an error about the ID
}

// appendEncodedResult appends the head of r's reply, and then what r has of its body or transcript.
func appendEncodedResult(dst []byte, r *request.Request, s Style) []byte {
	var small [32]byte
	reply := r.Reply()
	reply.Misleads = reply.Misleads && s.TellsWon // a proxy of an earlier release lacks those codes
	if s.MayLackCollections && needsCollections(reply) {
		reply = value.Value{} // the proxy then says that the write has committed, and that it lacks the reply
	}
	return resp.AppendBulk(dst, reply.Append(small[:0]))
}
