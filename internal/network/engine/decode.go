package engine

import (
	"bytes"
	"math"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

const errMalformed = resp.ProtocolError("the node's reply does not fit the command; client and server may be of different versions")

// An answer is a node's word on one request ID.
type answer struct {
	outcome.Outcome // no Status if the command was rejected
	retryAfter      time.Duration
	err             error  // the error reply, or a committed command's
	text            []byte // of the result, in the connection's buffer
	crowded         bool   // the connection is full of commands that wait for the group
}

// decodeAnswer reads a reply to REQ or CANCEL, or one element of a reply to FATE.
func decodeAnswer(r *resp.Reply) (a answer, err error) {
	head := r.Next()
	if head.IsError() {
		return errorAnswer(ServerError(head.Text)), nil
	}
	switch status := r.Next().Text; {
	case head.N == 6 && string(status) == "committed":
		a.Status = outcome.Committed
		a.Position = outcome.Position{
			Group:  cluster.GroupID(r.Next().N),
			Term:   uint64(r.Next().N),
			Index:  uint64(r.Next().N),
			Offset: uint16(r.Next().N),
		}
		zeroSum := bytes.HasPrefix(*r, []byte(resp.MinusZero))
		result := r.Next()
		a.text = result.Text
		if a.Result, a.err = decodeResult(result); zeroSum {
			a.Result.Kind = outcome.ZeroSum
		}
		r.Skip(result)
	case head.N == 3 && string(status) == "not-applied":
		a.Status, a.Reason = outcome.NotApplied, decodeReason(r.Next().Text)
		a.retryAfter = time.Duration(r.Next().N) * time.Millisecond
	case head.N == 2 && string(status) == "unknown":
		a.Status, a.Reason = outcome.Unknown, decodeReason(r.Next().Text)
	case head.N == 1 && string(status) == "open":
		a.Status = outcome.Open
	default:
		return a, errMalformed
	}
	return a, nil
}

// errorAnswer sorts an error reply. One that is not known to be the command's own
// fault is taken to be the node's, and proves nothing.
func errorAnswer(e ServerError) answer {
	a := answer{err: e}
	if e.rejects() {
		return a
	}
	switch e.Code() {
	case "EXPIRED":
		a.Status = outcome.Expired
	case "IDREUSED":
		a.Status = outcome.Reused
	case "IDAHEAD":
		a.Status = outcome.Ahead
	default:
		a.Status, a.crowded = outcome.Unknown, strings.HasPrefix(string(e), "NOTREADY this connection is full")
	}
	return a
}

func decodeReason(text []byte) outcome.Reason {
	for why := outcome.TermClosed; why < outcome.Reasons; why++ {
		if why.String() == string(text) {
			return why
		}
	}
	return 0
}

func decodeResult(t resp.Token) (outcome.Result, error) {
	switch {
	case t.Kind == ':':
		return outcome.Result{Kind: outcome.Integer, N: t.N}, nil
	case t.Kind == '_':
		return outcome.Result{Kind: outcome.Nil}, nil
	case t.Kind == '*':
		return outcome.Result{Kind: outcome.Stored}, nil
	case !t.IsError():
		return outcome.Result{Kind: outcome.OK}, nil
	}
	switch e := ServerError(t.Text); {
	case e.Code() == "COMMITTED": // it was executed, and only its reply is missing
		return outcome.Result{Kind: outcome.Stored}, nil
	case e.Code() == "OOM":
		return outcome.Result{Kind: outcome.OutOfMemory}, e
	case strings.Contains(e.Error(), "overflow"):
		return outcome.Result{Kind: outcome.Overflow}, e
	case strings.Contains(e.Error(), "not an integer"):
		return outcome.Result{Kind: outcome.NotInteger}, e
	default:
		return outcome.Result{Kind: outcome.TooLarge}, e
	}
}

// decodeItems appends the items of a reply to GET, MGET or GETV, whose first token is head.
func decodeItems(items []Item, head resp.Token, r *resp.Reply, versioned bool) []Item {
	switch {
	case head.Kind != '*':
		return append(items, decodeItem(head))
	case versioned:
		it := decodeItem(r.Next())
		it.Version = uint64(r.Next().N)
		it.TTL = time.Duration(min(max(r.Next().N, 0), math.MaxInt64/int64(time.Millisecond))) * time.Millisecond
		return append(items, it)
	}
	for range head.N {
		items = append(items, decodeItem(r.Next()))
	}
	return items
}

func decodeItem(t resp.Token) Item {
	if t.Kind == '_' {
		return Item{}
	}
	return Item{Found: true, Value: t.Text}
}
