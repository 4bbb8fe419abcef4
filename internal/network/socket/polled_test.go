package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

func attachedPair(t *testing.T) (*Conn, net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	other, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	tcp, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	c := New(tcp.(*net.TCPConn))
	c.Attach(reactor.Shared())
	t.Cleanup(func() { c.Close(); other.Close() })
	return c, other
}

// readInTask has a task read c until that fails. It then sends the error, and the input may be looked at.
func readInTask(c *Conn, buffer int) (*bytes.Buffer, <-chan error) {
	input, ended, buf := new(bytes.Buffer), make(chan error, 1), make([]byte, buffer)
	var err error
	c.SetReader(reactor.Shared().NewTask(reactor.Receive, func() {
		for err == nil {
			n, failed := c.Read(buf)
			input.Write(buf[:n])
			if failed == ErrNoInput {
				return
			} else if failed != nil {
				err = failed
				ended <- err
			}
		}
	}))
	return input, ended
}

func TestATaskGetsAllInputAndItsEnd(t *testing.T) {
	for _, size := range []int{1, 100, 4096, 3 << 20} {
		for _, buffer := range []int{100, 4096, 2 * shortTransfer} {
			c, other := attachedPair(t)
			sent := make([]byte, size)
			rand.NewChaCha8([32]byte{}).Read(sent)
			input, ended := readInTask(c, buffer)
			other.Write(sent)
			other.Close()
			if err := <-ended; err != io.EOF || !bytes.Equal(input.Bytes(), sent) {
				t.Errorf("%d bytes, read by %d: got %d, and %v", size, buffer, input.Len(), err)
			}
		}
	}
}

func TestADeadlineOrACloseWakesTheReader(t *testing.T) {
	c, _ := attachedPair(t)
	_, ended := readInTask(c, 1)
	c.SetReadDeadline(time.Now().Add(time.Millisecond))
	if err := <-ended; !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("after the deadline: %v", err)
	}
	c.SetReadDeadline(time.Time{})
	_, ended = readInTask(c, 1)
	c.Close()
	if err := <-ended; !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

func TestWithoutATaskReadsAndWritesWait(t *testing.T) {
	c, other := attachedPair(t)
	go io.Copy(other, other)
	sent := make([]byte, 32<<20) // more than the sockets hold
	rand.NewChaCha8([32]byte{}).Read(sent)
	go c.Write(sent)
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("the echo differs: %v", err)
	}
}
