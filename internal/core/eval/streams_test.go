package eval_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/lab/family"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// The replies are compared with Valkey's in package e2e. These tests are of what Valkey lacks, or does otherwise.

// fillStream gives key the entries 1-0 to n-0, with values of that size.
func (g *group) fillStream(key string, n, size int) {
	for i := range n {
		g.do(fmt.Sprint("XADD ", key, " ", i+1, " f ", strings.Repeat("v", size)))
	}
}

func (g *group) reply(words []string) value.Value {
	var args [][]byte
	for _, word := range words {
		args = append(args, []byte(word))
	}
	c := syntax.Named(args[0])
	if c.Reads {
		q, _ := c.Query(nil, args)
		return c.Reply(new(eval.Evaluator).Read(g.KV, nil, q, 0))
	}
	w, _ := c.Write(nil, args)
	return g.write(w)
}

// Nothing else deletes the key, so the streams get more blocks than in a mixed load.
func TestStreamsFollowTheirModel(t *testing.T) {
	streams := family.All[slices.IndexFunc(family.All, func(f *family.Family) bool { return f.Type == "stream" })]
	for seed := range uint64(40) {
		g, m, draw := newGroup(), family.Model{}, family.Generator{Rand: rand.New(rand.NewPCG(seed, 0)), Keys: []string{"s"}}
		for range 300 {
			words := draw.Expand(streams, streams.Forms[draw.IntN(len(streams.Forms))], "s")
			if got := family.ReplyOf(g.reply(words)); !m.Do(words, got) {
				t.Fatalf("seed %d: %.40q got %.500v", seed, words, got)
			}
		}
	}
}

func TestStreamWritesSayWhetherTheyHaveWon(t *testing.T) {
	newGroup().expectWon(t, "XADD s NOMKSTREAM 1 a b -> lost", "XADD s 1 a b -> won", "XGROUP CREATE s g 0 -> won", "XTRIM s MAXLEN 1 -> lost",
		"XREADGROUP GROUP g c STREAMS s > -> won", "XREADGROUP GROUP g c STREAMS s > -> lost", "XCLAIM s g d 99 1 -> lost", "XCLAIM s g d 0 1 -> won",
		"XAUTOCLAIM s g c 99 0 -> lost", "XAUTOCLAIM s g c 0 0 -> won", "XGROUP DELCONSUMER s g d -> won", "XGROUP DELCONSUMER s g d -> lost",
		"XACK s g 1 -> won", "XACK s g 1 -> lost", "XDEL s 2 -> lost", "XDEL s 1 -> won")
}

func TestTheIDsOfAStreamNeverGoBack(t *testing.T) {
	g := newGroup()
	g.expect(t, "XADD s * a b -> $1800000000000-0", "XADD s * a b -> $1800000000000-1")
	g.begin(kv.Stamp{Time: epoch + 500, Excess: 9000}) // most clocks have been set back
	g.expect(t, "DEL s -> :1", "XADD s * a b -> $1800000000500-0")
	g.KV.Reopen(epoch, 0) // the lost writes may have had somewhat later IDs
	g.begin(kv.Stamp{})
	q, _ := parse("XADD s * a b")
	if _, id := new(eval.Evaluator).Run(g.KV, q.Write); show(id) != "$1800000001500-0" {
		t.Errorf("after a restore, the ID is %s", show(id))
	}
}

func TestPendingEntriesAgeByTheGroupsClock(t *testing.T) {
	g := newGroup()
	g.expect(t, "XADD s 1 a b -> $1-0", "XGROUP CREATE s g 0 -> +OK", "XREADGROUP GROUP g c STREAMS s > -> [[$s [[$1-0 [$a $b]]]]]")
	g.begin(kv.Stamp{Time: epoch + 700})
	g.expect(t, "XPENDING s g IDLE 700 - + 9 -> [[$1-0 $c :700 :1]]", "XINFO CONSUMERS s g -> [[$name $c $pending :1 $idle :700 $inactive :700]]",
		"XAUTOCLAIM s g d 701 0 JUSTID -> [$0-0 [] []]", "XAUTOCLAIM s g d 700 0 JUSTID -> [$0-0 [$1-0] []]", "XPENDING s g - + 9 -> [[$1-0 $d :0 :1]]")
}

func TestARoughTrimRemovesWholeBlocks(t *testing.T) {
	g := newGroup()
	g.fillStream("s", 12_000, 48) // ten to a block
	g.expect(t, "XTRIM s MAXLEN ~ 11991 -> :0", "XTRIM s MINID ~ 25 -> :20", "XTRIM s MAXLEN ~ 0 LIMIT 19 -> :10",
		"XTRIM s MAXLEN ~ 0 -> :10000", "XRANGE s - + COUNT 1 -> [[$10031-0…", "XTRIM s MAXLEN ~ 0 LIMIT 0 -> :1970", "EXISTS s -> :1")
}

