package fate

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

type nowhere struct{}

func (nowhere) Send(message.Message) {}

func TestWritesThatComeBehindAHurriedBatchCanBeHurriedToo(t *testing.T) {
	const now = 1_800_000_000_000
	w := &world.World{Settings: world.Settings{Self: 1, ElectionTimeout: 200 * time.Millisecond}, Network: nowhere{}, Health: health.New(1)}
	l, state := NewLedger(w, 0, 1), kv.New(0, kv.Heap, 1)
	state.Begin(1, 1, kv.Stamp{Time: now})
	script, _ := syntax.Named([]byte("eval")).Write(nil, [][]byte{[]byte("eval"), []byte("return 1"), []byte("1"), []byte("k")})
	var stream uint64
	send := func(due uint64) {
		stream++
		p := message.Proposal{Serial: 1, ID: outcome.NewID(now, 0, stream<<20), Write: script}
		l.Take(message.Direct(2), &message.Forward{Stream: stream, Term: 1, Due: due, Proposals: []message.Proposal{p}}, state)
		w.Now.Running += 50 * time.Millisecond
		l.Next() // which the leader cannot propose yet
	}
	w.Now.Running = time.Second
	l.Next()
	send(1)
	send(0)
	send(1)

	var kinds []command.Kind
	for index := uint64(2); l.Next() != nil; index++ {
		for _, write := range l.Next().Entry.Writes() {
			kinds = append(kinds, write.Kind())
		}
		l.Proposed(index)
	}
	if want := []command.Kind{command.Void, command.Void, command.General}; !slices.Equal(kinds, want) {
		t.Errorf("the log has writes of the kinds %v, want %v", kinds, want)
	}
}
