package heap

import (
	"sync"
	"time"
)

const (
	pageSize = 4 << 10
	// pagesAtOnce take about a millisecond to get from the system.
	pagesAtOnce = 512
)

var makingBuffer sync.Mutex

// Buffer returns an empty buffer of many megabytes whose pages are all in memory. That takes long, and Go's
// scheduler seldom looks at the network while its processors are busy. So buffers are made one at a time, with pauses.
func Buffer(size int) []byte {
	makingBuffer.Lock()
	defer makingBuffer.Unlock()
	buf := make([]byte, size)
	for page := 0; page*pageSize < size; page++ {
		if page%pagesAtOnce == 0 {
			time.Sleep(50 * time.Microsecond)
		}
		buf[page*pageSize] = 1
	}
	return buf[:0]
}
