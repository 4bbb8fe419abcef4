package proxy

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/front/relay"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// The writes have come before the proxy hears of the leader, and their rounds would take five election timeouts.
func TestWhatALineCannotCommitInTimeAfterAnElectionIsCancelled(t *testing.T) {
	const writes = 10 * relay.MaxParts
	n, finished := &moodyNode{elections: 1, round: 100 * time.Millisecond}, make(owner, writes+3)
	b, date := startBackend(t, n), n.now()
	add := func(id int, amount int64) *request.Request {
		w := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("n"), N: amount})
		return &request.Request{Kind: request.Write, ID: outcome.NewID(date, 0, uint64(id)<<2), Write: w, Owner: finished}
	}
	b.Submit([]*request.Request{add(writes, 1)})
	earlier := (<-finished).Outcome

	var reqs []*request.Request
	for id := range writes {
		reqs = append(reqs, add(id, 1))
	}
	resend, reuse := add(writes, 1), add(writes, 2)
	read := &request.Request{Kind: request.Read, Query: command.NewQuery(nil, command.Values).With([]byte("n")), Owner: finished}
	reqs = append(reqs, resend, reuse, read)
	for _, r := range reqs {
		r.Waited = 20 * time.Second
	}
	b.Submit(reqs)
	for range reqs {
		<-finished
	}

	committed := 0
	for _, r := range reqs[:writes] {
		if r.Outcome.Status == outcome.Committed {
			committed++
		} else if r.Rejected != nil || r.Outcome != outcome.Refusal(outcome.Cancelled) {
			t.Fatalf("got %v, %v", r.Outcome, r.Rejected)
		}
	}
	if sum := string(slices.Collect(read.Items.All())[0].Value); committed == writes || sum != fmt.Sprint(1+committed) {
		t.Errorf("%d of %d writes committed, and the sum is %s", committed, writes, sum)
	}
	if resend.Outcome != earlier || reuse.Outcome.Status != outcome.Reused {
		t.Errorf("after %v, a resend got %v, and another command under its ID %v", earlier, resend.Outcome, reuse.Outcome)
	}
}

// The first write is served, and the others' time runs out behind it.
func TestWritesWhoseTimeRunsOutInALineThatIsServedGetVerdicts(t *testing.T) {
	n, finished := new(moodyNode), make(owner, 10)
	b := startBackend(t, n)
	var reqs []*request.Request
	for id := range cap(finished) {
		w := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("n"), N: 1})
		reqs = append(reqs, &request.Request{Kind: request.Write, ID: outcome.NewID(n.now(), 0, uint64(id)<<2), Write: w, Owner: finished})
		reqs[id].Waited = b.relay.Timeout * 17 / 16
	}
	reqs[0].Waited, reqs[0].Since = 0, 1 // so it travels alone
	b.Submit(reqs)
	for range reqs {
		<-finished
	}
	if reqs[0].Outcome.Status != outcome.Committed {
		t.Errorf("the first got %v, %v", reqs[0].Outcome, reqs[0].Rejected)
	}
	for _, r := range reqs[1:] {
		if r.Rejected != nil || r.Outcome != outcome.Refusal(outcome.Cancelled) {
			t.Fatalf("got %v, %v", r.Outcome, r.Rejected)
		}
	}
}
