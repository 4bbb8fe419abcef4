package api

import (
	"iter"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// An outcome comes without its response if that is larger than the room that was
// reserved. The call is then incomplete. Once it is at the head of the queue it may
// take all the room it needs, and fetches the response from the group's store.

// questionRoom is the room for a response in the answer to FATE or CANCEL. It is part of callCost.
const questionRoom = 256

// canComplete reports whether k lacks responses, and its reply would have room for them.
func (k *call) canComplete() bool {
	lacking, size := false, int64(0)
	for i := range k.reqs {
		if r := &k.reqs[i]; r.Outcome.Result.Kind == outcome.Stored {
			lacking, size = lacking || r.LacksResponse(), size+r.Outcome.Result.N
		}
	}
	return lacking && size <= command.MaxReply
}

// fetchResponses asks for the responses that k lacks. It does so even if the server
// is stopping, for the writes have taken effect, and k cannot be dismissed.
func (c *conn) fetchResponses(k *call) {
	owner := &countdown{call: k}
	k.state, k.slot = running, noSlot
	for i := range k.reqs {
		r := &k.reqs[i]
		if !r.LacksResponse() {
			continue
		}
		c.guess.learn(int(r.Outcome.Result.N))
		*r = request.Request{
			Kind: request.Fate, Group: r.Group, Owner: owner,
			ID: r.ID, Term: request.EndlessTerm, ResponseRoom: command.MaxResponse,
		}
		owner.left.Add(1)
		c.batch = append(c.batch, r)
	}
}

// appendOutcomeResult appends the reply of r's write, which is committed.
func appendOutcomeResult(dst []byte, v resp.Version, r *request.Request) []byte {
	if r.Outcome.Result.Kind != outcome.Stored {
		return appendResult(dst, v, r.Outcome.Result)
	}
	dst = resp.AppendArray(dst, count(r.Response.All()))
	for e := range r.Response.All() {
		dst = appendElement(dst, v, e)
	}
	return dst
}

func appendElement(dst []byte, v resp.Version, e command.Element) []byte {
	switch {
	case e.Result.Kind != 0:
		return appendResult(dst, v, e.Result)
	case e.Items == nil:
		return append(dst, e.Reply...)
	case e.Format == 0 || int(e.Format) >= len(readFormats):
		return appendFailure(dst, "ERR this node cannot show the answer to this read; upgrade it")
	}
	return readFormats[e.Format].form(dst, v, count(e.Items.All()), e.Items)
}

func count[T any](all iter.Seq[T]) (n int) {
	for range all {
		n++
	}
	return n
}
