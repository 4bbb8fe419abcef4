// Package readindex makes reads linearizable without leases.
//
// A round of confirmation finds an index that covers every write acknowledged
// before the round began: a leader asks a majority whether it still leads, and
// a follower asks the leader. A read may be answered from any state that has
// reached the index of a round that began after the read arrived.
//
// A node with many groups finds the indexes for its own reads without such rounds; see [NodeChecks.Confirm].
package readindex

import (
	"slices"
	"time"
)

// A Queue holds reads until they may be answered. One round serves every read
// that is waiting, and rounds may overlap. The zero value is an empty queue.
//
// Invariants:
//  1. A read's round is the first one begun after it was added.
//  2. Rounds never fall along the queue.
type Queue[T any] struct {
	reads []read[T]
	begun uint64 // the latest round
	again bool   // the rounds under way may have been lost
}

type read[T any] struct {
	value     T
	added     time.Duration
	round     uint64
	index     uint64
	confirmed bool
}

// Add queues a read that must see the log up to atLeast, whatever its round finds.
func (q *Queue[T]) Add(value T, atLeast uint64, now time.Duration) {
	q.reads = append(q.reads, read[T]{value: value, added: now, round: q.begun + 1, index: atLeast})
}

// Len returns the number of reads in the queue.
func (q *Queue[T]) Len() int { return len(q.reads) }

// AwaitsRound reports whether the oldest read has yet to be confirmed.
func (q *Queue[T]) AwaitsRound() bool { return len(q.reads) > 0 && !q.reads[0].confirmed }

// Needs reports whether a confirmed read waits for an index that is above applied, and no higher than commit.
func (q *Queue[T]) Needs(applied, commit uint64) bool {
	for i := range q.reads {
		if r := &q.reads[i]; r.confirmed && applied < r.index && r.index <= commit {
			return true
		}
	}
	return false
}

// Retry says that the rounds under way may never be confirmed.
func (q *Queue[T]) Retry() { q.again = true }

// Unconfirm makes every read wait for another round.
func (q *Queue[T]) Unconfirm() {
	for i := range q.reads {
		q.reads[i].confirmed = false
	}
	q.Retry()
}

// Begin returns the number of a new round, if a read needs one. The caller must
// start that round afterwards.
func (q *Queue[T]) Begin() (round uint64, ok bool) {
	again := q.again
	q.again = false
	if len(q.reads) == 0 {
		return 0, false
	}
	if last := &q.reads[len(q.reads)-1]; last.confirmed || last.round <= q.begun && !again {
		return 0, false
	}
	q.begun++
	return q.begun, true
}

// Confirm records the index that round found. It serves earlier rounds' reads too.
func (q *Queue[T]) Confirm(round, index uint64) {
	for i := range q.reads {
		if r := &q.reads[i]; r.round <= round && !r.confirmed {
			r.confirmed, r.index = true, max(r.index, index)
		}
	}
}

// Release offers each confirmed read to serve, with the index that it must see,
// and removes those for which serve returns true.
func (q *Queue[T]) Release(serve func(value T, index uint64) bool) {
	q.reads = slices.DeleteFunc(q.reads, func(r read[T]) bool { return r.confirmed && serve(r.value, r.index) })
}

// Expire drops the reads added before t. Whoever still cares has asked again.
func (q *Queue[T]) Expire(t time.Duration) {
	q.reads = slices.DeleteFunc(q.reads, func(r read[T]) bool { return r.added < t })
}
