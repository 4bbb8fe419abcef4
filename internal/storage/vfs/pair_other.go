//go:build !linux || !amd64

package vfs

// A kernelQueue takes nothing here. On Linux, a process that has one closes its sockets tens of
// milliseconds later when it is killed, unless package fastexit works, and that is only on amd64.
type kernelQueue struct{}

func (*kernelQueue) store([2]Write) (errs [2]error, taken bool) { return errs, false }
func (*kernelQueue) close()                                     {}
