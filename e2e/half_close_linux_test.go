package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"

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

// A stall of 50 ms rightly refuses such writes, so this demands only that some try goes through. Each try must count rightly.
func TestWithTheUsualLeaseWritesBeforeAHalfCloseAreExecuted(t *testing.T) {
	t.Parallel()
	for _, n := range startCluster(t, local.Config{Groups: 1}).Nodes() {
		for _, count := range []int{1, 1000} {
			eventually(t, fmt.Sprint(n.Name, " executes all ", count), func() bool {
				c, key, executed := dial(t, n.Addr), fmt.Sprint(rand.Int32()), int64(0)
				defer c.Close()
				sendWithHalfClose(t, c.Conn.(*net.TCPConn), strings.Repeat("INCR "+key+"\r\n", count))
				for range count {
					reply, _ := c.receive()
					sum, ok := reply.(int64)
					if !ok {
						return false
					}
					executed++
					same(t, sum, executed)
				}
				return true
			})
		}
	}
}
