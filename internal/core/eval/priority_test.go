package eval_test

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/room"
)

func TestAReleaseKeepsNoLargerReplyThanItFrees(t *testing.T) {
	g := newGroup()
	g.do("SET hold ann")
	g.do("SET map " + strings.Repeat("v", 10_000))
	g.do("SET show " + strings.Repeat("v", 200))
	g.expectPriorities(t, map[string]kv.Priority{
		"GET show;DEL hold":         kv.Releases,
		"GETDEL map":                kv.Releases,
		"GET map;DEL map":           kv.Releases,
		"GET map;DEL hold":          kv.Ordinary,
		"DEL hold;GETDEL map":       kv.Releases,
		"DEL hold;SET map v XX":     kv.Releases,
		"DEL hold;SET map v XX GET": kv.Confirms,
	})
	g.begin(kv.Stamp{Short: room.Outcomes | room.Reserve})
	g.expectPriorities(t, map[string]kv.Priority{
		"GET show;DEL hold":          kv.Ordinary,
		"GET show;DEL show":          kv.Releases,
		"DEL hold;DEL b;DEL c;DEL d": kv.Releases,
	})
}

// expectPriorities checks transactions, whose commands are joined by semicolons.
func (g *group) expectPriorities(t *testing.T, cases map[string]kv.Priority) {
	t.Helper()
	for lines, want := range cases {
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
