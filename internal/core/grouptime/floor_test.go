package grouptime

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestAVeryOldWriteHoldsTheFloorOnlyWhileTheTableIsSmall(t *testing.T) {
	const now, retention, limit = 100_000, 10_000, 262_144
	const old, veryOld = now - 2*retention, now - 2*retention - 1
	w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second, Retention: retention * time.Millisecond}}
	h, state := &FloorHold{w: w}, kv.New(0, kv.Heap, 1)
	defer state.Close()
	state.Begin(2, 8, kv.Stamp{Time: now})
	void := command.NewVoid(outcome.Cancelled)
	for i := range uint64(limit - 1) {
		machine.Of(state).Write(outcome.NewID(now, i<<8, i<<8), void, 0)
	}
	expect := func(story string, want int64) {
		if got := h.oldestUndecided(now, state); got != want {
			t.Errorf("%s: the floor may go to %d, want %d", story, got, want)
		}
	}

	h.NoteUndecided(1, &message.Undecided{Oldest: veryOld})
	expect("a small table", veryOld)
	machine.Of(state).Write(outcome.NewID(now-1, 0, 0), void, 0)
	expect("a large table", now)
	h.NoteUndecided(2, &message.Undecided{Oldest: old})
	expect("a large table, and another origin whose write is younger", old)
}
