// Package front holds what a node or a proxy decides about a client's connection. Like the core, it has no
// clock, socket or goroutine: its driver tells it the time, and does the waiting. Package api is that driver.
//
// Its rule for writes that their clients cannot cancel is to refuse only on evidence of a hang-up or a fault.
// Where the evidence is hidden, the driver looks for it. A queue is no evidence. See journal/214-a-queue-is-no-evidence.md.
package front
