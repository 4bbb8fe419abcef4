package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A lostGroup is an Upstream that keeps what it is sent, and its Dates.
type lostGroup struct {
	olderGroup
	Dates
	sent []*Batch
}

func (*lostGroup) Level() cluster.Level                   { return cluster.NewestLevel }
func (*lostGroup) Known(cluster.GroupID) bool             { return true }
func (*lostGroup) Refresh(cluster.GroupID, time.Duration) {}
func (*lostGroup) Forget(cluster.GroupID)                 {}

func (u *lostGroup) Send(_ time.Duration, b *Batch, _ bool) { u.sent = append(u.sent, b) }

// It may have committed, and the next would have another ID.
func TestTheWritesOfASequenceInDoubtAreNotSentAgain(t *testing.T) {
	for _, status := range []outcome.Status{outcome.Unknown, outcome.Expired, outcome.Ahead} {
		var writes []*request.Request
		for range 2 {
			w := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("n"), N: 1})
			writes = append(writes, &request.Request{Kind: request.Write, Write: w, Owner: nobody{}})
		}
		u := new(lostGroup)
		up := &Relay{Upstream: u, Dates: u, Timeout: time.Second, Counts: new(Counts)}
		up.Submit(slices.Clone(writes))
		if len(u.sent) != 1 || len(u.sent[0].reqs) != len(writes) {
			t.Fatal("the writes were not sent as one sequence")
		}
		u.sent[0].Finished(Report{Outcome: outcome.Outcome{Status: status}, Attempts: 2, Trouble: outcome.CutOff}, nil)
		for _, w := range writes {
			if len(u.sent) > 1 || w.Outcome.Status != outcome.Unknown {
				t.Errorf("after %v, a write got %v, and %d sequences were sent", status, w.Outcome, len(u.sent))
			}
		}
	}
}
