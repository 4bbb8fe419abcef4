package proxy

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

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
