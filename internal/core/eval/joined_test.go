package eval_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

func TestJoinedReadsAreAnsweredAsEachIsAlone(t *testing.T) {
	g, e := newGroup(), new(eval.Evaluator)
	g.expect(t, "HSET {t}h a 1 -> :1", "SET {t}s x PX 90 -> +OK", "HSET {t}big a "+strings.Repeat("v", command.MaxValue)+" -> :1")
	var queries []command.Query
	for _, line := range []string{"HGET {t}h a", "GETV {t}s", "HGET {t}s a", "EXISTS {t}h {t}none", "HGETALL {t}h", "HVALS {t}big", "GET {t}s"} {
		q, _ := parse(line)
		queries = append(queries, q.Query)
	}
	joined := syntax.Join(queries)
	answers := slices.Collect(syntax.Joined.Reply(e.Read(g.KV, nil, joined, 0)).Elements())
	if len(answers) != len(queries)-1 {
		t.Fatalf("got %d answers, want those up to the large one", len(answers))
	}
	for i, answer := range answers {
		if want := e.Read(g.KV, nil, queries[i], 0); !bytes.Equal(answer.Body, want) {
			t.Errorf("read %d: got %.99q, want %.99q", i, answer.Body, want)
		}
	}

	if err := syntax.CheckQuery(joined, 0, 1, cluster.NewestLevel); err != nil {
		t.Error(err)
	}
	if syntax.CheckQuery(syntax.Join(queries[1:2]), 0, 1, cluster.CollectionLevel-1) == nil {
		t.Error("a node takes it before the upgrade is final")
	}
	otherSlot, _ := parse("HLEN other")
	write, _ := parse("HDEL {t}h a")
	disguised := append(command.NewQuery(nil, command.Evaluated), write.Write.Call()...)
	for i, bad := range []command.Query{joined, otherSlot.Query, disguised, command.NewScan(nil, 0, 1), {byte(command.Evaluated)}, nil} {
		if syntax.CheckQuery(syntax.Join([]command.Query{queries[0], bad}), 0, 1, cluster.NewestLevel) == nil {
			t.Errorf("a node takes bad query %d", i)
		}
	}
}

func TestAGroupThatIsIdleSinceFinalizeAnswersAWholeTransaction(t *testing.T) {
	g := newGroupAtLevel11()
	g.expect(t, "HSET {t}big a "+strings.Repeat("v", command.MaxValue)+" -> :1")
	read, _ := parse("HVALS {t}big")
	e, whole := new(eval.Evaluator), syntax.JoinWhole([]command.Query{read.Query, read.Query})
	count := func(items command.Items) int { return len(slices.Collect(syntax.Joined.Reply(items).Elements())) - 1 }
	if alone, inEntry := count(e.Read(g.KV, nil, whole, 0)), count(e.ReadInEntry(g.KV, nil, whole, command.MaxReply)); alone != 2 || inEntry != 1 {
		t.Errorf("got %d answers, and %d in an entry of level 11; want 2 and 1", alone, inEntry)
	}
}
