package proxy

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func TestAReplyIsFetchedThoughItsWriteHasUsedAllItsTime(t *testing.T) {
	b, finished := startBackend(t, new(moodyNode)), make(owner, 1)
	w := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("n"), N: 1})
	b.Submit([]*request.Request{{Kind: request.Write, Write: w, Owner: finished}})
	write := <-finished
	write.Outcome.Result = value.Head{Kind: value.Array, N: 2000}
	fetch := request.Fetch(write, finished)
	fetch.Waited = b.relay.Longest()
	b.Submit([]*request.Request{fetch})
	if r := <-finished; r.Outcome.Status != outcome.Committed {
		t.Errorf("got %v, %v", r.Outcome, r.Rejected)
	}
}
