package store

import (
	"sync/atomic"
	"time"
)

// leastPace is the bytes a second that the log gets from a throttle, whatever the snapshots do.
const leastPace = 1 << 20

// A logThrottle keeps the log out of the room that snapshots need. Without it, writes that come faster
// than snapshots can cut the log would fill the disk, though the data does not grow.
//
// It is on while the log has over half of its room. Snapshots then go at full speed, and the log earns
// one byte for every four of theirs. In case they cannot be written, it also earns its room once a minute,
// up to its [logCeiling]. Only the log's writer changes a throttle.
type logThrottle struct {
	on atomic.Bool

	debt           int64 // bytes written beyond those earned
	log, snapshots int64 // bytes written at the last check
	checked        time.Time
}

// holdLog reports whether the log's records are to wait.
func (s *Store) holdLog() bool { return s.logThrottle.hold(&s.meters, s.log.Size()) }

func (b *logThrottle) hold(m *meters, logSize int64) bool {
	room, now := m.space.Load().LogRoom(), time.Now()
	log, snapshots := m.logWritten.Load(), m.snapshotWritten.Load()
	wasOn := b.on.Swap(logSize > room/2+2*leastBudget)
	if wasOn && b.on.Load() {
		earned := (snapshots-b.snapshots)/4 + int64(now.Sub(b.checked).Seconds()*float64(max(room/60, leastPace)))
		b.debt = max(b.debt+log-b.log-earned, 0)
	} else {
		b.debt = 0
	}
	b.log, b.snapshots, b.checked = log, snapshots, now
	return b.debt > 0
}
