package engine

import (
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/settle"
)

// idlePollInterval is the time between the monitor's polls while nothing happens.
const idlePollInterval = 50 * time.Millisecond

// A pollTimer times the monitor's polls. A client that makes a few calls a second has nothing
// to watch between them, and would otherwise spend more on polling than on its calls.
type pollTimer struct {
	timer *time.Timer
	state atomic.Int32
	began atomic.Int64 // when the wait did, since processStart
}

var processStart = time.Now()

const (
	pollBegun = iota // the monitor has begun a poll, and nothing has happened since
	pollIdle
	pollWoken
)

// look precedes a poll.
func (d *pollTimer) look() { d.state.Store(pollBegun) }

// wait returns when the next poll is due. That is after rest, unless something has happened or does so.
func (d *pollTimer) wait(rest time.Duration) {
	d.began.Store(int64(time.Since(processStart)))
	d.timer.Reset(rest)
	if rest > settle.PollInterval && !d.state.CompareAndSwap(pollBegun, pollIdle) {
		d.timer.Reset(settle.PollInterval)
	}
	<-d.timer.C
}

// wake follows a change that the monitor must see. It does so as soon as it would on average without idling.
func (d *pollTimer) wake() {
	if d.state.Load() != pollWoken && d.state.Swap(pollWoken) == pollIdle {
		waited := time.Since(processStart) - time.Duration(d.began.Load())
		d.timer.Reset(max(settle.PollInterval-waited, settle.PollInterval/2))
	}
}
