package eval_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// The replies are compared with Valkey's in package e2e. These tests are of what Valkey lacks.

// fill returns the HSETs that give key the fields f0, f1 and so on.
func fill(key string, fields int) (lines []string) {
	for first := 0; first < fields; first += 2000 {
		line := []string{"HSET", key}
		for i := first; i < min(first+2000, fields); i++ {
			line = append(line, fmt.Sprint("f", i), "v")
		}
		lines = append(lines, strings.Join(line, " "))
	}
	return lines
}

func (g *group) fill(key string, fields int) {
	for _, line := range fill(key, fields) {
		g.do(line)
	}
}

// sweep applies empty entries for as long as the state asks for them, and returns their number.
func (g *group) sweep() (entries int) {
	for ; g.KV.NextExpiry() == g.KV.Stopwatch()+1; entries++ {
		g.begin(kv.Stamp{})
		g.KV.Tidy()
	}
	return entries
}

// expectWon runs lines of the form "write -> won" or "write -> lost".
func (g *group) expectWon(t *testing.T, lines ...string) {
	t.Helper()
	for _, line := range lines {
		words, want, _ := strings.Cut(line, " -> ")
		if q, _ := parse(words); g.write(q.Write).Won() != (want == "won") {
			t.Errorf("%s has not %s", words, want)
		}
	}
}

func TestHashWritesSayWhetherTheyHaveWon(t *testing.T) {
	newGroup().expectWon(t, "HSET h a 1 -> won", "HSET h a 1 -> won", "HSETNX h a 2 -> lost", "HSETNX h b 2 -> won", "HMSET h a 1 -> won",
		"HINCRBY h a -1 -> won", "HINCRBYFLOAT h a 0 -> won", "HDEL h c -> lost", "HDEL h a c -> won")
}

func TestALargeHashEndsAtOnceAndIsFreedLater(t *testing.T) {
	for _, end := range []string{"DEL h", "PEXPIRE h 5", "SET h x", "SET h x PXAT 1", "RENAME s h", "COPY s h REPLACE", "RENAME small h"} {
		g := newGroup()
		g.expect(t, "SET s x -> +OK", "HSET small a 1 -> :1")
		g.fill("h", 5000)
		q, _ := parse(end)
		if effects, _ := new(eval.Evaluator).Run(g.KV, q.Write); len(effects) > 4 {
			t.Errorf("%s has %d effects", end, len(effects))
		}
		g.write(q.Write)
		g.begin(kv.Stamp{Time: epoch + 5})
		g.do("DEL h s small")
		g.expect(t, "HSET h f7 new -> :1", "HGETALL h -> [$f7 $new]", "HDEL h f7 -> :1", "EXISTS h -> :0")
		if entries := g.sweep(); entries < 5 || g.KV.Use().Keys != 0 || g.KV.Stats().Keys != 0 {
			t.Errorf("after %s and %d entries, %+v are left", end, entries, g.KV.Stats())
		}
	}
}

func TestAHashThatIsKeptKeepsItsRows(t *testing.T) {
	g := newGroup()
	g.fill("a", 300)
	g.expect(t, "PEXPIRE a 5 -> :1", "COPY a brief -> :1", "RENAME a b -> +OK", "PERSIST b -> :1", "COPY b c -> :1", "PEXPIRE c 5 -> :1", "PEXPIRE c 50 -> :1")
	g.expect(t, "HSET d x 1 -> :1", "PEXPIRE d 5 -> :1")
	g.fill("d", 300)
	g.begin(kv.Stamp{Time: epoch + 5})
	g.sweep()
	g.expect(t, "HGET b f299 -> $v", "HGET c f0 -> $v", "EXISTS brief d -> :0", "DEL b -> :1")

	other := kv.NewRegrouped(0, kv.Heap, 7, epoch+9000)
	other.Inherit(g.KV.Issued())
	g.KV.Distribute(func(int) *kv.State { return other })
	g.KV = other
	g.begin(kv.Stamp{Stopwatch: epoch + 9044})
	g.expect(t, "HGET c f0 -> $v", "HLEN c -> :300", "PTTL c -> :1")
	g.begin(kv.Stamp{Stopwatch: epoch + 9045})
	g.KV.Tidy()
	if g.sweep(); g.KV.Use().Keys != 0 {
		t.Errorf("%d bytes are left", g.KV.Use().Keys)
	}
}

func TestTheSweepKeepsUpWithinOneEntry(t *testing.T) {
	g := newGroup()
	g.fill("h", 4000)
	one := g.KV.Use().Keys
	for range 10 {
		g.do("DEL h")
		g.fill("h", 4000)
	}
	if use := g.KV.Use().Keys; use > one*3/2 {
		t.Errorf("the hash takes %d bytes, and the state %d", one, use)
	}
}

