package eval_test

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

func TestTheBestSeatsAreTheFirstFreeOnesInTheSellersOrder(t *testing.T) {
	g := newGroup()
	g.expect(t,
		"set {g}A:2 sold:ann -> +OK", "set {g}A:5 lock:cart -> +OK", "hset {g}B:1 f v -> :1",
		"seatsleft {g} A:1-6 B:1-4 -> :7",
		"holdbest {g} bob 3 px 100 A:1-6 B:1-4 -> [${g}B:2 ${g}B:3 ${g}B:4]",
		"holdbest {g} cy 3 px 100 A:1-6 B:1-4 -> nil",
		"holdbest {g} cy 2 px 200 A:1-3 A:4-6 -> nil",     // an aisle
		"holdbest {g} cy 2 px 200 C:63-63 C:64-64 -> nil", // and one between blocks
		"holdbest {g} cy 2 px 200 A:1-6 -> [${g}A:3 ${g}A:4]",
		"get {g}A:4 -> $cy", "pttl {g}A:4 -> :200",
		"seatsleft {g} A:1-6 B:1-4 -> :2",
	)
	g.begin(kv.Stamp{Time: epoch + 100})
	g.expect(t, "seatsleft {g} A:1-6 B:1-4 -> :5", "holdbest {g} dee 1 px 100 B:3-3 A:1-6 -> [${g}B:3]")
	g.begin(kv.Stamp{Time: epoch + 100, Full: true})
	g.expect(t, "holdbest {g} eve 1 px 100 A:1-6 -> -OOM…", "seatsleft {g} A:1-1 -> :1")
}

func TestRowsThatMakeNoSenseAreRefused(t *testing.T) {
	g := newGroup()
	for _, row := range []string{"A", "1", "A:1-", "A:-1", "A:2-1", "A:01-9", "A:1-09", "A:1-1000000000", "A:1..5"} {
		g.expect(t, "seatmap {g} "+row+" -> -ERR '"+row+"' is not a row…")
	}
	g.expect(t,
		"seatsleft g: 1-2 -> -ERR the prefix of seats must have a whole {tag}…", "seatsleft {g A}1-2 -> -ERR the prefix of seats…",
		"seatsleft {g}7 1-2 -> -ERR the prefix '{g}7' ends in a digit…", "seatsleft {g}7 :1-2 -> :2",
		"seatsleft {g} 1-16384 -> :16384", "seatsleft {g} 1-16384 0-0 -> -ERR too many seats…",
		"seatsleft {g} "+strings.Repeat("r", 1020)+"1-9 -> :9", "seatsleft {g} "+strings.Repeat("r", 1020)+"1-10 -> -ERR key too large…",
		"holdbest {g} t 0 px 1 1-2 -> -ERR the number of seats…", "holdbest {g} t 1025 px 1 1-2000 -> -ERR the number of seats…",
		"holdbest {g} t 1 ex 1 1-2 -> -ERR syntax error…", "holdbest {g} t 1 px 0 1-2 -> -ERR invalid expire time…",
	)
}

// drawRows returns the words of rows that overlap and cross blocks, and the keys of each.
func drawRows(t *rapid.T) (words string, rows [][]string) {
	for range rapid.IntRange(1, 3).Draw(t, "rows") {
		name, first := rapid.SampledFrom([]string{"", "1:"}).Draw(t, "name"), rapid.IntRange(0, 130).Draw(t, "first")
		var keys []string
		for i := range rapid.IntRange(1, 140).Draw(t, "width") {
			keys = append(keys, fmt.Sprint("{g}", name, first+i))
		}
		words, rows = fmt.Sprintf("%s %s%d-%d", words, name, first, first+len(keys)-1), append(rows, keys)
	}
	return words, rows
}

func TestRowsShowWhatTheirKeysDoOneByOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g, now := newGroup(), int64(epoch)
		same := func(line, want string) {
			if got := g.do(line); got != want {
				t.Fatalf("%s: got %q, want %q", line, got, want)
			}
		}
		for range 30 {
			words, rows := drawRows(t)
			seat := rapid.SampledFrom(rows[0]).Draw(t, "seat")
			g.do(fmt.Sprintf(rapid.SampledFrom([]string{"del %s", "set %s v", "persist %s", "pexpire %s 2", "rename %s {g}63"}).Draw(t, "change"), seat))
			now += rapid.Int64Range(0, 3).Draw(t, "wait")
			g.begin(kv.Stamp{Time: now})
			if rapid.Bool().Draw(t, "tidy") {
				g.KV.Tidy()
			}

			wanted := rapid.SampledFrom([]int{1, 2, 5, 70}).Draw(t, "wanted")
			bitmap, seats, left, best := []byte{}, 0, 0, "nil"
			for _, row := range rows {
				free := 0
				for i, key := range row {
					if seats%8 == 0 {
						bitmap = append(bitmap, 0)
					}
					if g.KV.Get([]byte(key)).Present() {
						bitmap[seats/8], free = bitmap[seats/8]|0x80>>(seats%8), 0
					} else {
						left, free = left+1, free+1
					}
					if free == wanted && best == "nil" {
						best = "[$" + strings.Join(row[i+1-wanted:i+1], " $") + "]"
					}
					seats++
				}
			}
			q, _ := parse("seatmap {g}" + words)
			if got := syntax.Numbered(q.Format).Reply(new(eval.Evaluator).Read(g.KV, nil, q.Query, 0)).Body; string(got) != string(bitmap) {
				t.Fatalf("the map of%s is %08b, want %08b", words, got, bitmap)
			}
			same("seatsleft {g}"+words, fmt.Sprint(":", left))
			same(fmt.Sprint("holdbest {g} t ", wanted, " px ", rapid.IntRange(1, 20).Draw(t, "ttl"), words), best)
		}
	})
}

func TestRowsSeeTheEarlierCommandsOfATransaction(t *testing.T) {
	g := newGroup()
	g.expect(t, "set {g}1 v -> +OK", "seatsleft {g} 1-4 -> :3")
	got := g.exec("holdbest {g} a 2 px 9 1-4", "holdbest {g} b 2 px 9 1-4", "del {g}1 {g}2", "seatsleft {g} 1-4", "holdbest {g} c 2 px 9 1-4")
	if want := "[[${g}2 ${g}3] nil :2 :3 [${g}1 ${g}2]]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
