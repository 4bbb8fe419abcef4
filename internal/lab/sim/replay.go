package sim

import (
	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
)

// replayed applies saved's committed entries to state, as package store does at a start.
func replayed(saved disk.Saved, state *kv.State, tail int) disk.Saved {
	if state == nil {
		return saved
	}
	replay, rest := machine.NewReplay(saved.Snapshot, state, tail), saved.Entries
	for ; len(rest) > 0 && rest[0].GetIndex() <= saved.State.Commit; rest = rest[1:] {
		replay.Apply(rest[0], saved.State.Acked.Settled())
	}
	saved.Replayed, saved.Entries = replay.Result()
	saved.Entries = append(saved.Entries, rest...)
	return saved
}
