package sim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const maxNodes = 64

// A network carries frames between nodes.
type network struct {
	s *sim
	weather
	links [maxNodes + 1][maxNodes + 1]link // by sender and receiver

	// censor, if set, sees each message first, and returns true to swallow it.
	dropIf func(from, to cluster.NodeID, m *message.Message) bool

	// filter is the same, for a run in which two machines may share an ID.
	filter func(from, to *node, m *message.Message) bool
}

// Weather is what befalls every link. In the zero weather, each lane is quick and in order.
type weather struct {
	loss, duplication float64
	reordering        float64       // the share of frames that leave their lane
	delay             time.Duration // at most
}

// A link is the way from one node to another.
type link struct {
	cuts  int      // the faults that block it
	holds bool     // blocked frames wait, as in a socket's buffer, and are not lost
	held  [][]byte // behind the dam
	clear [message.Lanes]time.Duration

	queues [message.Lanes]laneQueue

	linkDelay linkDelay
	busyUntil time.Duration // with the frames that drag holds up

	jammed    int    // the bytes that wait in the data lane, and will never arrive
	redialled uint64 // that lane's count of bytes when a jam last ended
}

func (net *network) open(from, to *node) bool { return net.links[from.id][to.id].cuts == 0 }

// cut blocks the way from one node to another, and returns how to open it again.
func (net *network) cut(from, to *node, holds bool) (mend func()) {
	l := &net.links[from.id][to.id]
	l.cuts, l.holds = l.cuts+1, holds
	return func() {
		l.cuts--
		if l.cuts == 0 {
			for _, frame := range l.held {
				net.send(from, to, message.Data, frame)
			}
			l.held = nil
		}
	}
}

func (net *network) send(from, to *node, lane message.Lane, frame []byte) {
	s, l := net.s, &net.links[from.id][to.id]
	s.absorb(frame)
	switch {
	case l.cuts > 0 && l.holds:
		l.held = append(l.held, bytes.Clone(frame))
	case l.cuts > 0 || s.chance(max(net.loss, l.linkDelay.loss)):
	case lane == message.Data && net.jams(l, len(frame)):
	case l.full(s.now, lane):
		s.mark("lane.full")
	case s.chance(net.duplication):
		net.carry(to, s.upTo(10*timeout), frame)
		fallthrough
	default:
		delay := net.latency() + net.enqueue(l, lane, len(frame))
		if s.chance(net.reordering) {
			delay += s.upTo(4 * timeout)
		} else {
			l.clear[lane] = max(l.clear[lane], s.now+delay)
			delay = l.clear[lane] - s.now
			if lane == message.Bulk {
				l.clear[lane] += net.bulkTime(len(frame))
			}
		}
		net.carry(to, delay, frame)
	}
}

func (net *network) latency() time.Duration {
	return net.s.between(net.s.latency/2, net.s.latency) + net.s.upTo(net.delay)
}

// carry delivers frame to whichever start of the node is running when it arrives.
func (net *network) carry(to *node, delay time.Duration, frame []byte) {
	frame = bytes.Clone(frame)
	net.s.underway(delay, func() {
		if p := to.process; p != nil {
			p.frames = append(p.frames, frame)
			p.wake()
		}
	})
}

// describe renders a message for the trace.
func describe(m *message.Message) string {
	var text string
	switch body := m.Body.(type) {
	case *message.Raft:
		r := body.Msg
		text = fmt.Sprintf("%v r%d>r%d term %d log %d/%d+%d commit %d", r.GetType(), r.GetFrom(), r.GetTo(),
			r.GetTerm(), r.GetLogTerm(), r.GetIndex(), len(r.Entries), r.GetCommit())
		if r.GetReject() {
			text += " rejected"
		}
		if !body.Doubt.Trusted() {
			text += fmt.Sprintf(" doubt%+v", body.Doubt)
		}
	case *message.Forward:
		text = fmt.Sprintf("Forward term %d prev %d serials", body.Term, body.Prev)
		for _, p := range body.Proposals {
			text += fmt.Sprint(" ", p.Serial, ":", p.ID)
		}
	case *message.Chunk:
		text = fmt.Sprintf("Chunk %d form %d seq %d last %v of %+v", body.Transfer, body.Form, body.Seq, body.Last, body.Meta)
	case *message.Read:
		text = fmt.Sprint("Read ", body.Serial)
	case *message.ReadPiece:
		text = fmt.Sprint("ReadPiece ", body.Serial, " at ", body.Offset)
	case *message.ReadReply:
		text = fmt.Sprint("ReadReply ", body.Serial)
	default:
		text = fmt.Sprintf("%T%+v", body, body)[len("*message."):]
	}
	if m.Via != 0 {
		text += fmt.Sprintf(" (n%d to n%d via n%d)", m.From, m.To, m.Via)
	}
	return fmt.Sprintf("g%d %s", m.Group, text)
}
