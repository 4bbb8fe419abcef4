package reactor

import (
	"io"
	"runtime"
	"syscall"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// Events are the news of a socket. A change is told once, and some news is false.
type Events uint8

const (
	Readable Events = 1 << iota
	Writable

	// Unsure says that from now on, a read that leaves room in its buffer may not have left the socket empty.
	Unsure
)

// A File is a socket that never blocks.
type File interface {
	syscall.Conn
	io.Closer
}

// Watch takes f over, and returns what is to be used in its place. Of that file's
// [syscall.RawConn], only Control may be called. notify must not block.
func (p *Pool) Watch(f File, notify func(Events)) File { return p.source.watch(f, notify) }

// A source tells which sockets are ready. It is the only part that differs between systems.
type source interface {
	watch(f File, notify func(Events)) File

	// These three are for the loop that polls.
	rest(time.Duration)
	wait(most time.Duration) // until a socket is ready, or ring is called
	report()                 // notifies the sockets that wait has found

	ring()
}

// A runtimeSource works wherever Go does. It has goroutines wait for each socket.
type runtimeSource struct {
	bell    chan struct{}
	timer   *time.Timer
	poller  *sleep.Poller
	yielded time.Time
}

func newRuntimeSource() *runtimeSource {
	return &runtimeSource{bell: make(chan struct{}, 1), timer: time.NewTimer(0), poller: sleep.NewPoller()}
}

func (*runtimeSource) watch(f File, notify func(Events)) File { return watchByRuntime(f, notify) }

func watchByRuntime(f File, notify func(Events)) File {
	if raw, err := f.SyscallConn(); err == nil { // both end when f is closed
		go raw.Read(func(uintptr) bool { notify(Readable | Unsure); return false })
		go raw.Write(func(uintptr) bool { notify(Writable); return false })
	}
	return f
}

func (*runtimeSource) rest(d time.Duration) { time.Sleep(d) }

func (s *runtimeSource) wait(most time.Duration) {
	switch {
	case most > 0:
		s.timer.Reset(most)
		select {
		case <-s.bell:
		case <-s.timer.C:
		}
		runtime.Gosched() // behind the goroutines of other sockets
	case time.Since(s.yielded) >= pollEvery:
		s.poller.Yield()
	default:
		return
	}
	s.yielded = time.Now()
}

func (*runtimeSource) report() {}

func (s *runtimeSource) ring() {
	select {
	case s.bell <- struct{}{}:
	default:
	}
}
