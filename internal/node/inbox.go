package node

import (
	"math/bits"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// maxInboxBytes is how much of one lane may wait for the shards before the
// connections that deliver it must wait too. It also bounds a turn, so each write
// that is forwarded or asked about counts for more than its size.
const maxInboxBytes = 16 << 20

// An inbox is where work is left for the shards. It takes every request:
// their senders are bounded by credit (package flow).
type inbox struct {
	wake func(shard int) // is called without the mutex

	mu     sync.Mutex
	room   sync.Cond
	mail   []mail // by shard
	bytes  [message.Lanes]int
	news   news
	closed bool
}

// mail is what has come for a shard.
type mail struct {
	messages [message.Lanes][]message.Message
	bytes    [message.Lanes]int
	downs    []cluster.NodeID
	requests []*request.Request
	calls    []func()
}

// news is what has come for the node's monitor.
type news struct {
	pings    []timedPing      // and pongs
	dataFrom []cluster.NodeID // the sender of each frame of data
	downs    []cluster.NodeID
}

// A shardSet has a bit for each shard.
type shardSet uint64

func newInbox(shards int, wake func(shard int)) *inbox {
	in := &inbox{wake: wake, mail: make([]mail, shards)}
	in.room.L = &in.mu
	return in
}

func (in *inbox) everyShard() shardSet { return 1<<len(in.mail) - 1 }

// put runs add under the lock, unless the inbox is closed, and reports whether it did. It wakes the shards that add returns.
func (in *inbox) put(add func() shardSet) bool {
	in.mu.Lock()
	if in.closed {
		in.mu.Unlock()
		return false
	}
	given := add()
	in.mu.Unlock()
	for ; given != 0; given &= given - 1 {
		in.wake(bits.TrailingZeros64(uint64(given)))
	}
	return true
}

// submit is [Node.Submit].
func (in *inbox) submit(reqs []*request.Request) {
	open := in.put(func() (given shardSet) {
		for _, r := range reqs {
			i := shardOf(r.Group, len(in.mail))
			in.mail[i].requests = append(in.mail[i].requests, r)
			given |= 1 << i
		}
		return given
	})
	if !open {
		turnAway(reqs)
	}
}

func turnAway(reqs []*request.Request) {
	for _, r := range reqs {
		if r.Parts != nil {
			turnAway(r.Parts)
			continue
		}
		r.Outcome, r.Refused = outcome.Outcome{Status: outcome.Unknown, Reason: outcome.CutOff}, true
		r.Owner.Finished(r)
	}
}

// deliver takes the messages of a frame, waiting for room if need be.
func (in *inbox) deliver(from cluster.NodeID, lane message.Lane, messages []message.Message, bytes int) {
	in.put(func() (given shardSet) {
		for in.bytes[lane] > maxInboxBytes && !in.closed {
			in.room.Wait()
		}
		for _, m := range messages {
			if m.ForMonitor() {
				in.news.pings = append(in.news.pings, timedPing{m, time.Now()})
				continue
			}
			i := shardOf(m.Group, len(in.mail))
			mail, size := &in.mail[i], bytes/len(messages)+world.BytesPerWrite*writesIn(m.Body)
			mail.messages[lane] = append(mail.messages[lane], m)
			mail.bytes[lane] += size
			in.bytes[lane] += size
			given |= 1 << i
		}
		if lane == message.Data && given != 0 {
			in.news.dataFrom = append(in.news.dataFrom, from)
		}
		return given
	})
}

// noteData tells the monitor of a frame of data that has left nothing for the shards.
func (in *inbox) noteData(from cluster.NodeID) {
	in.put(func() shardSet {
		in.news.dataFrom = append(in.news.dataFrom, from)
		return 0
	})
}

func writesIn(body message.Body) int {
	switch body := body.(type) {
	case *message.Forward:
		return len(body.Proposals)
	case *message.Question:
		return len(body.Subjects)
	}
	return 0
}

func (in *inbox) down(node cluster.NodeID) {
	in.put(func() shardSet {
		in.news.downs = append(in.news.downs, node)
		for i := range in.mail {
			in.mail[i].downs = append(in.mail[i].downs, node)
		}
		return in.everyShard()
	})
}

// post has a shard run f at the end of its next turn, and reports whether it will.
func (in *inbox) post(shard int, f func()) bool {
	return in.put(func() shardSet {
		in.mail[shard].calls = append(in.mail[shard].calls, f)
		return 1 << shard
	})
}

func (in *inbox) close() {
	in.put(func() shardSet {
		in.closed = true
		in.room.Broadcast()
		return in.everyShard()
	})
}

// take exchanges a shard's mail for m, whose lists are empty. It reports whether that is the last.
func (in *inbox) take(shard int, m *mail) (closed bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	m.bytes = [message.Lanes]int{}
	*m, in.mail[shard] = in.mail[shard], *m
	for lane, size := range m.bytes {
		in.bytes[lane] -= size
	}
	in.room.Broadcast()
	return in.closed
}

// takeNews replaces n, and uses its memory again.
func (in *inbox) takeNews(n *news) {
	used := news{pings: emptied(n.pings), dataFrom: n.dataFrom[:0]}
	in.mu.Lock()
	defer in.mu.Unlock()
	*n, in.news = in.news, used
}
