package proxy

import (
	"testing"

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
