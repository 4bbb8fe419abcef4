package arrival

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
)

func closeWrite(client net.Conn) { client.(interface{ CloseWrite() error }).CloseWrite() }

// fill writes until the client's machine takes no more.
func fill(client net.Conn) {
	for n, all := 1, 0; n > 0 || all == 0; all += n {
		client.SetWriteDeadline(time.Now().Add(5 * precision))
		n, _ = client.Write(make([]byte, 8<<20))
	}
}

func TestNoReplyRevivesALeaseOnceItsClientHasBeenOutOfSight(t *testing.T) {
	ways := map[string]func(net.Conn, *Conn){
		"waits":   func(net.Conn, *Conn) {},
		"half":    func(client net.Conn, _ *Conn) { closeWrite(client) },
		"hidden":  func(client net.Conn, _ *Conn) { fill(client); closeWrite(client) },
		"alert":   func(_ net.Conn, c *Conn) { c.InputEnded() },
		"unread":  func(client net.Conn, c *Conn) { c.Encrypted = true; io.WriteString(client, "an alert") },
		"cut off": func(_ net.Conn, c *Conn) { c.cuts.begin(Now(), Now()) },
	}
	for _, network := range []string{"tcp", "unix"} {
		for way, leave := range ways {
			t.Run(network+" "+way, func(t *testing.T) {
				client, accept := connect(t, network)
				c := accept()
				io.WriteString(client, "ab")
				begun := next(t, c, 1)
				leave(client, c)
				time.Sleep(overBound)
				c.cuts.noteHeard(Now())
				c.Replying()
				io.WriteString(c, "r")
				_, err := client.Read(make([]byte, 1))
				must(t, err)
				time.Sleep(2 * precision)
				if first, second := lateByClient(begun), lateByClient(next(t, c, 1)); first != (way != "waits") || second != first {
					t.Errorf("the write that had begun is late: %v; the unread one: %v", first, second)
				}
			})
		}
	}
}

func TestInputThatTLSHadAlreadyKeepsItsDate(t *testing.T) {
	client, accept := connect(t, "tcp")
	c := accept()
	io.WriteString(client, "two records")
	first := next(t, c, 100)
	c.Advance()
	c.Keep()
	time.Sleep(5 * precision)
	io.WriteString(client, "for the lookahead")
	_, err := c.Read(make([]byte, 100))
	must(t, err)
	if second := c.Lease(c.Date()); second.Sent > first.Sent {
		t.Errorf("input from %v is dated %v", first.Sent, second.Sent)
	}
}

func lateByClient(l lease.Lease) bool {
	now := Now()
	return l.Deadline(now, lease.Contact{Confirmed: now, Lapsed: lease.Past}) < now
}

func TestUnreadRepliesDoNotHideTheEndOfTLS(t *testing.T) {
	client, accept := connect(t, "tcp")
	c := accept()
	c.Encrypted = true
	io.WriteString(client, "a write, and an alert")
	l := next(t, c, 1)
	fill(c)
	time.Sleep(overBound)
	if !lateByClient(l) {
		t.Error("the lease is still renewed")
	}
}

func TestUnreadRepliesDoNotHideAHalfCloseBehindAFullWindow(t *testing.T) {
	client, accept := connect(t, "tcp")
	c := accept()
	io.WriteString(client, "a")
	l := next(t, c, 1)
	fill(c)
	fill(client)
	closeWrite(client)
	time.Sleep(overBound)
	if !lateByClient(l) {
		t.Error("the lease is still renewed")
	}
}

// The kernel counts all of a buffer's memory until its last byte has been read.
func TestAWindowThatIsShutWithLittleUnreadHidesAHangUp(t *testing.T) {
	client, accept := connect(t, "tcp")
	c := accept()
	if c.kernel.Input().Segment == 0 {
		t.Skip("this kernel does not show the window")
	}
	must(t, c.Conn.(*net.TCPConn).SetReadBuffer(4<<10))
	const little = 100
	var l lease.Lease
	for tries := 0; c.kernel.Unread() != little || c.kernel.Input().Window != 0; tries++ {
		if tries == 20 {
			t.Skip("this kernel opens its window when little is unread")
		}
		fill(client)
		if unread := c.kernel.Unread(); unread > little {
			l = next(t, c, unread-little)
		}
	}
	client.Close()
	closed := Now()
	time.Sleep(2 * lease.Beat)
	if seen := c.Seen(Now(), Now()); seen > closed {
		t.Errorf("the client has hung up at %v, and is seen at %v", closed, seen)
	}
	if !c.Hidden() {
		t.Error("the reader is not told to read on")
	}
	time.Sleep(overBound)
	if !lateByClient(l) {
		t.Error("the lease is still renewed")
	}
}

// The reader has been to the end of the input, and is then busy for longer than a lease. The bytes stand for records of TLS.
func TestABusyReaderSeesAClientWithTLSUntilAnAlertMayHaveCome(t *testing.T) {
	ways := map[string]func(*testing.T, net.Conn, *Conn){
		"waits":  func(*testing.T, net.Conn, *Conn) {},
		"half":   func(_ *testing.T, client net.Conn, _ *Conn) { closeWrite(client) },
		"unread": func(_ *testing.T, client net.Conn, _ *Conn) { io.WriteString(client, "an alert") },
		"taken by TLS": func(t *testing.T, client net.Conn, c *Conn) {
			io.WriteString(client, "a write, and an alert")
			next(t, c, 100)
		},
	}
	for _, network := range []string{"tcp", "unix"} {
		for way, leave := range ways {
			t.Run(network+" "+way, func(t *testing.T) {
				client, accept := connect(t, network)
				c := accept()
				c.Encrypted = true
				idle(c)
				leave(t, client, c)
				l := c.Lease(Now())
				time.Sleep(overBound)
				if late := lateByClient(l); late != (way != "waits") {
					t.Errorf("the write is late: %v", late)
				}
			})
		}
	}
}