func TestLimitsOfHashes(t *testing.T) {
	g := newGroup()
	g.fill("big", 30_000)
	g.expect(t, "COPY big copy -> -ERR too much work: a write or transaction may change 20,000 members…", "EXISTS copy -> :0",
		"HRANDFIELD big -9223372036854775807 -> -ERR too much work: a command or transaction may read 250,000 members…")
	for what, lines := range map[string][]string{"change": fill("new", 22_000), "read": slices.Repeat([]string{"HSCAN big 0 COUNT 4000 MATCH x"}, 70)} {
		if got := g.exec(append(lines, "DEL big")...); !strings.Contains(got, "may "+what) {
			t.Errorf("a transaction past the limit gave %.80s", got)
		}
	}
	g.expect(t, "EXISTS new -> :0", "HLEN big -> :30000")

	largest, name := strings.Repeat("v", command.MaxValue), strings.Repeat("n", command.MaxValue/2)
	for i := range 5 {
		g.expect(t, fmt.Sprint("HSET wide ", i, " ", largest, " -> :1"))
	}
	g.expect(t, "HGETALL wide -> -ERR reply too large…", "HMGET wide 0 1 2 3 -> -ERR reply too large…", "HSTRLEN wide 4 -> :1048576",
		"HSET wide ok 1 5 v"+largest+" -> -ERR value too large…", "HSET wide "+name+" "+name+" -> -ERR value too large…", "HLEN wide -> :5",
		"HSET wide "+name+" 1 -> :1", "HINCRBY wide "+name+" 1 -> :2", "HEXISTS wide "+name+"n -> :0",
		"HSCAN wide 0 COUNT 99 MATCH *"+name[:100]+"x -> -ERR too much work…")
}

func TestAFullGroupLetsHashesShrink(t *testing.T) {
	for _, fields := range []int{3, 300} {
		g := newGroup()
		g.fill("h", fields)
		g.begin(kv.Stamp{Full: true})
		g.expect(t, "HSET h new 1 -> -OOM…", "HSET h f0 longer -> -OOM…", "HSET other a 1 -> -OOM…",
			"HSET h f0 w -> :0", "HDEL h f1 -> :1", "PEXPIRE h 99 -> :1", "DEL h -> :1")
		g.begin(kv.Stamp{})
		g.fill("h", fields)
		g.expectPriority(t, kv.Releases, "DEL h")
	}
}

func TestAChangedFieldEndsAWatchAndReachesTheFeed(t *testing.T) {
	for _, fields := range []int{3, 300} {
		g := newGroup()
		g.fill("h", fields)
		var fed []string
		g.Watcher = func(_ outcome.Position, _ effect.Kind, key []byte, k kv.Key) {
			fed = append(fed, fmt.Sprint(string(key), " ", k.Type))
		}
		for line, want := range map[string]value.Kind{"HSET h f0 v": value.NilArray, "HDEL h f1": value.NilArray, "HDEL h none": value.Array, "HSETNX h f0 w": value.Array} {
			guards := command.Guards(nil).With([]byte("h"), uint64(g.write(command.NewWatch(nil, []byte("h"))).N))
			g.do(line)
			if got := g.write(command.NewMulti(nil, guards, nil)); got.Kind != want {
				t.Errorf("after %s, EXEC gave %s", line, show(got))
			}
		}
		if !slices.Equal(fed, []string{"h hash", "h hash"}) {
			t.Errorf("the feed got %q", fed)
		}
	}
}

func TestAScanFindsEachFieldThatStaysOnce(t *testing.T) {
	g := newGroup()
	g.fill("h", 1000)
	seen, steps := map[string]int{}, 0
	for cursor := "0"; steps == 0 || cursor != "0"; steps++ {
		q, _ := parse("HSCAN h " + cursor + " COUNT 7")
		reply := slices.Collect(syntax.Numbered(q.Format).Reply(new(eval.Evaluator).Read(g.KV, nil, q.Query, 0)).Elements())
		cursor = string(reply[0].Body)
		for pair := range slices.Chunk(slices.Collect(reply[1].Elements()), 2) {
			seen[string(pair[0].Body)]++
			g.do("HDEL h " + string(pair[0].Body))
		}
		g.do(fmt.Sprint("HSET h new", steps, " v"))
	}
	maps.DeleteFunc(seen, func(name string, times int) bool { return name[0] != 'f' || times != 1 })
	if len(seen) != 1000 || steps < 1000/7 {
		t.Errorf("it saw %d fields once, in %d steps", len(seen), steps)
	}
}

func TestRandomFieldsVaryInAnIdleGroup(t *testing.T) {
	g := newGroup()
	g.fill("h", 5)
	var e eval.Evaluator
	q, _ := parse("HRANDFIELD h")
	seen := map[string]bool{}
	for range 200 {
		seen[string(e.Read(g.KV, nil, q.Query, 0))] = true
	}
	if len(seen) != 5 {
		t.Errorf("it drew %d of 5 fields", len(seen))
	}
}

func TestScriptsLackHashesBeforeTheUpgradeIsFinal(t *testing.T) {
	g := &group{Machine: machine.Of(kv.New(0, kv.Heap, 1))}
	g.KV.Begin(1, 1, kv.Stamp{Time: epoch, Level: 10, MarksSums: true})
	g.expect(t, "EVAL return(redis.pcall('HSET','h',1,2)) 1 h -> -ERR Unknown Redis command called from script: 'HSET'; a script has those on strings, keys and pools, and TIME")
}
