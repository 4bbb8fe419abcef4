package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// sendWithHalfClose puts the end of the input in the packet of its last bytes, so that the server cannot read those first.
func sendWithHalfClose(t *testing.T, c *net.TCPConn, input string) {
	raw, err := c.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) }))
	must(t, err)
	_, err = io.WriteString(c, input)
	must(t, err)
	must(t, c.CloseWrite())
}

// A stall of 50 ms rightly makes such a write late, but that refusal cannot come sooner. A lone node has no other reason for one.
func TestWithTheUsualLeaseWritesBeforeAHalfCloseAreExecuted(t *testing.T) {
	t.Parallel()
	const leastStall = 25 * time.Millisecond // which allows for the kernel's ticks
	addr := startCluster(t, local.Config{Nodes: 1, Groups: 1}).Addrs()[0]
	dial(t, addr).store("first", "ann")
	try := func(count int) (served bool) {
		began, c := time.Now(), dial(t, addr)
		defer c.Close()
		sendWithHalfClose(t, c.Conn.(*net.TCPConn), strings.Repeat(fmt.Sprintf("INCR %d\r\n", rand.Int64()), count))
		for i := range count {
			reply, err := c.receive()
			if reply == int64(i+1) {
				continue
			}
			if took := time.Since(began); took < leastStall || !isError(reply, "NOTREADY") {
				t.Fatalf("after %v, reply %d of %d is %v, %v", took, i+1, count, reply, err)
			}
			return false
		}
		return true
	}
	for range 20 {
		eventually(t, "both loads are served", func() bool { return try(1) && try(1000) })
	}
}
