package machine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// The leader applies up to 30 entries late, and its readers meanwhile ask about the same rows at an earlier time.
func TestRowsOfSeatsAreForecast(t *testing.T) {
	const rows = " A:1-6 B:60-68"
	dice, tw, now := rand.New(rand.NewPCG(1, 0)), newTwin(t), int64(epoch)
	draw := func() command.Queued {
		seat := []string{fmt.Sprint("{g}A:", 1+dice.IntN(6)), fmt.Sprint("{g}B:", 60+dice.IntN(9))}[dice.IntN(2)]
		hold := fmt.Sprint("holdbest {g} t ", 1+dice.IntN(3), " px ", 1+dice.IntN(40), rows)
		return queued([]string{hold, hold, "del " + seat, "del " + seat, "persist " + seat, "pexpire " + seat + " 3", "set " + seat + " v"}[dice.IntN(7)])
	}
	for i := range 3000 {
		now += dice.Int64N(4)
		e := NewEntry(nil, 1)
		for range dice.IntN(5) {
			w := draw().Write
			if dice.IntN(8) == 0 {
				w = command.NewSequence(nil).WithPart(command.Part{Write: w}).WithPart(command.Part{Query: queued("seatmap {g}" + rows).Query})
			}
			e = e.With(outcome.NewID(now, dice.Uint64(), dice.Uint64()), w)
		}
		e.SetStamp(kv.Stamp{Time: now, Floor: now - 2000, MarksSums: true, Level: cluster.NewestLevel})
		tw.propose(e)
		if i > 100 && !tw.forecast.overlay.Sure() {
			t.Fatalf("the leader gave up at entry %d", i)
		}
		tw.apply([]int{0, 5, 30, 30, 30, 30, 30, 30}[dice.IntN(8)])

		seats := kv.Seats{Stem: []byte("{g}A:"), Mask: 0b1111110}
		want := seats.Where(func(key []byte, _ uint64) bool { return tw.leader.KV.Get(key).Present() })
		if got := tw.leader.KV.Taken(seats); got != want {
			t.Fatalf("after entry %d a reader sees %b, want %b", i, got, want)
		}
	}
}

// BenchmarkSearchOfASection gives a leader's time for a write to a section of 2,000 seats that is nearly sold out, and for a read of it.
// In the cases with releases, a release comes before each search, and the time is that of the two.
func BenchmarkSearchOfASection(b *testing.B) {
	var rows string
	for row := range 50 {
		rows += fmt.Sprintf(" %d:1-40", row)
	}
	seat := func(i int) string { return fmt.Sprintf("{gig:7}:%d:%d", i*7919%2000/40, 1+i*7919%40) }
	soldOut := func(b *testing.B) *timedLeader {
		l := newTimedLeader(b)
		l.run(200_000, numbered("set k# v#", 0))
		l.run(2000, func(i int) string { return "set " + seat(i) + " " + strings.Repeat("v", 384) })
		return l
	}
	search := func(int) string { return "holdbest {gig:7}: token 1 px 600000" + rows }
	hold := func(i int) string { return "set " + seat(i) + " token nx px 600000" }
	for name, write := range map[string]func(int) string{"hold": hold, "search": search} {
		for _, writes := range []int{1, 2} {
			b.Run(name+[]string{"-loses", "-with-releases"}[writes-1], func(b *testing.B) {
				l := soldOut(b)
				l.run(writes*b.N, func(i int) string {
					if i%writes < writes-1 {
						return "del " + seat(i/writes)
					}
					return write(i / writes)
				})
				b.ReportMetric(float64(l.decide+l.apply)/float64(b.N), "ns/op")
			})
		}
	}
	b.Run("map", func(b *testing.B) {
		l, q := soldOut(b), queued("seatmap {gig:7}:"+rows).Query
		var e eval.Evaluator
		var items command.Items
		for b.Loop() {
			items = e.Read(l.m.KV, items[:0], q, 0)
		}
	})
}
