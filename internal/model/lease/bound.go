package lease

import "time"

// Bound is how long a lease lasts unless it is renewed. It never changes while a process runs.
var Bound = linkedBound()

const usualBound = 400 * time.Millisecond

// forUntimedTests is set with the linker's -X in the binary for tests whose subject is not time, so that a stall
// of their machine makes no write late. A release has no such switch: it would weaken a promise.
// See journal/238-tests-that-are-not-about-time.md.
var forUntimedTests string

func linkedBound() time.Duration {
	if forUntimedTests != "" {
		return 10 * time.Second
	}
	return usualBound
}
