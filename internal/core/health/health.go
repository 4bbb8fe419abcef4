// Package health is a node's one view of how its neighbours are doing. A
// neighbour is a node that shares a group with it.
//
// The node times pings on the control lane and on the data lane of each
// neighbour, and suspects one for either of two reasons:
//
//	silent  a ping has gone unanswered for longer than that link's own jitter explains
//	slow    its pings take far longer than the other neighbours' do, or its link loses far more
//
// Pings carry the sender's suspects, so each node also knows what the others
// think, and a leader is replaced only if a majority of its group suspects it.
// No answer to a client rests on any of this. A wrong suspicion costs an election.
//
// Pings follow the traffic: every few milliseconds on a busy link, and seldom on an idle one.
package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Monitor keeps the view. One goroutine drives it between the turns of the
// node's hosts, which only read it.
type Monitor struct {
	self    cluster.NodeID
	ceiling time.Duration // the election timeout; no ping is waited for longer
	floor   time.Duration // no silence shorter than this is suspected
	peers   []*peer       // in order of ID

	now     time.Duration // leaves out the time for which this node was stalled
	elapsed time.Duration // the caller's clock, as of now
	due     time.Duration // when there is next something to judge or to send
	judged  bool          // since the last pings went out

	suspects []cluster.NodeID // as the pings report them; never modified in place
	changes  uint64
}

// New returns a monitor with the default limits, and without neighbours.
func New(self cluster.NodeID) *Monitor {
	defaults := cluster.DefaultSettings()
	return &Monitor{self: self, floor: defaults.SuspectAfter, ceiling: defaults.ElectionTimeout}
}

// SetLimits sets the shortest and the longest wait for a ping. Zero leaves one as
// it is. If there is no room between them, a node is suspected only after the longest.
func (m *Monitor) SetLimits(suspectAfter, electionTimeout time.Duration) {
	m.floor, m.ceiling = cmp.Or(suspectAfter, m.floor), cmp.Or(electionTimeout, m.ceiling)
}

// Watch sets the neighbours, given the members of every group.
func (m *Monitor) Watch(groups []cluster.Group) {
	var ids []cluster.NodeID
	for _, g := range groups {
		if _, shared := g.Members.On(m.self); shared {
			for _, member := range g.Members.List {
				ids = append(ids, member.Node)
			}
		}
	}
	slices.Sort(ids)
	var peers []*peer
	for _, id := range slices.Compact(ids) {
		if known := m.peer(id); known != nil {
			peers = append(peers, known)
		} else if id != m.self {
			peers = append(peers, newPeer(id, m.now))
		}
	}
	m.peers, m.due = peers, m.now
}

func (m *Monitor) peer(id cluster.NodeID) *peer {
	i, ok := slices.BinarySearchFunc(m.peers, id, func(p *peer, id cluster.NodeID) int { return int(p.id) - int(id) })
	if !ok {
		return nil
	}
	return m.peers[i]
}

// Advance sets the time from a monotonic clock. If the call is much later than
// [Monitor.Flush] asked for, this node was stalled, and the excess does not count.
func (m *Monitor) Advance(elapsed time.Duration) {
	expected := max(m.due-m.now, 0) + timerSlack
	m.now += min(elapsed-m.elapsed, expected)
	m.elapsed = elapsed
}

// NoteTraffic records that a frame of data has gone to node, or come from it.
func (m *Monitor) NoteTraffic(node cluster.NodeID) {
	if p := m.peer(node); p != nil {
		p.noteTraffic(m.now)
		m.due = min(m.due, p.nextPing(0, m.interval(p, 0)))
	}
}

// NoteSegments records that TCP has sent so many more segments to node, of which so many were resent.
func (m *Monitor) NoteSegments(node cluster.NodeID, sent, resent int) {
	if p := m.peer(node); p != nil {
		p.loss.note(m.now, sent, resent)
	}
}

