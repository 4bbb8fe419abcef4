package front

import (
	"slices"
	"time"
)

const (
	// A stint of more than mostHashes writes is a stream. No library's timeout has time for so many.
	mostHashes = 4 << 20
	freeHashes = 32
)

// Repeats finds the plain writes of one connection that repeat an abandoned pipeline. See [Stints].
//
// Invariant: next ≤ count. The writes from next on are those of the abandoned pipeline that have yet to be repeated.
type Repeats struct {
	all    *Stints
	key    stintKey
	unseen func() time.Duration

	stint
	listing *listing // nil until the stint is slow
	next    int
	began   time.Duration
	idle    bool
	stream  bool // it has outgrown mostHashes
}

// NewRepeats is for a connection from host. unseen returns for how long its client has been out of sight, and any goroutine may call it.
func NewRepeats(all *Stints, host string, unseen func() time.Duration) Repeats {
	return Repeats{all: all, key: stintKey{host: host}, unseen: unseen, idle: true}
}

// Size returns the memory that r takes.
func (r *Repeats) Size() int { return 2 * cap(r.hashes) }

// Idle says that all input so far has been answered, so that the next write may begin a pipeline.
func (r *Repeats) Idle() { r.idle = true }

// Prepare must come before Note, and be called again for as long as it reports false. The write came so long ago.
func (r *Repeats) Prepare(hash uint64, now, waited time.Duration) (ready bool) {
	if !r.idle || r.next < len(r.hashes) && r.repeats(hash, now) { // refusals are so quick that they can outrun their sender
		r.idle = false
		return true
	}
	r.Forget()
	r.key.first = hash
	original, known := r.all.take(r.key, waited)
	r.began, r.idle = now, !known
	if original.count > 0 {
		r.stint = stint{slices.Clip(original.hashes), original.count}
		r.list() // its library may give up again
	}
	return known
}

func (r *Repeats) repeats(hash uint64, now time.Duration) bool {
	return r.next < r.count && now-r.began <= resendWithin && (r.next >= len(r.hashes) || r.hashes[r.next] == shortHash(hash))
}

func shortHash(hash uint64) uint16 { return uint16(hash >> 48) }

// Note records a write, and reports whether it must be refused, since another copy of it may run. fits says whether more memory may be taken.
func (r *Repeats) Note(hash uint64, now time.Duration, fits func(bytes int) bool) (refuse bool) {
	switch {
	case r.stream:
		return false
	case r.repeats(hash, now):
		r.next++
		return true
	case r.next >= mostHashes:
		r.Forget()
		r.idle, r.stream = false, true
		return false
	}
	r.record(hash, fits)
	if r.listing == nil {
		return false
	}
	r.listing.mu.Lock()
	defer r.listing.mu.Unlock()
	r.listing.stint = r.stint
	return r.listing.taken
}

// record makes a write the last of the stint.
func (r *Repeats) record(hash uint64, fits func(bytes int) bool) {
	if r.next < len(r.hashes) {
		r.hashes = slices.Clip(r.hashes[:r.next]) // another connection may be reading the rest
	}
	size := min(max(2*r.next, freeHashes), mostHashes)
	if r.next == cap(r.hashes) && (size == freeHashes || fits(2*size)) {
		r.hashes = append(make([]uint16, 0, size), r.hashes...)
	}
	if r.next < cap(r.hashes) {
		r.hashes = append(r.hashes, shortHash(hash))
	}
	r.next++
	r.count = r.next
}

// Waits says that the connection is still owed replies. Once that has
// lasted, other connections can find its pipeline. It returns the time until then, or 0 if there is nothing to wait for.
func (r *Repeats) Waits(now time.Duration) (left time.Duration) {
	if r.listing != nil || r.count == 0 || r.idle {
		return 0
	}
	left = max(r.began+leastPatience-now, 0)
	if left == 0 {
		r.list()
	}
	return left
}

func (r *Repeats) list() {
	r.listing = &listing{key: r.key, unseen: r.unseen, stint: r.stint}
	r.all.add(r.listing)
}

// Slow reports whether the connection's last pipeline could be resent.
func (r *Repeats) Slow() bool { return r.listing != nil }

// Abandon says that the connection has ended, and that its client has not taken all replies.
func (r *Repeats) Abandon(now time.Duration) { r.end(now) }

// Forget says that the connection's last pipeline will not be resent.
func (r *Repeats) Forget() { r.end(0) }

func (r *Repeats) end(abandoned time.Duration) {
	if r.listing != nil {
		r.all.end(r.listing, abandoned)
	}
	if r.listing != nil || cap(r.hashes) > freeHashes {
		r.hashes = nil
	}
	r.stint = stint{hashes: r.hashes[:0]}
	r.listing, r.next, r.idle, r.stream = nil, 0, true, false
}
