package engine

import (
	"bytes"
	"math"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

const errMalformed = resp.ProtocolError("the node's reply does not fit the command; client and server may be of different versions")

// An answer is a node's word on one request ID.
type answer struct {
	outcome.Outcome // no Status if the command was rejected
	retryAfter      time.Duration
	err             error  // the error reply, or a committed command's
	text            []byte // the body of the result, perhaps in the connection's buffer
	crowded         bool   // the connection is full of commands that wait for the group
	shed            bool   // it was refused for overload, and not executed
}

// decodeAnswer reads a reply to REQ or CANCEL, or one element of a reply to FATE.
func decodeAnswer(r *resp.Reply) (a answer, err error) {
	head := r.Next()
	if head.IsError() {
		return errorAnswer(ServerError(head.Text)), nil
	}
	switch status := r.Next().Text; {
	case (head.N == 6 || head.N == 7) && string(status) == "committed":
		a.Status = outcome.Committed
		a.Position = outcome.Position{
			Group:  cluster.GroupID(r.Next().N),
			Term:   uint64(r.Next().N),
			Index:  uint64(r.Next().N),
			Offset: uint16(r.Next().N),
		}
		reply := decodeValue(r, 0)
		a.Result, a.text = reply.Head, reply.Body
		a.err = a.sortError(reply)
		a.Result.Misleads = head.N == 7 // the field is there only if it contradicts the result
		if head.N == 7 {
			r.Next()
		}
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

// errorAnswer sorts an error reply. One that is due to the node proves nothing.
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
		a.shed = strings.Contains(string(e), " this node is overloaded")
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

// maxDepth bounds the nesting of the arrays in a write's reply.
const maxDepth = 128

var aggregates = [256]value.Kind{'*': value.Array, '%': value.Map, '~': value.Set}

// decodeValue reads a write's reply, or an element of it at some depth. It may point into r.
func decodeValue(r *resp.Reply, depth int) value.Value {
	zeroWon := bytes.HasPrefix(*r, []byte(resp.MinusZero))
	switch t := r.Next(); {
	case zeroWon:
		return value.Sum(0)
	case t.Kind == ':':
		return value.Int(t.N)
	case t.Kind == '_':
		return value.Of(value.Nil)
	case t.Kind == '+' && string(t.Text) == "OK":
		return value.Of(value.OK)
	case t.Kind == '+':
		return value.WithBody(value.Status, t.Text)
	case t.Kind == '$':
		return value.BytesOf(t.Text)
	case t.IsError():
		return value.ErrorOf(string(t.Text))
	case t.Kind == ',':
		return value.WithBody(value.Double, t.Text)
	case aggregates[t.Kind] != 0 && depth < maxDepth:
		var body []byte
		for range t.N {
			body = decodeValue(r, depth+1).Append(body)
		}
		return value.WithBody(aggregates[t.Kind], body)
	default:
		r.Skip(t)
		return value.Of(value.Missing)
	}
}

// sortError returns the error of a committed write that has failed, or nil.
func (a *answer) sortError(reply value.Value) error {
	if !reply.Failed() {
		return nil
	}
	e := ServerError(reply.Message())
	if e.Code() == "COMMITTED" { // it was executed, and only its reply is missing
		a.Result, a.text = value.Head{Kind: value.Missing}, nil
		return nil
	}
	return e
}

// decodeItems appends the items of a reply to GET, MGET or GETV, whose first token is head.
func decodeItems(items []Item, head resp.Token, r *resp.Reply, versioned bool) []Item {
	switch {
	case head.Kind != '*':
		return appendItem(items, head)
	case versioned:
		items = appendItem(items, r.Next())
		it := &items[len(items)-1]
		it.Version = uint64(r.Next().N)
		it.TTL = time.Duration(min(max(r.Next().N, 0), math.MaxInt64/int64(time.Millisecond))) * time.Millisecond
		return items
	}
	for range head.N {
		items = appendItem(items, r.Next())
	}
	return items
}

func appendItem(items []Item, t resp.Token) []Item {
	items = append(items, Item{})
	it := &items[len(items)-1]
	it.Found, it.Value = t.Kind != '_', t.Text
	return items
}
