package eval_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

func TestAnEvaluatorKeepsNoLargeReplyOfARead(t *testing.T) {
	g, large := newGroup(), strings.Repeat("x", 900_000)
	g.expect(t, "HSET {a}h f "+large+" -> :1", "SET {a}s "+large+" -> +OK")
	all, _ := parse("HGETALL {a}h")
	get, _ := parse("GET {a}s")
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	for name, read := range map[string]func(*eval.Evaluator){
		"a read":               func(e *eval.Evaluator) { e.Read(g.KV, nil, all.Query, 0) },
		"one that is too long": func(e *eval.Evaluator) { e.ReadInEntry(g.KV, nil, all.Query, 1000) },
		"a measured one":       func(e *eval.Evaluator) { e.MeasureRead(g.KV, syntax.Join([]command.Query{get.Query})) },
	} {
		replicas, before := make([]eval.Evaluator, 32), heap()
		for i := range replicas {
			read(&replicas[i])
		}
		if each := (heap() - before) / int64(len(replicas)); each > 100<<10 {
			t.Errorf("%s leaves %d bytes in each replica", name, each)
		}
		runtime.KeepAlive(replicas)
	}
}
