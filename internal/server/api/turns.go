package api

// A proxy has no credit to stop a reader, so readers that have a backlog take turns. One that waits
// for its turn gets no reply, and its full window may hide a hang-up, so a long round would end its leases.
// A round therefore reads about the same however many take part. See journal/bugs/sight-1-plain-load-hides-a-client.md.
const (
	roundInput = 4 * busyInput
	leastTurn  = 16 << 10
)

// beginTurn returns how many bytes the reader may take before others have their turn.
func (r *reader) beginTurn() int {
	if r.inLine {
		r.inLine = false
		r.server.readersInLine.Add(-1)
	}
	readers := 1 + int(r.server.readersInLine.Load())
	return min(max(roundInput/readers, leastTurn), busyInput)
}

// endTurnEarly has the reader run again, since input may be left.
func (r *reader) endTurnEarly() {
	if r.server.cfg.Proxy {
		r.inLine = true
		r.server.readersInLine.Add(1)
	}
	r.reading.Continue()
}
