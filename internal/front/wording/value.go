// Package wording words the values that commands give, in RESP.
package wording

import (
	"iter"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

const (
	errResultGone   syntax.Failure = "COMMITTED the command was executed, so do not send it again; its reply has expired, or this node is cut off from the replicas that have it"
	errResponseGone syntax.Failure = "COMMITTED the transaction took effect, so do not send it again; its reply has expired, or this node is cut off from the replicas that have it"
	errMessageGone  syntax.Failure = "ERR the command failed and changed nothing; its message has expired, or this node is cut off from the replicas that have it"
)

// ArgHeader is the most that RESP adds to a value.
const ArgHeader = 16

// AppendOK appends that status.
func AppendOK(dst []byte) []byte { return resp.AppendSimple(dst, "OK") }

// AppendFailure appends an error.
func AppendFailure(dst []byte, f syntax.Failure) []byte { return resp.AppendError(dst, string(f)) }

// AppendInts appends each number as a reply.
func AppendInts(dst []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		dst = resp.AppendInt(dst, n)
	}
	return dst
}

// AppendRead appends the reply to a read that was answered with so many values. An array of them may be large, so it is not built first.
func AppendRead(dst []byte, v resp.Version, cmd *syntax.Command, values int, items command.Items) []byte {
	if cmd.Each == nil {
		return AppendValue(dst, v, cmd.Reply(items))
	}
	dst = resp.AppendArray(dst, values)
	for it := range items.All() {
		dst = AppendValue(dst, v, cmd.Each(it))
	}
	return dst
}

// AppendOutcomeResult appends the reply of r's write, which is committed.
func AppendOutcomeResult(dst []byte, v resp.Version, r *request.Request) []byte {
	switch kind := r.Outcome.Result.Kind; {
	case r.LacksResponse() && (kind == value.Array || kind == value.OldArray):
		return AppendFailure(dst, errResponseGone)
	case r.LacksResponse() && kind == value.Error:
		return AppendFailure(dst, errMessageGone)
	case r.LacksResponse() || kind == 0:
		return AppendFailure(dst, errResultGone)
	}
	return AppendValue(dst, v, r.Reply())
}

// AppendValue appends a reply in a version of RESP.
func AppendValue(dst []byte, v resp.Version, reply value.Value) []byte {
	switch reply.Kind {
	case value.OK:
		return AppendOK(dst)
	case value.Nil:
		return v.AppendNull(dst)
	case value.Integer:
		return resp.AppendInt(dst, reply.N)
	case value.Bytes:
		return resp.AppendBulk(dst, reply.Body)
	case value.NilArray:
		return v.AppendNullArray(dst)
	case value.Status:
		return resp.AppendSimple(dst, oneLine.Replace(string(reply.Body)))
	case value.OldArray:
		return AppendValue(dst, v, syntax.FromOldArray(reply.Body))
	case value.Double:
		return v.AppendDouble(dst, reply.Body)
	case value.Keyed:
		return appendKeyed(dst, v, reply)
	case value.Array, value.Map, value.Set, value.Pairs:
		dst = startAggregate(dst, v, reply.Kind, count(reply.Elements()))
		paired, first := reply.Kind == value.Pairs && v == resp.V3, true
		for e := range reply.Elements() {
			if paired && first {
				dst = resp.AppendArray(dst, 2)
			}
			first = !first
			if e.Failed() { // even in the node's own words, it does not speak for the whole write
				dst = resp.AppendError(dst, shownError(e.Message()))
			} else {
				dst = AppendValue(dst, v, e)
			}
		}
		return dst
	case value.Error:
		return resp.AppendError(dst, shownError(reply.Message()))
	}
	if !reply.Failed() {
		return AppendFailure(dst, "ERR this node cannot show the reply; upgrade it")
	}
	return resp.AppendError(dst, reply.Message())
}

func appendKeyed(dst []byte, v resp.Version, reply value.Value) []byte {
	if v != resp.V3 {
		return AppendValue(dst, v, value.WithBody(value.Array, reply.Body))
	}
	dst = v.AppendMap(dst, count(reply.Elements()))
	for pair := range reply.Elements() {
		for e := range pair.Elements() {
			dst = AppendValue(dst, v, e)
		}
	}
	return dst
}

func startAggregate(dst []byte, v resp.Version, kind value.Kind, elements int) []byte {
	switch {
	case kind == value.Map:
		return v.AppendMap(dst, elements/2)
	case kind == value.Set:
		return v.AppendSet(dst, elements)
	case kind == value.Pairs && v == resp.V3:
		return resp.AppendArray(dst, elements/2)
	}
	return resp.AppendArray(dst, elements)
}

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

// ShownSize returns the most that a value takes in a reply.
func ShownSize(reply value.Value) int {
	size := ArgHeader
	switch {
	case reply.Kind == value.OldArray:
		return ShownSize(syntax.FromOldArray(reply.Body))
	case reply.Kind.IsAggregate():
		for e := range reply.Elements() {
			size += ShownSize(e)
			if reply.Kind == value.Pairs {
				size += len("*2\r\n") / 2
			}
		}
	case reply.Failed():
		size += len(scriptMark) + len(reply.Message())
	case reply.Kind == value.Integer:
		size += len("-9223372036854775808")
	default:
		size += len(reply.Body)
	}
	return size
}

func count[T any](all iter.Seq[T]) (n int) {
	for range all {
		n++
	}
	return n
}
