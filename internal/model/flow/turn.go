package flow

import "time"

// Pings, searches and dials pass no window, and all clients turn to them at once when a node is slow. So a node names
// how many clients are connected to it, and each of them waits longer the more they are. See journal/501-a-crowd-waits-its-turn.md.

const (
	// LeastCrowd is the fewest connections that a node names. Fewer cannot swamp it.
	LeastCrowd = 32

	// turnPerClient is many times what a packet and its answer cost a node.
	turnPerClient = time.Millisecond

	// DialsPerTurn is for a node that takes no connection. Those dials cost only its kernel, and a node that is back should be found soon.
	DialsPerTurn = 8

	largestCrowd = 1 << 20
)

// Turn returns how long each of so many clients leaves between two things that it sends a node outside its window.
// All of them together then send a thousand a second at most.
func Turn(clients int) time.Duration {
	if clients < LeastCrowd {
		return 0
	}
	return time.Duration(min(clients, largestCrowd)) * turnPerClient
}
