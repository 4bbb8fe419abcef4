package api

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

func TestScriptsBehindACancelledOneAreCaught(t *testing.T) {
	r := start(t)
	var caught []uint64
	r.with(func() {
		r.override = func(r *request.Request) {
			r.Outcome, caught = outcome.Refusal(outcome.Cancelled), append(caught, r.CaughtBy)
		}
	})
	c := r.dial()
	m := cluster.Map{Groups: slices.Repeat([]cluster.Group{{Leader: 1, Term: 99}}, testGroups)}
	r.elect(&m, time.Hour)
	c.expect("PING", "PONG") // input that is read late counts from the read before it, which must follow the election
	c.expect("EVAL while(true)do(f)()end 1 a", "-NOTREADY …")
	c.expect("EVAL while(true)do(f)()end 1 a", "-NOTREADY …")
	r.with(func() {
		if !slices.Equal(caught, []uint64{0, 99}) {
			t.Errorf("they are caught by the terms %v", caught)
		}
	})
}

func TestAScriptThatIsReadWithoutALeaderIsCaughtByWhicheverTermComes(t *testing.T) {
	r := start(t)
	m := testMap()
	m.Groups[cluster.GroupOf(cluster.Slot([]byte("a")), testGroups)].Leader = 0
	r.Adopt(m)
	caught := make(chan uint64, 1)
	r.with(func() {
		r.override = func(r *request.Request) {
			r.Outcome = outcome.Refusal(outcome.Cancelled)
			caught <- r.CaughtBy
		}
	})
	for _, source := range []string{"while(true)do(f)()end", "return(ARGV[1]:upper())"} {
		r.dial().expect("EVAL "+source+" 1 a", "-NOTREADY …")
		if term := <-caught; term != request.EndlessTerm {
			t.Errorf("%s is caught by term %d", source, term)
		}
	}
}
