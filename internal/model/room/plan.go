package room

// A Plan divides the memory that a node's process may use, in bytes. Zero is a process without a limit.
type Plan int64

// overhead is set aside for the Go heap, which is mostly connections and messages.
func (p Plan) overhead() int64 { return min(int64(p)/2, 1<<30) }

// Limit returns the default memory limit. It is half of what the overhead leaves. The other half is for
// the outcomes' reserves, for part-filled pages, for the log, and for a second copy of a group that is caught up.
func (p Plan) Limit() int64 { return (int64(p) - p.overhead()) / 2 }

// Ceiling returns the size of all replicas' blocks at which the node must take in no more of them.
func (p Plan) Ceiling() int64 { return int64(p) - 3*p.overhead()/4 }

// Heap returns the size that the Go heap should keep to, with its garbage.
func (p Plan) Heap() int64 { return int64(p) / 4 }

// Connections returns the most that all clients' connections should hold before they are slowed down.
func (p Plan) Connections() int64 { return int64(p) / 16 }

// Guests returns the most that connections which have not logged in may hold, on all ports.
func (p Plan) Guests() int64 { return int64(p) / 16 }

// Log returns the most that all replicas should keep of applied entries, for members that lag.
func (p Plan) Log() int64 { return int64(p) / 16 }

// Frames returns the most that should be kept of buffers for messages to other nodes.
func (p Plan) Frames() int64 { return int64(p) / 32 }

// brief returns what the outcomes of brief IDs may take beyond their share, while the mark cannot pass them.
func (p Plan) brief() int64 { return int64(p) / 8 }
