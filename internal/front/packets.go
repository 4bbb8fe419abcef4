package front

// packetSlots is how many of a connection's packets are told apart. A read that stalls hides the ends of those that share its slot.
const packetSlots = 8

// A packetSlot names the packet that brought a read, from 1. It is zero for any call whose end is not awaited.
type packetSlot uint8

// openPackets counts the reads of each packet that are with the Cluster.
type openPackets struct {
	reads [packetSlots]int32
	news  packetNews
}

// packetNews is what a pipeline learns of its packets along with the calls that have finished.
type packetNews struct {
	open  int  // packets with reads that have not finished
	ended bool // the last read of some packet has
}

func (o *openPackets) begin(slot packetSlot, reads int32) {
	if o.reads[slot-1] == 0 {
		o.news.open++
	}
	o.reads[slot-1] += reads
}

// finish reports whether that read was the last of its packet.
func (o *openPackets) finish(slot packetSlot) (last bool) {
	if o.reads[slot-1]--; o.reads[slot-1] > 0 {
		return false
	}
	o.news.open, o.news.ended = o.news.open-1, true
	return true
}

func (o *openPackets) takeNews() packetNews {
	news := o.news
	o.news.ended = false
	return news
}

// A nextPacket is the reads in a connection's batch.
type nextPacket struct {
	before packetSlot // that of the last batch
	reads  int32
}

func (n *nextPacket) slot() packetSlot { return n.before%packetSlots + 1 }

func (n *nextPacket) add() packetSlot {
	n.reads++
	return n.slot()
}

// submit must come before the batch goes to the Cluster.
func (n *nextPacket) submit(to *finishedList) {
	to.await(n.slot(), n.reads)
	*n = nextPacket{before: n.slot()}
}
