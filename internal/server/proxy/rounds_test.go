package proxy

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

func TestNoBatchBeginsWithoutTimeForARoundAndItsCancellation(t *testing.T) {
	const timeout, round, came = 2500 * time.Millisecond, 300 * time.Millisecond, time.Minute
	up := upstream{timeout: timeout}
	for now := came; now < came+2*timeout; now += 50 * time.Millisecond {
		up.rounds.note(now-round, now)
		left := up.deadline(came, now) - now
		if left > 0 && (left < 2*round || now+left > came+timeout*9/8) || left <= 0 && now < came+timeout/2 {
			t.Errorf("a batch that begins after %v has %v left", now-came, left)
		}
	}
}

func TestReadsInTheGeneralFormShareABatch(t *testing.T) {
	q, _ := syntax.Named([]byte("hlen")).Query(nil, [][]byte{nil, []byte("h")})
	reads := slices.Repeat([]*request.Request{{Kind: request.Read, Query: q}}, 100)
	if n := together(reads, maxParts); n != len(reads) {
		t.Errorf("the batch has %d of %d", n, len(reads))
	}
}

// An entry has room for fewer scripts than a batch, so each full sequence ends early.
func TestAPipelineOfShortScriptsTakesFewRounds(t *testing.T) {
	const scripts = 3000
	eval := syntax.Commands[slices.IndexFunc(syntax.Commands, func(c *syntax.Command) bool { return c.Name == "eval" })]
	w, err := eval.Write(nil, [][]byte{[]byte("eval"), []byte("return redis.call('incr', KEYS[1])"), []byte("1"), []byte("n")})
	if err != nil {
		t.Fatal(err)
	}
	var reqs []*request.Request
	n, finished := new(moodyNode), make(owner, scripts)
	for range scripts {
		reqs = append(reqs, &request.Request{Kind: request.Write, Write: w, Owner: finished})
	}
	startBackend(t, n).Submit(reqs)
	entries := map[uint64]bool{}
	for i := range int64(scripts) {
		o := (<-finished).Outcome
		if o.Status != outcome.Committed || o.Result.N != i+1 {
			t.Fatalf("script %d got %+v", i+1, o)
		}
		entries[o.Position.Index] = true
	}
	if len(entries) > 5 {
		t.Errorf("%d scripts took %d rounds", scripts, len(entries))
	}
}
