package front

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
)

// A library that gives up on a slow pipeline hangs up, and sends all of it again. Such a copy has the bytes of a new
// request, so it cannot be given the first copy's replies. But it can be refused, as far as the first copy had begun.

const (
	leastPatience = time.Second      // no library gives up sooner
	resendWithin  = 10 * time.Second // nor takes longer to resend

	// listingCost is the memory of a listing, besides its hashes.
	listingCost = 256
	// mostTwins is how many connections with the same first write are asked whether their clients are still there.
	mostTwins = 8
)

// A stint is the plain writes that a connection has begun since it was idle.
//
// Invariant: hashes has the first of the count writes. It has all, unless memory was short.
type stint struct {
	hashes []uint16
	count  int
}

type stintKey struct {
	host  string
	first uint64 // the hash of the first write
}

// A listing shows a stint to other connections.
type listing struct {
	key stintKey

	// These need the mutex of the list.
	unseen    func() time.Duration // see [NewRepeats]
	abandoned time.Duration        // when its connection ended with replies that were not taken, or 0
	charged   int64

	mu    sync.Mutex
	stint stint
	taken bool // by a copy, so its connection begins no more writes
}

// Stints lists the pipelines of a server that are slow enough to be resent. It is safe for concurrent use.
type Stints struct {
	Memory *atomic.Int64 // is charged for those whose connections have ended

	filter [1 << 10]atomic.Int32 // counts them by their first writes, so that most writes need no mutex

	mu        sync.Mutex
	byKey     map[stintKey][]*listing
	abandoned []*listing // in that order
}

func (all *Stints) counter(key stintKey) *atomic.Int32 {
	return &all.filter[key.first>>8%uint64(len(all.filter))]
}

func (all *Stints) add(l *listing) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byKey == nil {
		all.byKey = map[stintKey][]*listing{}
	}
	all.byKey[l.key] = append(all.byKey[l.key], l)
	all.counter(l.key).Add(1)
}

// remove returns l's stint, unless that has been taken. It needs the mutex.
func (all *Stints) remove(l *listing) (s stint) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.taken {
		return s
	}
	all.byKey[l.key] = slices.DeleteFunc(all.byKey[l.key], func(twin *listing) bool { return twin == l })
	if len(all.byKey[l.key]) == 0 {
		delete(all.byKey, l.key)
	}
	all.counter(l.key).Add(-1)
	all.Memory.Add(-l.charged)
	s, l.stint, l.taken = l.stint, stint{}, true
	return s
}

// end is for a listing whose connection has no more use for it. If that has ended with replies that were not taken, abandoned says when.
func (all *Stints) end(l *listing, abandoned time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if abandoned == 0 || l.taken {
		all.remove(l)
		return
	}
	l.abandoned, l.unseen, l.charged = abandoned, nil, listingCost+2*int64(cap(l.stint.hashes))
	all.abandoned = append(all.abandoned, l)
	all.Memory.Add(l.charged)
}

// Expire forgets the pipelines that will no longer be resent.
func (all *Stints) Expire(now time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for len(all.abandoned) > 0 && now-all.abandoned[0].abandoned > resendWithin {
		all.remove(all.abandoned[0])
		all.abandoned[0], all.abandoned = nil, all.abandoned[1:]
	}
}

// take returns a stint with that key whose client has gone, if there is one. A write that may be its copy came so long ago.
// A client that has been seen since then has sent no copy. While one may yet be seen, the answer is not known.
func (all *Stints) take(key stintKey, waited time.Duration) (s stint, known bool) {
	if all.counter(key).Load() == 0 {
		return s, true
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	known, asked := true, 0
	for _, l := range all.byKey[key] {
		gone := l.abandoned != 0
		if !gone && asked < mostTwins {
			unseen := l.unseen()
			gone, known, asked = unseen >= lease.Bound, known && unseen <= waited, asked+1
		}
		if gone {
			return all.remove(l), true
		}
	}
	return s, known
}
