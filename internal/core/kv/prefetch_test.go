package kv

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
)

// A read uses the record that was found when its batch began. Since then it may have moved, expired or gone.
func TestAnAnnouncedReadSeesWhatHasChangedSinceItsBatchBegan(t *testing.T) {
	const keys = 20
	announced, plain, rng := newDriver(Heap), newDriver(Heap), rand.New(rand.NewPCG(1, 1))
	for round := range 3000 {
		queries := make([]command.Query, keys)
		for i := range queries {
			queries[i] = command.NewQuery(nil, command.Values).With(seat(rng.IntN(keys)))
			announced.ExpectRead(queries[i])
		}
		for _, q := range queries[:1+rng.IntN(keys)] {
			if !bytes.Equal(announced.Read(nil, q, 0), plain.Read(nil, q, 0)) {
				t.Fatalf("round %d: the announced read of %q differs", round, q)
			}
			key, value := seat(rng.IntN(keys)), bytes.Repeat([]byte{byte(round)}, 1<<rng.IntN(8))
			action, ttl := rng.IntN(4), 1+rng.Int64N(20)
			for _, d := range []*driver{announced, plain} {
				switch {
				case action == 0:
					d.begin(Stamp{Time: d.Time() + 1})
				case action == 1 && d.Get(key).Present():
					d.Do(&effect.Effect{Kind: effect.Delete, Key: key})
				default:
					d.Do(&effect.Effect{Kind: effect.Put, Key: key, Value: value, Deadline: d.Stopwatch() + ttl})
				}
			}
		}
	}
}