// Down records that node has closed a connection, which a dying process does at once.
func (m *Monitor) Down(node cluster.NodeID) {
	if p := m.peer(node); p != nil {
		p.noteOutage()
		m.due = m.now
	}
}

// Reply returns the answer to msg, or nil if it is not a ping.
//
// A node answers the control lane at once, and the data lane in its next turn.
// So a long turn can make a node slow, but only a stopped process makes it silent.
func Reply(msg *message.Message) *message.Message {
	ping, ok := msg.Body.(*message.Ping)
	if !ok {
		return nil
	}
	return &message.Message{From: msg.To, Route: msg.Back(), Body: &message.Pong{Lane: ping.Lane, Seq: ping.Seq}}
}

// Receive takes a [message.Ping] or a [message.Pong] that has waited on this node for so long.
func (m *Monitor) Receive(msg *message.Message, waited time.Duration) {
	p := m.peer(msg.From)
	switch body := msg.Body.(type) {
	case *message.Ping:
		if p != nil && body.Lane == message.Control {
			m.hearOpinion(p, body.Suspects)
			m.recheck(p)
			p.loss.reported, p.loss.reportedAt = float64(body.LossPermille)/1000, m.now
		}
	case *message.Pong:
		if p != nil {
			p.receivePong(body, m.now-waited, m.ceiling)
			if p.suspected() {
				m.due = m.now
			}
		}
	}
}

// recheck pings a silent neighbour that has been heard from, since the open ping may have been lost.
func (m *Monitor) recheck(p *peer) {
	if p.silent && m.now-p.links[message.Control].repeated >= pingInterval {
		p.pingNow, m.due = true, m.now
	}
}

// hearOpinion records whom p suspects, and has each of them pinged at once.
func (m *Monitor) hearOpinion(p *peer, suspects []cluster.NodeID) {
	p.opinionHeard = m.now
	if slices.Equal(p.opinion, suspects) {
		return
	}
	p.opinion, m.due = suspects, m.now
	m.changes++
	for _, id := range suspects {
		if suspect := m.peer(id); suspect != nil {
			suspect.pingNow = true
		}
	}
}

// Flush sends the pings that are due, and returns how soon it must be called again.
func (m *Monitor) Flush(send func(cluster.NodeID, message.Body)) (wait time.Duration) {
	if m.now < m.due {
		return m.due - m.now
	}
	m.due, m.judged = m.now+m.ceiling, false
	for _, p := range m.peers {
		for lane := range pingedLanes {
			interval := m.interval(p, lane)
			// Pings that are nearly due go along, so that they share a turn.
			if p.nextPing(lane, interval) <= m.now+interval/4 {
				send(p.id, m.ping(p, lane))
			}
			m.due = min(m.due, p.nextPing(lane, interval))
		}
		p.pingNow = false
		if control := &p.links[message.Control]; control.waiting && !p.silent {
			m.due = min(m.due, m.now+pingInterval, max(control.sent+p.timeout, m.now+timerSlack))
		}
	}
	m.due = max(m.due, m.now+timerSlack)
	return m.due - m.now
}

func (m *Monitor) ping(p *peer, lane message.Lane) *message.Ping {
	ping := &message.Ping{Lane: lane, Seq: p.links[lane].send(m.now)}
	if lane == message.Control {
		ping.Suspects, p.pingNow = m.suspects, false
		ping.LossPermille = uint16(1000 * p.loss.outbound(m.now))
	}
	return ping
}

// interval returns the time from one ping of p to the next. It doubles with each ping after the traffic has stopped.
func (m *Monitor) interval(p *peer, lane message.Lane) time.Duration {
	interval := max(p.trafficGap, p.links[lane].repeated-p.lastTraffic, pingInterval)
	if lane == message.Data {
		interval *= dataIntervals
	}
	if len(m.suspects) > 0 || p.links[lane].waiting {
		interval = min(interval, m.ceiling/4) // an opinion expires, and a ping can be lost
	}
	return min(interval, idleInterval)
}
