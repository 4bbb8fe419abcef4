package socket

import (
	"net"
	"sync"
	"syscall"
	"time"
)

// An Inspector asks the kernel about a connection's input, from any goroutine. Only
// Linux answers, and macOS for Unread. Elsewhere, and for a connection that is no socket, all results are zero.
type Inspector struct {
	raw   syscall.RawConn
	model Model
}

// A Model is a connection that answers in the kernel's place, as a test's does.
type Model interface {
	Input() Input
	Unread() int
	Peer() PeerState
}

// Inspect returns an Inspector for c.
func Inspect(c net.Conn) (i Inspector) {
	if sock, ok := c.(syscall.Conn); ok {
		i.raw, _ = sock.SyscallConn()
	} else {
		i.model, _ = c.(Model)
	}
	return i
}

// QueueIsEmpty reports whether l is known to have no connection that waits to be accepted.
func QueueIsEmpty(l net.Listener) (empty bool) {
	var i Inspector
	if sock, ok := l.(syscall.Conn); ok {
		i.raw, _ = sock.SyscallConn()
	}
	i.control(func(fd uintptr) { empty = hasNoInput(fd) })
	return empty
}

// control reports whether the socket has been closed.
func (i Inspector) control(f func(fd uintptr)) (closed bool) {
	return i.raw != nil && i.raw.Control(f) != nil
}

// A query gets a value from a socket. It reuses its closures, because just after a pause every read asks.
type query[T any] struct {
	get   func(fd uintptr) T
	calls sync.Pool
}

type queryCall[T any] struct {
	run    func(fd uintptr)
	result T
}

var (
	inputQuery  = query[Input]{get: input}
	unreadQuery = query[int]{get: unread}
)

func (q *query[T]) ask(i Inspector) (result T) {
	c, _ := q.calls.Get().(*queryCall[T])
	if c == nil {
		c = q.newCall()
	}
	i.control(c.run)
	result, c.result = c.result, result // leaves zero, for a socket that cannot be asked
	q.calls.Put(c)
	return result
}

func (q *query[T]) newCall() *queryCall[T] {
	c := new(queryCall[T])
	c.run = func(fd uintptr) { c.result = q.get(fd) }
	return c
}

// Input is what TCP knows of a connection's recent past.
type Input struct {
	Segments  uint32        // of data, that have arrived
	Bytes     uint64        // that have arrived in order. A repeat adds none
	SinceData time.Duration // since the latest that was no repeat
	SinceSent time.Duration // since this side last sent data, or else since the handshake
	SinceAck  time.Duration
	LeastTrip time.Duration
	Resent    int // segments that this side has had to send again
	Window    int // bytes that the other side may still send, or 0 before Linux 6.2
	Segment   int // the size of the other side's full segments, as far as they have shown it. It too is 0 before Linux 6.2

	Unanswered int           // probes, or copies of one segment, since the other side was last heard
	Resending  time.Duration // for so long at least, one segment has gone unacknowledged
	Shut       bool          // data waits for the other side's window. TCP then sends no keepalive, and probes ever more rarely
	Deficit    int32         // segments without data that have left, less all that have come. It rises with each lost probe

	Unsent    int           // bytes that have been written, and have yet to leave
	Trip      time.Duration // the smoothed round trip
	Passed    bool          // the other side lacks a segment, and has a later one
	Reordered uint32        // how often such a segment was only late
}

// Silence returns for how long the other side has sent nothing, or has seemed to receive nothing.
func (in Input) Silence() time.Duration { return max(min(in.SinceAck, in.SinceData), in.Resending) }

// WindowIsShut reports whether the other side is known to have no room for a full segment. That can be so with
// a single byte unread, since the kernel counts all of a buffer's memory until the last of it has been read.
func (in Input) WindowIsShut() bool { return in.Window < in.Segment }

// Input is zero for anything but TCP.
func (i Inspector) Input() Input {
	if i.model != nil {
		return i.model.Input()
	}
	return inputQuery.ask(i)
}

// Unread returns how many bytes have arrived and wait to be read.
func (i Inspector) Unread() int {
	if i.model != nil {
		return i.model.Unread()
	}
	return unreadQuery.ask(i)
}

// Acknowledge sends the acknowledgement that TCP may be delaying.
func (i Inspector) Acknowledge() { i.control(acknowledge) }

// ProbeEvery is the shortest silence after which Linux will send a keepalive probe.
const ProbeEvery = time.Second

// ProbeOften has TCP probe the other side whenever that has been silent for [ProbeEvery].
// After about two minutes without an answer, the connection breaks.
func (i Inspector) ProbeOften() { i.control(func(fd uintptr) { probe(fd, ProbeEvery, 127) }) }

// ProbeRarely goes back to Go's defaults.
func (i Inspector) ProbeRarely() { i.control(func(fd uintptr) { probe(fd, 15*time.Second, 9) }) }

// ProbeAgain repeats a keepalive probe that has had no answer.
func (i Inspector) ProbeAgain() { i.control(probeAgain) }

// A PeerState says how much of a connection is left.
type PeerState uint8

// Over TCP, a peer that has closed both halves is HalfClosed until something is sent to it.
const (
	Unknown PeerState = iota
	Open
	HalfClosed
	Gone
)

// Peer returns the state of the other side, though some input may be unread.
func (i Inspector) Peer() (state PeerState) {
	if i.model != nil {
		return i.model.Peer()
	}
	if i.control(func(fd uintptr) { state = peerState(fd) }) {
		return Gone
	}
	return state
}
