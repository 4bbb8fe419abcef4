// Package fastexit makes the death of a large process as prompt as that of a small one.
//
// Peers and clients learn that a node has died when its sockets close. But Linux
// closes them only after it has freed the memory, which takes tens of
// milliseconds a gigabyte, unless another process still uses that memory.
//
// The memory holder is that process. It shares this one's address space and holds
// nothing else, except the reading end of a pipe. When this process ends, for
// whatever reason, all its files close at once. The pipe is one of them, so the
// memory holder exits, and the memory is freed while nobody waits for it.
package fastexit

// Name is what the memory holder is called in a list of processes.
const Name = "undertaker"

// Start starts a memory holder for this process, and returns its process ID. Call
// it once. The error is [errors.ErrUnsupported] except on Linux on amd64.
//
// Nothing but speed depends on the memory holder, so it may be killed at any time.
func Start() (pid int, err error) { return startHolder() }
