package proxy

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/network/engine"
)

func TestAReplyIsFetchedThoughItsWriteHasUsedAllItsTime(t *testing.T) {
	b, finished := startBackend(t, new(moodyNode)), make(owner, 1)
	w := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("n"), N: 1})
	b.Submit([]*request.Request{{Kind: request.Write, Write: w, Owner: finished}})
	write := <-finished
	write.Outcome.Result = value.Head{Kind: value.Array, N: 2000}
	fetch := request.Fetch(write, finished)
	fetch.Waited = b.upstream.longest()
	b.Submit([]*request.Request{fetch})
	if r := <-finished; r.Outcome.Status != outcome.Committed {
		t.Errorf("got %v, %v", r.Outcome, r.Rejected)
	}
}

func TestAFetchThatTimesOutAtASlowGroupIsMadeAgain(t *testing.T) {
	b, finished := startBackend(t, new(moodyNode)), make(owner, 1)
	w := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("n"), N: 1})
	b.Submit([]*request.Request{{Kind: request.Write, Write: w, Owner: finished}})
	write := <-finished
	for _, trouble := range []outcome.Reason{outcome.Overloaded, outcome.CutOff} {
		l := new(lineTable).enter(request.Fetch(write, finished), &b.upstream, nil)[0]
		l.batch.reqs = l.queue
		l.batch.endFetch(engine.Report{Outcome: outcome.Outcome{Status: outcome.Unknown}, Trouble: trouble}, nil)
		if r := <-finished; (r.Outcome.Status == outcome.Committed) != (trouble == outcome.Overloaded) {
			t.Errorf("after %v, got %v", trouble, r.Outcome)
		}
	}
}

func TestAFetchAtASlowGroupEndsWithinItsWritesTimeout(t *testing.T) {
	marked := mark.OpenBug(t, "edge-8", "after its write's time was up")
	t.Parallel()
	node := new(moodyNode)
	b, finished := startBackend(t, node), make(owner, 1)
	w := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("n"), N: 1})
	b.Submit([]*request.Request{{Kind: request.Write, Write: w, Owner: finished}})
	fetch := request.Fetch(<-finished, finished)
	node.mu.Lock() // so it answers nothing
	defer node.mu.Unlock()

	// The first try's report is given, since on a busy machine the engine could take this for an outage.
	up := &upstream{engine: b.upstream.engine, timeout: time.Second, dates: b.upstream.dates, counts: new(counts)}
	l, due := new(lineTable).enter(fetch, up, nil)[0], up.engine.Now()
	l.batch.reqs, fetch.Came = l.queue, due-up.longest()
	l.batch.endFetch(engine.Report{Outcome: outcome.Outcome{Status: outcome.Unknown}, Trouble: outcome.Overloaded}, nil)
	<-finished
	if late := up.engine.Now() - due; late > up.timeout/2 {
		marked.Errorf("the fetch ended %v after its write's time was up", late)
	}
}
