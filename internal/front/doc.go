// Package front holds what a node or a proxy decides about a client's connection. Like the core, it has no
// clock, socket or goroutine: a [Driver] tells it the time, and does the waiting. Package api is the real one, and the simulator has another.
//
// Each command becomes a [Call]. One that needs the [Cluster] carries requests for it: every write is
// one [command.Write], every read one [command.Query]. Those that alternate on a slot travel together, as a [request.Sequence].
//
//	Start ─▶ intake, or Window ─▶ slotOrder ─▶ Cluster ─▶ finished ─▶ queue ─▶ Form ─▶ Output
//	                                  ▲                       │
//	                                  └─ what was held back ──┘
//
// A tagged connection goes around slotOrder and the queue. An [Account] bounds the memory of all of it.
//
// A write that its client cannot cancel is refused only on evidence of a hang-up or a fault. Where the
// evidence is hidden, the driver looks for it. A queue is no evidence. See journal/214-a-queue-is-no-evidence.md.
package front
