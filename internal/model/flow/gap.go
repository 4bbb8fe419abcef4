package flow

import "time"

// A node's link can be full of packets while it has bytes and cores to spare. So a node with many clients names a gap:
// the least time between two packets of one connection, each way. The gap is a share of what requests take at the node
// anyway, which includes the round trips to its peers, over that same link. It is short on a quick network, and grows
// until a slow one has no queue. See journal/356-a-gap-between-packets.md.

const (
	// FullPacket is the number of commands, or of replies, that waits for no gap.
	FullPacket = 32

	// A node has no gap below gapFrom clients, and the whole of it from wholeGapFrom.
	gapFrom, wholeGapFrom = 16, 128

	// The gap grows beyond usualCap only as far as leaves a node one packet in each packetTime. An overload spreads clients' calls over more nodes.
	usualCap, longestPacketGap = 20 * time.Millisecond, 50 * time.Millisecond
	packetTime                 = 100 * time.Microsecond

	// gapMemory is longer than a failover, whose waiting requests say nothing about the link.
	gapMemory = 500 * time.Millisecond
)

// A Gap follows how long requests stay at a node. Its zero value is ready for use.
type Gap struct{ length, at time.Duration }

// Update takes the present stay and number of clients, and returns the gap.
func (g *Gap) Update(now, stay time.Duration, clients int) time.Duration {
	if clients < gapFrom {
		g.length, g.at = 0, now
		return 0
	}
	most := min(max(time.Duration(clients)*packetTime, usualCap), longestPacketGap, g.length+usualCap) // the last keeps a failover from raising it much
	wanted := min(stay*2/3*time.Duration(min(clients, wholeGapFrom))/wholeGapFrom, most)
	if passed := now - g.at; passed >= time.Millisecond {
		g.length, g.at = g.length+(wanted-g.length)*min(passed, gapMemory)/gapMemory, now
	}
	return g.length.Round(time.Millisecond)
}
