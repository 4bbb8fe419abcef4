package reactor

import (
	"io"
	"sync"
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

// A Watched is a File whose events are told. Of its [syscall.RawConn], only Control may be called.
type Watched interface {
	File

	// WatchOutput must come before any wait for [Writable].
	WatchOutput()
}

// Watch takes f over, and returns what is to be used in its place. notify must not block.
func (p *Pool) Watch(f File, notify func(Events)) Watched { return p.source.watch(f, notify) }

// RestsExactly reports whether p can keep a [Pace] of under a millisecond.
func (p *Pool) RestsExactly() bool {
	_, coarse := p.source.(*runtimeSource)
	return !coarse
}

// A source tells which sockets are ready. It is the only part that differs between systems.
type source interface {
	watch(f File, notify func(Events)) Watched

	// These three are for the loop that polls.
	rest(time.Duration)
	wait(most time.Duration) // until a socket is ready, or ring is called
	report()                 // notifies the sockets that wait has found

	ring()

	// yield follows a long task. All processors may be busy, and it lets the loop that polls have one.
	yield()
}

// A runtimeSource works wherever Go does. It has goroutines wait for each socket.
type runtimeSource struct {
	bell   chan struct{}
	timer  *time.Timer
	waited time.Time

	yielding sync.Mutex
	poller   *sleep.Poller
}

func newRuntimeSource() *runtimeSource {
	return &runtimeSource{bell: make(chan struct{}, 1), timer: time.NewTimer(0), poller: sleep.NewPoller()}
}

func (*runtimeSource) watch(f File, notify func(Events)) Watched { return watchByRuntime(f, notify) }

func watchByRuntime(f File, notify func(Events)) Watched {
	raw, _ := f.SyscallConn() // fails only for a zero value
	go raw.Read(func(uintptr) bool { notify(Readable | Unsure); return false })
	return &runtimeFile{File: f, raw: raw, notify: notify}
}

// A runtimeFile's goroutines end when it is closed.
type runtimeFile struct {
	File
	raw    syscall.RawConn
	notify func(Events)
	output sync.Once // most sockets are never full, and all input would wake that goroutine too
}

func (f *runtimeFile) WatchOutput() {
	f.output.Do(func() { go f.raw.Write(func(uintptr) bool { f.notify(Writable); return false }) })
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
	case time.Since(s.waited) >= pollEvery:
		s.yield()
	default:
		return
	}
	s.waited = time.Now()
}

// yield waits until the runtime has looked at the sockets. While it is busy, it does so only every 10 to 20 ms.
func (s *runtimeSource) yield() {
	s.yielding.Lock()
	defer s.yielding.Unlock()
	s.poller.Yield()
}

func (*runtimeSource) report() {}

func (s *runtimeSource) ring() {
	select {
	case s.bell <- struct{}{}:
	default:
	}
}
