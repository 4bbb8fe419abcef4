package front

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// An outcome comes without its response if that is larger than the room that was
// reserved. The call is then incomplete, and fetches the response from the group's
// store. That keeps it only for the retention period, so calls fetch as early as
// there is room, and many at once. A fetch never changes the outcome.

// QuestionRoom is the room for a response in the answer to FATE or CANCEL. It is part of callCost.
const QuestionRoom = 256

// responseBytes returns the size of all of k's responses, and of those that it lacks.
func (k *Call) responseBytes() (all, lacking int64) {
	for i := range k.Reqs {
		r := &k.Reqs[i]
		if size := r.Outcome.Result.BodySize(); size > 0 {
			all += size
			lacking += size - int64(len(r.Response))
		}
	}
	return all, lacking
}

// canComplete reports whether k lacks responses, and its reply would have room for them.
func (k *Call) canComplete() bool {
	all, lacking := k.responseBytes()
	return lacking > 0 && all <= command.MaxReply
}

// fetchResponses starts the fetches of the ready calls at the front of the queue,
// in order, as far as the account has room for them.
//
// Commands may fill the account, and give no room back until the head has ended.
// So if the head may grow, it always fetches, and the calls behind it do too, up
// to the size of one large response in all.
func (p *Pipeline) fetchResponses(headMayGrow bool) {
	q := &p.queue
	for k := q.nextToFetch(); k != nil && k.state == ready; k = q.nextToFetch() {
		if k.incomplete {
			_, size := k.responseBytes()
			excused := headMayGrow && (k == q.head && p.fetchingAside == 0 || p.fetchingAside+q.fetched+size <= LargeReply)
			if !excused && !p.Account.allows(p.Account.Held+size) {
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
func (p *Pipeline) fetchAhead() {
	if k := p.queue.nextToFetch(); k == nil || k.state == ready {
		return
	}
	for e := p.lacking.Front(); e != nil; {
		k := e.Value.(*Call)
		e = e.Next()
		if k.state != ready {
			continue
		}
		_, size := k.responseBytes()
		if !p.Account.allows(p.Out.Unsent()+p.fetchingAside+p.queue.fetched+size) || !p.fetch(k, size) {
			p.recheckSoon()
			return
		}
	}
}

// roomToFetch asks for the room for k's responses. Only the head of the queue gives up
// waiting for it, since the others lose nothing by waiting until they are the head. A small
// response is never given up: it has its room at the latest when the fetches before it have ended.
func (p *Pipeline) roomToFetch(k *Call, size int) roomAnswer {
	isHead := k == p.queue.head
	switch {
	case p.Broken:
		return refused
	case size > LargeReply:
		return p.seekLarge(size)
	case isHead && p.fetchingAside+int64(size) <= smallAnswer:
		return granted
	}
	got := p.seekInTime(size, ForAnswers)
	if got == refused && (!isHead || size <= smallAnswer) {
		return notYet
	}
	return got
}

// fetch asks for the size bytes of responses that k lacks, unless it must wait for their room. It does
// so even if the server is stopping, for the writes have taken effect, and k cannot be dismissed.
func (p *Pipeline) fetch(k *Call, size int64) (started bool) {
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
	for i := range k.Reqs {
		if r := &k.Reqs[i]; wanted && r.LacksResponse() {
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
func (k *Call) waitedToFetch(r *request.Request) time.Duration {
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
