package reactor

import (
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A loop keeps its processor while it waits in epoll. With fewer than leastProcessors, other goroutines would lack it.
const leastProcessors = 2

const yieldEvery = 4 * time.Millisecond // see yieldIfDue

func newSource(processors int) source {
	if processors >= leastProcessors {
		if s, err := newEpollSource(); err == nil {
			return s
		}
	}
	return newRuntimeSource()
}

// An epollSource has the loops wait in an epoll set of their own.
type epollSource struct {
	epoll, bell int
	events      [512]unix.EpollEvent
	found       int
	yielded     time.Time

	mu     sync.Mutex
	notify []func(Events) // by file descriptor
}

func newEpollSource() (*epollSource, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	s := &epollSource{epoll: epoll}
	s.bell, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		unix.Close(epoll)
		return nil, err
	}
	return s, s.add(s.bell, unix.EPOLLIN)
}

func (s *epollSource) add(fd int, events uint32) error {
	return unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(fd)})
}

// watch replaces f with a copy that the runtime does not watch, or each packet would still wake one of its threads.
func (s *epollSource) watch(f File, notify func(Events)) Watched {
	fd, err := duplicate(f)
	if err != nil {
		return watchByRuntime(f, notify)
	}
	unix.SetNonblock(fd, false) // by which NewFile decides
	own := &epollFile{File: os.NewFile(uintptr(fd), "socket"), source: s, fd: fd}
	unix.SetNonblock(fd, true)

	s.mu.Lock()
	s.notify = append(s.notify, make([]func(Events), max(fd+1-len(s.notify), 0))...)
	s.notify[fd] = notify
	s.mu.Unlock()
	if s.add(fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLPRI) != nil {
		own.Close()
		return watchByRuntime(f, notify)
	}
	f.Close()
	return own
}

func duplicate(f File) (fd int, err error) {
	raw, err := f.SyscallConn()
	if err != nil {
		return 0, err
	}
	if closed := raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil {
		return 0, closed
	}
	return fd, err
}

type epollFile struct {
	*os.File
	source *epollSource
	fd     int
	forget sync.Once
}

func (*epollFile) WatchOutput() {}

func (f *epollFile) Close() error {
	f.forget.Do(func() {
		f.source.mu.Lock()
		defer f.source.mu.Unlock()
		f.source.notify[f.fd] = nil
	})
	return f.File.Close()
}

// rest is exact, where the runtime would stretch it to a millisecond.
func (s *epollSource) rest(d time.Duration) {
	until := time.Now().Add(d)
	s.yieldIfDue()
	unix.Nanosleep(new(unix.NsecToTimespec(int64(max(time.Until(until), 0)))), nil)
}

// yieldIfDue comes before a system call that blocks. The runtime takes a goroutine that has only run and made such
// calls for 10 ms to be a hog. It then takes its processor away, and its monitor thread wakes some fifty times.
func (s *epollSource) yieldIfDue() {
	if time.Since(s.yielded) >= yieldEvery {
		runtime.Gosched()
		s.yielded = time.Now()
	}
}

func (s *epollSource) wait(most time.Duration) {
	events, room := unsafe.Pointer(&s.events), uintptr(len(s.events))
	var n uintptr
	var errno unix.Errno
	if most == 0 {
		n, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.epoll), uintptr(events), room, 0, 0, 0)
	} else {
		s.yieldIfDue()
		millis := (most + time.Millisecond - 1) / time.Millisecond
		n, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.epoll), uintptr(events), room, uintptr(millis), 0, 0)
	}
	s.found = int(n)
	if errno != 0 {
		s.found = 0
	}
}

// report goes on to the end of the kernel's list, or a ping would wait there behind a crowd of clients.
func (s *epollSource) report() {
	const mostPolls = 128
	for polls := 1; ; polls++ {
		s.notifyFound()
		if s.found < len(s.events) || polls == mostPolls {
			return
		}
		s.wait(0)
	}
}

func (s *epollSource) notifyFound() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.events[:s.found] {
		var events Events
		if e.Events&unix.EPOLLIN != 0 {
			events |= Readable
		}
		if e.Events&unix.EPOLLOUT != 0 {
			events |= Writable
		}
		if e.Events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0 { // an end, an error or urgent data
			events |= Readable | Writable | Unsure
		}
		if int(e.Fd) < len(s.notify) && s.notify[e.Fd] != nil {
			s.notify[e.Fd](events)
		}
	}
}

func (*epollSource) yield() { runtime.Gosched() }

// ring makes a new edge each time, so the count need never be read.
func (s *epollSource) ring() {
	one := uint64(1)
	unix.RawSyscall(unix.SYS_WRITE, uintptr(s.bell), uintptr(unsafe.Pointer(&one)), 8)
}
