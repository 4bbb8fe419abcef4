package catchup

import (
	"errors"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/room"
)

const (
	// A node fetches for so many groups at a time, not counting those that need it to commit.
	// Learners leave one turn to the voters.
	maxFetches = 3

	maxDoublings = 5 // of the waits that grow with each failure
)

// A Receiver is the part of a replica that is behind: it waits for its turn on the node, and fetches what it lacks.
type Receiver struct {
	w        *world.World
	group    cluster.GroupID
	state    *disk.State      // only read
	sm       *machine.Machine // only read
	saver    *Saver
	follower Follower
	send     func(cluster.NodeID, message.Body)

	notice message.Behind // the leader's latest; its Term is 0 once it has been acted on
	fetch  *fetch         // nil unless one is under way

	lastWrite disk.Ticket // of the entries that were fetched last

	failures  int // in a row
	failed    time.Duration
	overfull  bool // that was the last failure's cause
	diskShort bool // the disk had no room then
	whole     bool // a difference did not fit, so the next snapshot is to be whole
}

// A fetch is one request, and the chunks that answer it.
type fetch struct {
	request  message.Fetch
	source   cluster.NodeID
	transfer uint64 // 0 until a chunk has come
	heard    time.Duration

	ended   bool             // the last chunk has come
	inbox   []*message.Chunk // received in order, and waiting for the disk
	taken   uint64
	arrival *arrival // if the answer is a snapshot
}

func (f *fetch) received() uint64 { return f.taken + uint64(len(f.inbox)) }

var (
	errRefused   = errors.New("the source has refused")
	errSilent    = errors.New("the source does not answer")
	errOverfull  = errors.New("the node has no memory for it")
	errOvertaken = errors.New("the replica has got as far by other means")
)

// NewReceiver returns the Receiver of the replica that saver belongs to.
func NewReceiver(saver *Saver, state *disk.State, sm *machine.Machine, f Follower, send func(cluster.NodeID, message.Body)) Receiver {
	return Receiver{w: saver.w, group: saver.group, state: state, sm: sm, saver: saver, follower: f, send: send}
}

// Notice takes the leader's word that the replica is behind.
func (c *Receiver) Notice(notice *message.Behind) { c.notice = *notice }

// Due reports whether a fetch is under way, or should begin.
func (c *Receiver) Due() bool { return c.fetch != nil || c.canFetch() }

// Behind reports whether the replica is catching up, or waits for its turn to.
func (c *Receiver) Behind() bool {
	return c.fetch != nil || c.state.Commit < c.notice.Target && !c.follower.Status().Leads
}

// Fetching reports whether the leader has yet to hear of entries that it need not send.
func (c *Receiver) Fetching() bool {
	return c.fetch != nil || c.lastWrite > c.w.Disk.Durable()
}

func (c *Receiver) fetchLimit() int32 {
	if c.sm.Members.IsVoter(c.state.Replica) {
		return maxFetches
	}
	return maxFetches - 1
}

// canFetch reports whether a fetch should begin now.
func (c *Receiver) canFetch() bool {
	told := c.notice.Term == c.state.Term && c.state.Commit < c.notice.Target
	if !told || c.fetch != nil {
		return false
	}
	status := c.follower.Status()
	if status.Leads || status.Leader == 0 || !c.fits(c.w.Fetches.Load()+1) {
		return false
	}
	// A disk that is in trouble may take a snapshot all the same, but one that has failed never will.
	mayFail := c.overfull || status.Unfit && (!c.diskShort || c.w.Short.Has(room.Disk))
	if c.failures > 0 && mayFail && c.w.Since(c.failed) < 10*c.w.ElectionTimeout<<min(c.failures-1, maxDoublings) {
		return false
	}
	return c.notice.Urgent || c.w.Fetches.Load() < c.fetchLimit()
}

// beginFetch asks the member that the leader has named. If that fails, it asks the leader, and so on by turns.
func (c *Receiver) beginFetch() {
	fetches := c.w.Fetches.Add(1)
	if fetches > c.fetchLimit() && !c.notice.Urgent {
		c.w.Fetches.Add(-1) // another host was quicker
		return
	}
	source, node := c.notice.Source, c.notice.SourceNode
	if c.failures%2 == 1 {
		status := c.follower.Status()
		source, node = status.Leader, status.LeaderNode
	}
	c.notice.Term = 0
	c.request(source, node)
}

func (c *Receiver) request(source cluster.ReplicaID, node cluster.NodeID) {
	req := message.Fetch{From: c.state.Replica, To: source, Request: c.w.Nonce(), Term: c.state.Term, After: c.state.Commit, Urgent: c.notice.Urgent}
	if !c.whole && !c.follower.Status().Blank {
		req.BaseIndex, req.BaseVersion = c.sm.Applied.Index, c.sm.KV.Version()
	}
	c.fetch = &fetch{request: req, source: node, heard: c.w.Now.Running}
	c.send(node, &req)
}

// Chunk takes a chunk, and keeps it.
func (c *Receiver) Chunk(from cluster.NodeID, chunk *message.Chunk) {
	f := c.fetch
	asked := f != nil && f.request.Request == chunk.Request
	switch {
	case chunk.Form == message.Refusal:
		if asked && !f.ended {
			c.failFetch(errRefused)
		}
	case !asked || f.transfer != 0 && f.transfer != chunk.Transfer:
		c.send(from, &message.ChunkAck{Transfer: chunk.Transfer, Done: true})
	case chunk.Seq == f.received() && !f.ended:
		f.transfer, f.heard, f.ended = chunk.Transfer, c.w.Now.Running, chunk.Last
		f.inbox = append(f.inbox, chunk)
	}
}

