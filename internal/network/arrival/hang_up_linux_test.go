package arrival

import (
	"io"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/network/socket"
)

// The kernel times only the latest segment of TCP, and nothing on a Unix socket.
func TestAnEndBehindInputThatHasWaitedUnreadIsAHangUp(t *testing.T) {
	for _, network := range []string{"tcp", "unix"} {
		t.Run(network, func(t *testing.T) {
			client, accept := connect(t, network)
			c := accept()
			io.WriteString(client, "a")
			time.Sleep(2 * leastWait())
			io.WriteString(client, "b")
			closeWrite(client)
			for c.kernel.Peer() <= socket.Open {
				time.Sleep(time.Millisecond)
			}
			if l := next(t, c, 2); l.Sent != lease.Past {
				t.Errorf("the input is dated %v", l.Sent)
			}
		})
	}
}

func TestOnAUnixSocketAnEndAfterASilenceIsAHangUp(t *testing.T) {
	client, accept := connect(t, "unix")
	c := accept()
	io.WriteString(client, "a")
	l := next(t, c, 2)
	c.SetReadDeadline(time.Now().Add(2 * leastWait()))
	c.Read(make([]byte, 1))
	c.SetReadDeadline(time.Time{})
	time.Sleep(leastWait()) // lest a stall have shortened that wait
	closeWrite(client)
	if _, err := c.Read(make([]byte, 1)); err != io.EOF {
		t.Fatal(err)
	}
	if seen := c.Seen(l.Sent, Now()); seen != lease.Past {
		t.Errorf("the client was seen at %v", seen)
	}
}
