package eval_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
)

// The replies are compared with Valkey's in package e2e. These tests are of what Valkey lacks, or does only with large sets.

func (g *group) fillSorted(key string, members int) {
	for first := 0; first < members; first += 1000 {
		line := []string{"ZADD", key}
		for i := first; i < first+1000; i++ {
			line = append(line, fmt.Sprint(i%3), fmt.Sprint("m", i))
		}
		g.do(strings.Join(line, " "))
	}
}

func TestSortedSetWritesSayWhetherTheyHaveWon(t *testing.T) {
	newGroup().expectWon(t,
		"ZADD z 1 a -> won", "ZADD z 1 a -> won", "ZADD z NX 2 a -> lost", "ZADD z XX 2 a -> won", "ZADD z GT 1 a -> lost", "ZADD z XX INCR 1 b -> lost",
		"ZINCRBY z -2 a -> won", "ZREM z b -> lost", "ZREMRANGEBYSCORE z 5 6 -> lost", "ZUNIONSTORE d 1 none -> won",
		"ZPOPMIN z 0 -> lost", "ZPOPMIN z -> won", "ZPOPMAX z -> lost", "ZPOPMAX z 2 -> lost", "ZMPOP 1 z MIN -> lost")
}

func TestLimitsOfSortedSets(t *testing.T) {
	g := newGroup()
	g.fillSorted("z", 30_000)
	for _, line := range []string{"ZREMRANGEBYRANK z 0 20000", "ZPOPMIN z 25000", "ZRANGESTORE z z 0 -1", "ZUNIONSTORE d 1 z"} {
		g.expect(t, line+" -> -ERR too much work: a write or transaction may change…")
	}
	g.expect(t, "ZUNION 9 z z z z z z z z z -> -ERR too much work: a command or transaction may read…", "ZINTERCARD 9 z z z z z z z z z LIMIT 5 -> :5",
		"ZRANGE z 0 9 BYSCORE LIMIT -1 5 -> []", "ZCARD z -> :30000", "ZREMRANGEBYRANK z 1 5000 -> :5000", "ZREMRANGEBYSCORE z -inf +inf -> :25000", "EXISTS z -> :0")
	if g.sweep(); g.KV.Use().Keys != 0 {
		t.Errorf("%d bytes are left", g.KV.Use().Keys)
	}
}

func TestLongNamesInARangeCountAsWork(t *testing.T) {
	g := newGroup()
	for i := range 80 {
		g.expect(t, fmt.Sprint("ZADD z 0 ", strings.Repeat("n", command.MaxValue/2), i, " -> :1"))
	}
	g.expect(t, "ZREMRANGEBYRANK z 1 -1 -> -ERR too much work…", "ZINTERCARD 1 z -> -ERR too much work…", "ZREMRANGEBYRANK z 1 9 -> :9")
}

// Each step is a transaction that first moves the best member to the front, and puts another back that it has removed.
func TestAScanFindsEachMemberWhateverItsScoreBecomes(t *testing.T) {
	g := newGroup()
	g.fillSorted("z", 3000)
	g.fillSorted("other", 1000)
	seen := map[string]int{}
	for cursor, steps := "0", 0; steps == 0 || cursor != "0"; steps++ {
		g.do("ZREM z m7")
		reply := g.exec(fmt.Sprint("ZADD z -1 m", 2999-3*steps, " 5 m7"), "ZSCAN z "+cursor+" COUNT 20")
		words := strings.Fields(strings.NewReplacer("[", "", "]", "", "$", "").Replace(reply))
		cursor = words[1]
		for pair := range slices.Chunk(words[2:], 2) {
			seen[pair[0]]++
		}
		if len(words) > 100 {
			t.Fatalf("one step has %d words", len(words))
		}
	}
	for i := range 3000 {
		if times := seen[fmt.Sprint("m", i)]; times != 1 {
			t.Fatalf("m%d came %d times", i, times)
		}
	}
}

func TestTheKeysOfAStoreLeaveOutTheirNumber(t *testing.T) {
	q, _ := parse("ZUNIONSTORE d 2 a b WEIGHTS 1 2")
	if keys := fmt.Sprintf("%s", slices.Collect(q.Write.Keys())); keys != "[d a b]" || !q.Write.Valid() {
		t.Errorf("its keys are %s", keys)
	}
	if short := command.AppendCall([]byte{byte(command.General)}, 130, 0, 2, command.AroundSecond, [][]byte{{'d'}, {'1'}}); command.Write(short).Valid() {
		t.Error("a call whose last key is missing is valid")
	}
}

// The small set is stored over at every step, and its scan must end all the same.
func TestAScanFindsEachMemberThoughItsKeyIsStoredOver(t *testing.T) {
	for size, storesAt := range map[int]func(step int) bool{3000: func(int) bool { return true }, 25_000: func(step int) bool { return step == 100 }} {
		g := newGroup()
		for _, key := range []string{"z", "copy"} {
			for i := 0; i < size; i += 500 {
				line := "ZADD " + key
				for j := range 500 {
					line += fmt.Sprint(" 1 m", i+j)
				}
				g.do(line)
			}
		}
		seen := map[string]bool{}
		for cursor, steps := "0", 0; steps == 0 || cursor != "0"; steps++ {
			if storesAt(steps) && size < 20_000 {
				g.expect(t, "COPY copy z REPLACE -> :1")
			} else if storesAt(steps) {
				g.expect(t, "RENAME copy z -> +OK")
			}
			words := strings.Fields(strings.NewReplacer("[", "", "]", "", "$", "").Replace(g.do("ZSCAN z " + cursor + " COUNT 100")))
			cursor = words[0]
			for pair := range slices.Chunk(words[1:], 2) {
				seen[pair[0]] = true
			}
		}
		if len(seen) != size {
			t.Errorf("the scan found %d of %d members", len(seen), size)
		}
	}
}