func TestAnExactTrimTakesTheTimeOfItsSmallerSide(t *testing.T) {
	g := newGroup()
	g.fillStream("s", 42_000, 512) // one to a block
	g.expect(t, "XGROUP CREATE s g 41990 -> +OK", "XREADGROUP GROUP g c COUNT 1 STREAMS s > -> [[$s [[$41991-0…", "PEXPIRE s 500 -> :1",
		"XTRIM s MAXLEN 21000 -> -ERR too much work…", "XLEN s -> :42000", "COPY s t -> -ERR too much work…")
	version := g.KV.Version()
	g.expect(t, "XTRIM s MINID 41901 -> :41900", "XLEN s -> :100", "XRANGE s - + COUNT 1 -> [[$41901-0…", "XPENDING s g -> [:1 $41991-0 $41991-0 [[$c $1]]]")
	if g.sweep(); g.KV.Version()-version > 200 || g.KV.Use().Keys > 100<<10 {
		t.Errorf("it has made %d changes, and left %d bytes", g.KV.Version()-version, g.KV.Use().Keys)
	}
	g.begin(kv.Stamp{Time: epoch + 500})
	g.KV.Tidy()
	if g.sweep(); g.KV.Use().Keys != 0 {
		t.Errorf("%d bytes outlive the stream", g.KV.Use().Keys)
	}
}

func TestAFullGroupLetsStreamsShrink(t *testing.T) {
	g := newGroup()
	g.fillStream("s", 5000, 250)
	g.expect(t, "XGROUP CREATE s g 0 -> +OK", "XREADGROUP GROUP g c COUNT 2 STREAMS s > -> [[$s…")
	g.begin(kv.Stamp{Full: true})
	g.expect(t, "XADD s * a b -> -OOM…", "XACK s g 1 -> :1", "XREADGROUP GROUP g c STREAMS s 0 -> [[$s [[$2-0…", "XDEL s 2 4000 -> :2",
		"XTRIM s MAXLEN 9 -> :4989", "XGROUP DESTROY s g -> :1", "XTRIM s MAXLEN 0 -> :9")
}

func TestAConsumerGetsABacklogInPortions(t *testing.T) {
	g := newGroup()
	g.fillStream("s", 12_000, 1)
	g.fillStream("large", 9, 600<<10)
	g.do("XGROUP CREATE s g 0")
	for _, c := range []struct {
		line    string
		entries int
	}{
		{"XREADGROUP GROUP g c STREAMS s >", 4096}, {"XREADGROUP GROUP g c COUNT 9999 STREAMS s >", 4096}, {"XREADGROUP GROUP g c STREAMS s >", 3808},
		{"XREADGROUP GROUP g c STREAMS s 0", 4096}, {"XAUTOCLAIM s g d 0 0 COUNT 9999", 4096}, {"XREAD STREAMS large s 0 0", 2},
	} {
		if got := strings.Count(g.do(c.line), "[$f "); got != c.entries {
			t.Errorf("%s gave %d entries, want %d", c.line, got, c.entries)
		}
	}
	g.expect(t, "XRANGE large - + -> -ERR reply too large…", "XGROUP DESTROY s g -> -ERR too much work…", "XGROUP DELCONSUMER s g d -> :4096", "XGROUP DESTROY s g -> :1",
		"XADD s * f "+strings.Repeat("v", command.MaxValue)+" -> -ERR value too large…", "XLEN s -> :12000")
}

func TestAStreamTakesEarlierIDsAfterXSETID(t *testing.T) {
	g := newGroup()
	g.fillStream("s", 20, 250) // two to a block
	g.expect(t, "XDEL s 20 -> :1", "XSETID s 20 MAXDELETEDID 1 -> +OK", "XSETID s 19 -> +OK",
		"XADD s 19-1 f "+strings.Repeat("v", 600)+" -> $19-1", "XDEL s 19-1 -> :1", "XREVRANGE s + - COUNT 1 -> [[$19-0…")
}

func TestAnAppendTrimsOnlyWhatEveryGroupHasAcknowledged(t *testing.T) {
	g := newGroup()
	add := func(n int) {
		for range n {
			words := [][]byte{[]byte("s"), []byte("f"), make([]byte, 512)} // one to a block
			g.write(command.AppendCall([]byte{byte(command.General)}, eval.AppendKeeping50, 0, 1, 1, words))
		}
	}
	add(100)
	g.expect(t, "XLEN s -> :100", "XGROUP CREATE s fast $ -> +OK", "XGROUP CREATE s slow 0 -> +OK")
	add(1)
	g.expect(t, "XLEN s -> :101", "XREADGROUP GROUP slow c COUNT 9 NOACK STREAMS s > -> [[$s…", "XREADGROUP GROUP slow c COUNT 80 STREAMS s > -> [[$s…",
		"XACK s slow 1800000000000-9 1800000000000-11 -> :2")
	add(1)
	g.expect(t, "XRANGE s - + COUNT 1 -> [[$1800000000000-10 …", "XGROUP DELCONSUMER s slow c -> :78")
	add(1)
	g.expect(t, "XLEN s -> :50")
}

func TestAClaimThatFindsNothingIdleStopsInTime(t *testing.T) {
	g := newGroup()
	g.fillStream("s", 45_000, 1)
	g.do("XGROUP CREATE s g 0")
	for range 11 {
		g.do("XREADGROUP GROUP g c STREAMS s >")
	}
	g.expect(t, "XAUTOCLAIM s g d 60000 0 COUNT 9999 -> [$16385-0 [] []]")
}
