package kv

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
)

// Records move, go and expire between the first read of a batch and the others.
func TestAnAnnouncementThatIsOutOfDateChangesNoAnswer(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	announced, plain := newDriver(Heap), newDriver(Heap)
	seat := func() []byte { return binarySeat(nil, dice.IntN(12)) }
	for range 2000 {
		var queries [4]command.Query
		for i := range queries {
			queries[i] = command.NewQuery(nil, command.Values).With(seat()).With(seat())
			announced.ExpectRead(queries[i])
		}
		for _, q := range queries {
			if got, want := announced.Read(nil, q, 0), plain.Read(nil, q, 0); !bytes.Equal(got, want) {
				t.Fatalf("%q was answered with %q, want %q", q, got, want)
			}
			step := set(seat(), bytes.Repeat(seat(), 1+dice.IntN(2)), 1+dice.Int64N(12))
			if dice.IntN(3) == 0 {
				step = del(seat())
			}
			writes, tidies := dice.IntN(2) == 0, dice.IntN(2) == 0
			for _, d := range []*driver{announced, plain} {
				if writes {
					d.do(step)
				}
				d.begin(Stamp{Time: d.Time() + 1})
				if tidies { // or else an expired key keeps its record
					d.Tidy()
				}
			}
		}
	}
}
