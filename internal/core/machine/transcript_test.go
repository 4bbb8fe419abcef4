package machine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// Reads, duplicates, cancellations and replies that do not fit must not shift a response to another part.
func TestEachPartOfASequenceGetsItsOwnResponseOrNone(t *testing.T) {
	const now = 1_800_000_000_000
	state, rng := kv.New(0, kv.Heap, 1), rand.New(rand.NewPCG(1, 1))
	defer state.Close()
	var scripts []*request.Request
	anyPart := func() *request.Request {
		switch n := len(scripts); {
		case rng.IntN(4) == 0:
			return &request.Request{Kind: request.Read, Query: command.NewQuery(nil, command.Values).With([]byte("k"))}
		case rng.IntN(4) == 0:
			return &request.Request{Kind: request.Write, Write: parsed("incr", "k")}
		case n > 0 && rng.IntN(3) == 0:
			old := scripts[rng.IntN(n)]
			writes := []command.Write{old.Write, command.NewVoid(outcome.Cancelled), scripts[0].Write}
			return &request.Request{Kind: request.Write, ID: old.ID, Write: writes[rng.IntN(3)], ResponseRoom: rng.Int32N(100)}
		}
		source := fmt.Sprintf("return string.rep('%d,', %d)", len(scripts), rng.IntN(1<<rng.IntN(8)))
		id := outcome.NewID(now, rng.Uint64(), rng.Uint64())
		scripts = append(scripts, &request.Request{Kind: request.Write, ID: id, Write: parsed("eval", source, "1", "k"), ResponseRoom: 1 << 10})
		return scripts[len(scripts)-1]
	}

	given, left := 0, 0
	for index := range uint64(1000) {
		parts := make([]*request.Request, 2+rng.IntN(6))
		for i := range parts {
			parts[i] = anyPart()
		}
		sequence := request.Sequence(parts)
		state.Begin(1, 1+index, kv.Stamp{Time: now, Level: cluster.NewestLevel})
		whole, _ := Of(state).Write(outcome.NewID(now, rng.Uint64(), rng.Uint64()), sequence.Write, 0)
		performed, rest := parts[:whole.Result.N], state.Transcript(whole)
		if len(rest) > int(sequence.ResponseRoom) {
			t.Fatalf("a transcript has %d bytes, and room for %d", len(rest), sequence.ResponseRoom)
		}
		request.GiveResponses(performed, rest)
		for _, part := range performed {
			if part.Kind == request.Read {
				_, rest = rest.CutItems()
			} else {
				part.Outcome, rest = rest.CutOutcome()
			}
			if part.LacksResponse() {
				left++
			} else if want := state.Response(part.Outcome); !bytes.Equal(part.Response, want) || len(want) > int(part.ResponseRoom) {
				t.Fatalf("a part with room for %d bytes got %q, and its response is %q", part.ResponseRoom, part.Response, want)
			} else if len(want) > 0 {
				given++
			}
		}
	}
	if left == 0 || given < left {
		t.Errorf("%d responses were given, and %d left to be fetched", given, left)
	}
}
