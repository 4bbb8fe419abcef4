package eval_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
)

// The replies are compared with Valkey's in package e2e. These tests are of what Valkey lacks, or does only with long lists.

func (g *group) fillList(key string, elements int) {
	for first := 0; first < elements; first += 1000 {
		line := []string{"RPUSH", key}
		for i := first; i < min(first+1000, elements); i++ {
			line = append(line, fmt.Sprint("e", i))
		}
		g.do(strings.Join(line, " "))
	}
}

func TestListWritesSayWhetherTheyHaveWon(t *testing.T) {
	newGroup().expectWon(t,
		"LPUSHX l a -> lost", "LPOP l -> lost", "RPOP l 2 -> lost", "LINSERT l AFTER a b -> lost", "RPOPLPUSH l m -> lost", "BLPOP l 0 -> lost", "BZPOPMIN l 0 -> lost",
		"RPUSH l a b c -> won", "LINSERT l AFTER a b -> won", "LINSERT l AFTER x b -> lost", "LREM l 0 x -> lost", "LREM l 1 b -> won", "LSET l 0 x -> won",
		"LPOP l 0 -> lost", "LPOP l 1 -> won", "BLPOP l 0 -> won", "LTRIM l 0 -1 -> won", "LMOVE l l LEFT RIGHT -> won")
}

func TestLimitsOfLists(t *testing.T) {
	g := newGroup()
	g.fillList("l", 300_000)
	for _, line := range []string{"LPOP l 20001", "LTRIM l 20001 -1", "LTRIM l 0 20000", "COPY l m"} {
		g.expect(t, line+" -> -ERR too much work: a write or transaction may change…")
	}
	for _, line := range []string{"LREM l 0 e1", "LPOS l x", "LINSERT l AFTER e299999 x"} {
		g.expect(t, line+" -> -ERR too much work: a command or transaction may read…")
	}
	g.expect(t, "LLEN l -> :300000", "LREM l -1 e200000 -> :1", "LINSERT l AFTER e100000 x -> :300000", "LINDEX l 100001 -> $x", "LPOS l e299990 RANK -1 -> :299990",
		"PEXPIRE l 99 -> :1", "LTRIM l 100000 100200 -> +OK", "LRANGE l 0 2 -> [$e100000 $x $e100001]", "PTTL l -> :99", "LTRIM l 1 0 -> +OK", "EXISTS l -> :0")
	if g.sweep(); g.KV.Use().Keys != 0 {
		t.Errorf("%d bytes are left", g.KV.Use().Keys)
	}
}

func TestATrimIsNotChargedForTheBytesThatItKeeps(t *testing.T) {
	g := newGroup()
	for range 400 {
		g.do("RPUSH l " + strings.Repeat("x", 50_000))
	}
	g.expect(t, "EVAL return(redis.call('LTRIM',KEYS[1],0,99)) 1 l -> +OK", "LLEN l -> :100")
}

func TestATrimThatKeepsLittleLeavesRoomForOtherChanges(t *testing.T) {
	g := newGroup()
	g.fillList("{t}l", 19_000)
	g.fillList("{t}m", 2_000)
	g.expect(t, "EVAL redis.call('LTRIM',KEYS[1],0,99)return(#redis.call('LPOP',KEYS[2],1500)) 2 {t}l {t}m -> :1500", "LLEN {t}l -> :100")
}

// Each way of inserting keeps the order, and takes little memory.
func TestInsertsAtOnePlace(t *testing.T) {
	const inserts = 1500
	dice := rand.New(rand.NewPCG(1, 0))
	for name, c := range map[string]struct {
		rank  func(length int) int
		bytes int64
	}{
		"after the first": {func(int) int { return 1 }, 130}, "before the last": {func(n int) int { return n - 1 }, 130},
		"anywhere": {func(n int) int { return 1 + dice.IntN(n-1) }, 130}, "in the middle": {func(n int) int { return n / 2 }, 400},
	} {
		g, want := newGroup(), []string{"$first", "$last"}
		g.do("RPUSH l first last")
		for i := range inserts {
			rank := c.rank(len(want))
			g.do(fmt.Sprint("LINSERT l BEFORE ", want[rank][1:], " e", i))
			want = slices.Insert(want, rank, fmt.Sprint("$e", i))
		}
		if each := g.KV.Use().Keys / inserts; each > c.bytes {
			t.Errorf("%s: an element takes %d bytes", name, each)
		}
		for len(want) > 1 {
			g.expect(t, "LPOP l -> "+want[0], "RPOP l -> "+want[len(want)-1])
			want = want[1 : len(want)-1]
		}
	}
}

func TestAFullGroupLetsListsShrink(t *testing.T) {
	for _, elements := range []int{30, 900} {
		g := newGroup()
		g.fillList("l", elements)
		g.begin(kv.Stamp{Full: true})
		g.expect(t, "LPUSH l a -> -OOM…", "LINSERT l AFTER e0 a -> -OOM…", "LMOVE l m LEFT LEFT -> -OOM…",
			"LPOP l -> $e0", "BLPOP l 0 -> [$l $e1]", "LREM l 0 e3 -> :1", fmt.Sprint("LTRIM l 0 ", elements/4, " -> +OK"), "LRANGE l 0 1 -> [$e2 $e4]")
	}
}

func TestScriptsLackListsBeforeTheUpgradeIsFinal(t *testing.T) {
	g := &group{Machine: machine.Of(kv.New(0, kv.Heap, 1))}
	g.KV.Begin(1, 1, kv.Stamp{Time: epoch, Level: 10, MarksSums: true})
	for _, name := range []string{"LPUSH", "BLPOP"} {
		g.expect(t, "EVAL return(redis.pcall('"+name+"','l',1)) 1 l -> -ERR Unknown Redis command called from script…")
	}
}
