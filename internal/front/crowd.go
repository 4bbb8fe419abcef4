package front

import (
	"math/bits"
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

const (
	fewClients = 8 // below this number, a node reports none

	gatherFrom = 16  // clients
	gatherUpTo = 512 // calls of one

	fullPacketBytes = 32 << 10
)

// pushClients tells a client that keeps its own credit how many connections the node has lately served, rounded
// down to a power of two. Among many, such a client sends its calls to one node, so that they share packets.
// The push also names the gap between packets.
func (p *Pipeline) pushClients() {
	if !p.intake.clientKeeps || !p.tagged {
		return
	}
	var clients int64
	if n := p.intake.gate.clients.Load(); n >= fewClients {
		clients = 1 << (bits.Len64(uint64(n)) - 1)
	}
	if gap := time.Duration(p.intake.gate.gap.Load()); clients != p.toldClients || gap != p.toldGap {
		p.toldClients, p.toldGap = clients, gap
		p.Account.add(p.Out.extend(appendPush(p.buffer(), "clients", clients, gap.Milliseconds())))
	}
}

// pushCrowd tells such a client how many tagged connections the node has, rounded up to a power of two. See [flow.Turn].
func (p *Pipeline) pushCrowd() {
	var crowd int64
	if n := p.env.Tagged.Load(); n >= flow.LeastCrowd {
		crowd = 1 << bits.Len64(uint64(n-1))
	}
	if p.intake.clientKeeps && p.tagged && crowd != p.toldCrowd {
		p.toldCrowd = crowd
		p.Account.add(p.Out.extend(appendPush(p.buffer(), "crowd", crowd)))
	}
}

// RepliesDue returns when the output is to be written. It waits for the node's gap, but only
// for the sake of further replies, and only if it is a few ordinary ones. See [flow.Gap].
//
// The client keeps that gap too, so its reads have waited once. The replies therefore fall in step with its packets: they leave
// when the last read of one has finished, up to half a gap early or late. See journal/544-replies-in-step-with-requests.md.
func (p *Pipeline) RepliesDue() time.Duration {
	switch o := &p.Out; {
	case p.calls == 0 || o.urgent || o.isFull() || o.Unsent() >= fullPacketBytes:
		return 0
	case o.packets.ended:
		return o.gapBegan + p.toldGap/2
	case o.packets.open > 0:
		return o.takenAt + p.toldGap*3/2
	default:
		return o.gapBegan + p.toldGap
	}
}

// isFull reports whether there are enough replies for a packet. It takes twice as many
// amid the reads of a client's packet, since the rest of those would need another.
func (o *Output) isFull() bool {
	if o.packets.open > 0 && !o.packets.ended {
		return o.replies >= 2*flow.FullPacket
	}
	return o.replies >= flow.FullPacket
}

// beginGap notes that the output has been taken. If that was early, the next gap
// begins when this one would have ended. So being in step adds no packets.
func (p *Pipeline) beginGap() {
	o := &p.Out
	began := p.Now
	if o.packets.ended && !o.isFull() {
		began = min(max(o.gapBegan+p.toldGap, p.Now), p.Now+p.toldGap/2)
	}
	o.replies, o.urgent, o.packets.ended, o.takenAt, o.gapBegan = 0, false, false, p.Now, began
}

// GathersReplies reports whether the replies to come should wait for the node's next intake, so that they share a packet.
// It is so among many clients, for one that awaits several replies, but too few to fill a packet in each round.
func (p *Pipeline) GathersReplies() bool {
	return p.toldClients >= gatherFrom && p.calls >= flow.SharesPackets && p.calls <= gatherUpTo && len(p.uncollected) == 0
}
