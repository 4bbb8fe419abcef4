package proxy

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// committedWith returns the outcome of a write whose reply has so many bytes.
func committedWith(bytes int64) outcome.Outcome {
	return outcome.Outcome{Status: outcome.Committed, Position: outcome.Position{Term: 1, Index: 1}, Result: value.Head{Kind: value.Bytes, N: bytes}}
}

// The node says unknown to all the questions at once. So the proxy asks them again in one FATE, whose reply would be too large.
func TestAQuestionIsAnsweredThoughOthersHaveLargeRepliesToo(t *testing.T) {
	const questions = 3 * command.MaxReply / command.MaxResponse
	var held []*request.Request
	node, answers := new(moodyNode), false
	sayUnknown := func() {
		for _, r := range held {
			r.Outcome = outcome.Outcome{Status: outcome.Unknown}
			r.Owner.Finished(r)
		}
		held, answers = nil, true
	}
	node.takes = func(r *request.Request) bool {
		if r.ID.IsZero() {
			return false
		} else if answers {
			r.Outcome = committedWith(command.MaxResponse)
			r.Owner.Finished(r)
		} else if held = append(held, r); len(held) == questions {
			sayUnknown()
		}
		return true
	}
	b, finished := startBackend(t, node), make(owner, questions)
	for i := range uint64(questions) {
		b.Submit([]*request.Request{{Kind: request.Fate, ID: outcome.NewID(node.now(), i, i), Owner: finished}})
	}
	defer time.AfterFunc(time.Second, func() { // the proxy may lack the credit to send them all
		node.mu.Lock()
		defer node.mu.Unlock()
		sayUnknown()
	}).Stop()
	for range questions {
		if r := <-finished; r.Outcome.Status != outcome.Committed {
			t.Fatalf("got %v, %v", r.Outcome.Status, r.Rejected)
		}
	}
}

// The node takes longer than the sixteenth of the timeout that is left to the fetch.
func TestAFetchOutlastsItsFirstDeadlineAtASlowGroup(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	node := &moodyNode{takes: func(r *request.Request) bool {
		if !r.ID.IsZero() {
			r.Outcome, r.Response = committedWith(100), make([]byte, 100)
			time.AfterFunc(timeout/6, func() { r.Owner.Finished(r) })
		}
		return !r.ID.IsZero()
	}}
	b, finished := startBackend(t, node), make(owner, 1)
	b.relay.Timeout = timeout
	for range 30 { // on a busy machine, the engine may take the wait for an outage
		fetch := request.Fetch(&request.Request{ID: outcome.NewID(node.now(), 1, 1), Outcome: committedWith(100)}, finished)
		fetch.Waited = b.relay.Longest()
		b.Submit([]*request.Request{fetch})
		if r := <-finished; len(r.Response) == 100 {
			return
		}
	}
	t.Error("each fetch was given up")
}

func TestAWriteThatLacksItsResponseTellsHowLongItTook(t *testing.T) {
	const before, round = time.Second, 50 * time.Millisecond
	node := &moodyNode{takes: func(r *request.Request) bool {
		if !r.ID.IsZero() {
			r.Outcome, r.Response = committedWith(100), make([]byte, 100)
			time.AfterFunc(round, func() { r.Owner.Finished(r) })
		}
		return !r.ID.IsZero()
	}}
	w, finished := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("n"), N: 1}), make(owner, 1)
	startBackend(t, node).Submit([]*request.Request{{Kind: request.Write, Write: w, Waited: before, Owner: finished}})
	if r := <-finished; !r.LacksResponse() || r.Waited < before+round {
		t.Errorf("got %v after %v", r.Outcome, r.Waited)
	}
}
