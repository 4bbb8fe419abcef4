package eval_test

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
)

func TestAReleaseKeepsNoLargerReplyThanItFrees(t *testing.T) {
	g := newGroup()
	g.do("SET hold ann")
	g.do("SET map " + strings.Repeat("v", 10_000))
	for lines, want := range map[string]kv.Priority{
		"GETDEL map":                kv.Releases,
		"GET map;DEL map":           kv.Releases,
		"GET map;DEL hold":          kv.Ordinary,
		"DEL hold;GETDEL map":       kv.Releases,
		"DEL hold;SET map v XX":     kv.Releases,
		"DEL hold;SET map v XX GET": kv.Confirms,
	} {
		var queue command.Queue
		for line := range strings.SplitSeq(lines, ";") {
			q, _ := parse(line)
			queue = queue.With(q)
		}
		if got := new(eval.Evaluator).Priority(g.KV, command.NewMulti(nil, nil, queue), kv.AsTheyAre); got != want {
			t.Errorf("%s: got the priority %d, want %d", lines, got, want)
		}
	}
}
