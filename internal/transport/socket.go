package transport

import (
	"io"
	"net"
	"syscall"
)

// A socket is a TCP connection with a cheaper Read, and a write that never
// waits. It takes one reader and one such writer at a time. Their arguments and
// results pass through fields so that no call allocates a closure.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn

	tryRead func(fd uintptr) bool
	buf     []byte
	got     int
	readErr error

	tryWrite   func(fd uintptr) bool
	head, body []byte
	put        int
}

func newSocket(tcp *net.TCPConn) *socket {
	s := &socket{TCPConn: tcp}
	s.raw, _ = tcp.SyscallConn() // fails only for the zero TCPConn
	s.tryRead = func(fd uintptr) bool {
		s.got, s.readErr = read(fd, s.buf)
		return s.readErr != syscall.EAGAIN
	}
	s.tryWrite = func(fd uintptr) bool {
		s.put, _ = writePair(fd, s.head, s.body)
		return true
	}
	return s
}

func (s *socket) Read(b []byte) (int, error) {
	s.buf = b
	err := s.raw.Read(s.tryRead)
	switch s.buf = nil; {
	case err != nil:
		return 0, err
	case s.readErr != nil:
		return 0, s.readErr
	case s.got == 0 && len(b) > 0:
		return 0, io.EOF
	}
	return s.got, nil
}

// offer writes as much of head and then body as the socket takes at once. Any
// error is left for the next Read or Write to meet.
func (s *socket) offer(head, body []byte) int {
	s.head, s.body, s.put = head, body, 0
	s.raw.Write(s.tryWrite)
	s.head, s.body = nil, nil
	return max(s.put, 0)
}
