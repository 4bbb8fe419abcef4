package api

import (
	"iter"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// An outcome comes without its response if that is larger than the room that was
// reserved. The call is then incomplete, and fetches the response from the group's
// store. That keeps it only for the retention period, so calls fetch as early as
// there is room, and many at once. A fetch never changes the outcome.

// questionRoom is the room for a response in the answer to FATE or CANCEL. It is part of callCost.
const questionRoom = 256

// responseBytes returns the size of all of k's responses, and of those that it lacks.
func (k *call) responseBytes() (all, lacking int64) {
	for i := range k.reqs {
		r := &k.reqs[i]
		if size := r.Outcome.Result.BodySize(); size > 0 {
			all += size
			lacking += size - int64(len(r.Response))
		}
	}
	return all, lacking
}

// canComplete reports whether k lacks responses, and its reply would have room for them.
func (k *call) canComplete() bool {
	all, lacking := k.responseBytes()
	return lacking > 0 && all <= command.MaxReply
}

// fetchResponses starts the fetches of the ready calls at the front of the queue,
// in order, as far as the account has room for them.
//
// Commands may fill the account, and give no room back until the head has ended.
// So if the head may grow, it always fetches, and the calls behind it do too, up
// to the size of one large response in all.
func (p *pipeline) fetchResponses(headMayGrow bool) {
	q := &p.queue
	for k := q.nextToFetch(); k != nil && k.state == ready; k = q.nextToFetch() {
		if k.incomplete {
			_, size := k.responseBytes()
			excused := headMayGrow && (k == q.head && p.fetchingAside == 0 || p.fetchingAside+q.fetched+size <= largeReply)
			if !excused && !p.account.allows(p.account.held+size) {
				if p.fetchingAside > 0 { // which may not end soon
					p.recheckSoon()
				}
				return
			}
			if !p.fetch(k, size) {
				return
			}
		}
		q.passed = k
	}
}

// fetchAhead starts the fetches of calls that are ready behind one that is not. That one may wait for
// another group until their responses have expired. Commands do not count against their room, since
// those that fill the account may not be able to end first.
func (p *pipeline) fetchAhead() {
	if k := p.queue.nextToFetch(); k == nil || k.state == ready {
		return
	}
	for e := p.lacking.Front(); e != nil; {
		k := e.Value.(*call)
		e = e.Next()
		if k.state != ready {
			continue
		}
		_, size := k.responseBytes()
		if !p.account.allows(p.out.unsent()+p.fetchingAside+p.queue.fetched+size) || !p.fetch(k, size) {
			p.recheckSoon()
			return
		}
	}
}

// roomToFetch asks for the room for k's responses. Only the head of the queue gives up
// waiting for it, since the others lose nothing by waiting until they are the head. A small
// response is never given up: it has its room at the latest when the fetches before it have ended.
func (p *pipeline) roomToFetch(k *call, size int) roomAnswer {
	isHead := k == p.queue.head
	switch {
	case p.broken:
		return refused
	case size > largeReply:
		return p.seekLarge(size)
	case isHead && p.fetchingAside+int64(size) <= smallAnswer:
		return granted
	}
	got := p.seekInTime(size, forAnswers)
	if got == refused && (!isHead || size <= smallAnswer) {
		return notYet
	}
	return got
}

// fetch asks for the size bytes of responses that k lacks, unless it must wait for their room. It does
// so even if the server is stopping, for the writes have taken effect, and k cannot be dismissed.
func (p *pipeline) fetch(k *call, size int64) (started bool) {
	got := p.roomToFetch(k, int(size))
	if got == notYet {
		p.recheckSoon()
		return false
	}
	wanted := got == granted
	if wanted {
		k.fetched = size
		p.queue.fetched += size
		p.recount(k)
	} else if k.kind() == request.Fate {
		k.form = noRoomForm
	}
	p.lacking.Remove(k.lacking)
	k.state, k.lacking = fetching, nil

	all := &countdown{call: k}
	all.left.Store(1) // for this function, so that k also finishes if nothing is asked
	for i := range k.reqs {
		if r := &k.reqs[i]; wanted && r.LacksResponse() {
			p.guess.learn(int(r.Outcome.Result.N))
			all.left.Add(1)
			fetch := request.Fetch(r, fetcher{r, all})
			fetch.Waited = k.waitedToFetch(r)
			p.batch = append(p.batch, fetch)
		}
	}
	all.Finished(nil)
	return true
}

// waitedToFetch returns how much of a proxy's timeout is gone when the fetch for r begins. A wait for room does not count, since a
// client that reads slowly is still owed its replies. But it does behind a fetch that has failed, or their timeouts would add up.
func (k *call) waitedToFetch(r *request.Request) time.Duration {
	if k.pipeline.fetchFailed > k.came {
		return k.age()
	}
	return r.Waited
}

// A fetcher owns the fetch of one request's response.
type fetcher struct {
	request *request.Request
	all     *countdown
}

func (f fetcher) Finished(fetch *request.Request) {
	if fetch.Outcome == f.request.Outcome {
		f.request.Response = fetch.Response
	}
	f.all.Finished(fetch)
}

// appendOutcomeResult appends the reply of r's write, which is committed.
func appendOutcomeResult(dst []byte, v resp.Version, r *request.Request) []byte {
	switch kind := r.Outcome.Result.Kind; {
	case r.LacksResponse() && (kind == value.Array || kind == value.OldArray):
		return appendFailure(dst, errResponseGone)
	case r.LacksResponse() && kind == value.Error:
		return appendFailure(dst, errMessageGone)
	case r.LacksResponse() || kind == 0:
		return appendFailure(dst, errResultGone)
	}
	return appendValue(dst, v, r.Reply())
}

// appendValue appends a reply in a version of RESP.
func appendValue(dst []byte, v resp.Version, reply value.Value) []byte {
	switch reply.Kind {
	case value.OK:
		return appendOK(dst)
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
		return appendValue(dst, v, syntax.FromOldArray(reply.Body))
	case value.Double:
		return v.AppendDouble(dst, reply.Body)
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
				dst = appendValue(dst, v, e)
			}
		}
		return dst
	case value.Error:
		return resp.AppendError(dst, shownError(reply.Message()))
	}
	if !reply.Failed() {
		return appendFailure(dst, "ERR this node cannot show the reply; upgrade it")
	}
	return resp.AppendError(dst, reply.Message())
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

// shownSize returns the most that a value takes in a reply.
func shownSize(reply value.Value) int {
	size := argHeader
	switch {
	case reply.Kind == value.OldArray:
		return shownSize(syntax.FromOldArray(reply.Body))
	case reply.Kind.IsAggregate():
		for e := range reply.Elements() {
			size += shownSize(e)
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