// ChunksWait takes the source's word that its chunks are still to come.
func (c *Receiver) ChunksWait(wait *message.ChunksWait) {
	if f := c.fetch; f != nil && f.request.Request == wait.Request {
		f.heard = c.w.Now.Running
	}
}

// Flush begins a fetch, or takes its next chunk.
func (c *Receiver) Flush() (more bool) {
	if c.canFetch() {
		c.beginFetch()
	}
	f := c.fetch
	if f == nil {
		return false
	}
	var err error
	switch {
	case c.w.Overfull && !f.ended:
		c.w.Mark("fetch.no-room")
		err = errOverfull
	case f.arrival != nil:
		more, err = c.advanceArrival(f)
	case len(f.inbox) == 0:
	case f.inbox[0].Form != message.Entries:
		err = c.beginArrival(f)
		more = f.arrival != nil
	case c.follower.Status().Writes < 2: // so that chunks wait in no queue but the window's
		more, err = true, c.takeEntries(f)
	}
	if err != nil {
		c.failFetch(err)
	}
	return more || err != nil
}

// takeChunk takes the next chunk out of the inbox, and tells the source.
func (c *Receiver) takeChunk(f *fetch) *message.Chunk {
	chunk := f.inbox[0]
	f.inbox[0], f.inbox = nil, f.inbox[1:]
	f.taken, f.heard = f.taken+1, c.w.Now.Running
	c.ackChunks(f)
	return chunk
}

func (c *Receiver) ackChunks(f *fetch) {
	c.send(f.source, &message.ChunkAck{Transfer: f.transfer, Received: f.received(), Taken: f.taken, Urgent: c.notice.Urgent})
}

// takeEntries appends and commits a chunk of entries. They follow a committed entry, which the log therefore holds.
func (c *Receiver) takeEntries(f *fetch) error {
	c.follower.Drain()
	chunk := c.takeChunk(f)
	status := c.follower.Status()
	if c.state.Term != f.request.Term || status.Leads || status.Candidate || chunk.Meta.Index > c.state.Commit {
		return errOvertaken
	}
	if held := c.state.Commit - chunk.Meta.Index; held < uint64(len(chunk.Entries)) {
		c.lastWrite = c.follower.Append(chunk.Entries[held:])
	}
	if chunk.Last {
		c.finishFetch()
	}
	return nil
}

// Tick runs the timers. heartbeat says that it is time to repeat what may have been lost.
func (c *Receiver) Tick(heartbeat bool) {
	f := c.fetch
	if f == nil {
		return
	}
	timeout := 3 * c.w.ElectionTimeout << min(c.failures, maxDoublings-2) // the link may be narrow
	waiting := len(f.inbox) == 0 && !f.ended
	switch {
	case waiting && c.w.Since(f.heard) >= timeout:
		c.w.Mark("snapshot.abandoned")
		c.failFetch(errSilent)
	case !heartbeat:
	case f.transfer == 0:
		c.send(f.source, &f.request)
	default:
		c.ackChunks(f) // a slow disk is no reason to give up on us
	}
}

// Down gives up a fetch from a node that has closed its connection.
func (c *Receiver) Down(node cluster.NodeID) {
	if f := c.fetch; f != nil && f.source == node && !f.ended {
		c.failFetch(errSilent)
	}
}

// finishFetch ends a fetch that has brought all that its source had, and has the leader carry on from there.
func (c *Receiver) finishFetch() {
	c.endFetch()
	c.failures, c.whole = 0, false
	c.follower.Resume()
}

func (c *Receiver) failFetch(why error) {
	c.w.Log.Debug("a fetch has failed; the leader will ask for another", "group", c.group, "why", why)
	c.endFetch()
	c.failures++
	c.failed, c.overfull = c.w.Now.Running, why == errOverfull
	c.diskShort = c.w.Short.Has(room.Disk)
}

func (c *Receiver) endFetch() {
	if f := c.fetch; f.transfer != 0 {
		c.send(f.source, &message.ChunkAck{Transfer: f.transfer, Done: true})
	}
	c.Close()
}

// Close frees the fetch's memory and its turn, and tells nobody.
func (c *Receiver) Close() {
	f := c.fetch
	if f == nil {
		return
	}
	if f.arrival != nil {
		f.arrival.close()
	}
	c.fetch = nil
	c.w.Fetches.Add(-1)
}

// LacksRoom reports whether the replica is behind, and its node has no room for what it lacks.
func (c *Receiver) LacksRoom() bool { return c.Behind() && !c.fits(1) }

// fits reports whether the node has room for this replica to catch up, as one of so many. If not, it
// stays behind until its group shrinks or the node gets room. One without which the group cannot commit tries anyway.
func (c *Receiver) fits(fetches int32) bool {
	notice := &c.notice
	growth := (notice.Bytes - int64(c.sm.KV.Stats().Bytes)) * int64(fetches)
	return !c.w.Overfull && (notice.Urgent || c.w.Headroom == 0 || growth <= c.w.Headroom)
}
