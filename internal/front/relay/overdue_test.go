package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/settle"
)

// An electedGroup is a steadyGroup that had an election at one second.
type electedGroup struct{ steadyGroup }

func (*electedGroup) Elected(cluster.GroupID) time.Duration { return time.Second }

func (knownDates) Known(cluster.GroupID) bool                      { return true }
func (knownDates) Refresh(cluster.GroupID, time.Duration)          {}
func (knownDates) NewID(cluster.GroupID, time.Duration) outcome.ID { return outcome.NewID(1, 0, 4) }

func TestOnlyAPatientRelaySendsAPlainScriptLongAfterAnElection(t *testing.T) {
	w, err := syntax.Named([]byte("eval")).Write(nil, [][]byte{[]byte("eval"), []byte("return 1"), []byte("1"), []byte("n")})
	if err != nil {
		t.Fatal(err)
	}
	id, none := outcome.NewID(1, 0, 8), outcome.ID{}
	for _, c := range []struct {
		patient bool
		ids     []outcome.ID
		sent    bool
	}{
		{false, []outcome.ID{none}, false},
		{true, []outcome.ID{none}, true},
		{true, []outcome.ID{none, none}, true},
		{true, []outcome.ID{id}, false},
	} {
		u := new(electedGroup)
		u.now = 3 * time.Second
		var scripts []*request.Request
		for _, id := range c.ids {
			scripts = append(scripts, &request.Request{Kind: request.Write, ID: id, Write: w, Waited: u.now, Owner: nobody{}})
		}
		up := &Relay{Upstream: u, Dates: knownDates{}, Timeout: time.Minute, Counts: new(Counts), Patient: c.patient}
		up.Submit(slices.Clone(scripts))

		var out settle.Request[nobody]
		Fill(&out, u.next)
		sent := out.Deadline > u.now && u.next.line.purge == nil && len(u.next.reqs) == len(scripts)
		if sent != c.sent || out.Patient != c.sent {
			t.Errorf("%+v: sent is %v, and Patient %v", c, sent, out.Patient)
		}
	}
}
