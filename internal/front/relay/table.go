package relay

import (
	"sync"

	"github.com/tallyhoe/verdict/internal/model/request"
)

// A lineTable holds the lines of some sources. Its mutex also guards their queues.
type lineTable struct {
	mu    sync.Mutex
	lines map[lineKey]*line
	spare []*line // at most keptLines
}

const keptLines = 1024

// A lineKey is a source and a slot in one word, which a map finds faster than two.
type lineKey int64

func keyOf(source int64, slot int) lineKey { return lineKey(source<<16 | int64(uint16(slot))) }

// enter puts r last in its line. If that is new, it is appended to begun, and the caller must start it.
// A request that has no order to keep gets a line to itself, which is not in the table.
func (t *lineTable) enter(r *request.Request, up *Relay, begun []*line) []*line {
	slot := int(r.Slot)
	if r.Kind == request.Fate {
		slot = request.NoSlot
	}
	key := keyOf(r.Source, slot)
	l := t.lines[key]
	if l == nil {
		l = t.newLine(up, key, r.Group)
		begun = append(begun, l)
		if t.lines == nil {
			t.lines = map[lineKey]*line{}
		}
		if slot != request.NoSlot {
			t.lines[key] = l
		}
	}
	l.queue = append(l.queue, r)
	return begun
}
