package api

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/arrival"
	"github.com/tallyhoe/verdict/internal/network/socket"
)

// These tests have real sockets, and assert only what no stall can change. Those in hang_up_test.go have the rest.

// letRun waits until this process has run for d. A reader can find no hang-up during a stall, so that counts as a beat at most.
func letRun(d time.Duration) {
	for last := time.Now(); d > 0; {
		time.Sleep(min(d, lease.Beat/5))
		now := time.Now()
		d, last = d-min(now.Sub(last), lease.Beat), now
	}
}

// keepsRealLease is [waitingReader.keepsLease] on a real socket.
func (w waitingReader) keepsRealLease(t *testing.T, act func(*client)) bool {
	r := start(t, w.adjust(t))
	return w.keepsLease(r, r.dial(), letRun, act)
}

// With TLS, the client sends its alert and keeps TCP open.
func TestAReaderThatWaitsSeesItsClientLeave(t *testing.T) {
	for _, w := range waitingReaders {
		t.Run(fmt.Sprintf("%+v", w), func(t *testing.T) {
			t.Parallel()
			if w.keepsRealLease(t, func(c *client) {
				c.send(times(300, "INCR a")...)
				must(t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
			}) {
				t.Error("the lease of a client that has left is still renewed")
			}
		})
	}
}

// All of the load fits in the client's machine, and the half-close waits there behind it.
func TestAReaderThatWaitsFindsAHangUpBehindAFullWindow(t *testing.T) {
	t.Parallel()
	if (waitingReader{next: "SCAN 0"}).keepsRealLease(t, func(c *client) {
		c.send(times(2000, "SET a "+strings.Repeat("v", 1000))...)
		must(t, c.Conn.(*net.TCPConn).CloseWrite())
	}) {
		t.Error("the lease of a client that has left is still renewed")
	}
}

func TestUnreadRepliesHideNoHalfCloseFromAReaderThatLooksAhead(t *testing.T) {
	t.Parallel()
	r := start(t)
	if keepsLeaseBehindReplies(r, r.dial(), letRun, true) {
		t.Error("the lease of a client that has left is still renewed")
	}
}

func TestAScriptedSocketHasTheStatesOfARealOne(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	server, err := l.Accept()
	must(t, err)
	scripted := newScriptedSocket()
	for _, pair := range [][2]net.Conn{{client, server}, {scriptedClient{scripted}, scripted}} {
		client, server, kernel := pair[0], pair[1], socket.Inspect(pair[1])
		await := func(what string, peer socket.PeerState, unread bool) {
			eventually(t, fmt.Sprintf("%s at a %T", what, server), func() bool { return kernel.Peer() == peer && (kernel.Unread() > 0) == unread })
		}
		await("nothing has come", socket.Open, false)
		const size = 64 << 20
		go func() {
			client.Write(make([]byte, size))
			client.Close()
		}()
		eventually(t, "the window is shut", func() bool { return kernel.Input().WindowIsShut() || kernel.Input().Segment == 0 })
		await("the close is hidden", socket.Open, true)
		_, err := io.CopyN(io.Discard, server, size-1)
		must(t, err)
		await("the close looks like a half-close", socket.HalfClosed, true)
		server.Write([]byte("+OK\r\n"))
		eventually(t, "a reply has drawn a reset", func() bool { return kernel.Peer() == socket.Gone })
		server.Close()
	}
}

// A dateKeeper is a Backend that notes the date of each plain write, and holds it until the reader has begun to read ahead.
type dateKeeper struct {
	*adversary
	sent atomic.Int64
}

func (d *dateKeeper) Submit(reqs []*request.Request) {
	for _, r := range reqs {
		if r.Lease.Held() {
			d.sent.Store(int64(r.Lease.Sent))
			d.stall("a", true)
			time.AfterFunc(3*front.RecheckEvery/2, func() { d.stall("a", false) })
		}
	}
	d.adversary.Submit(reqs)
}

// If its date stood still, one pause would make all of its later writes late.
func TestAStreamThatIsReadAheadGetsNewDates(t *testing.T) {
	t.Parallel()
	r := startDetached(t, withTLS(t))
	backend := &dateKeeper{adversary: r.adversary}
	r.Attach(1, backend)
	c := r.dial()
	c.Conn = tls.Client(c.Conn, &tls.Config{InsecureSkipVerify: true})
	defer c.Close()
	var fourth time.Duration
	for i := range 14 {
		c.send("SET a 1", "SCAN 0")
		if i == 3 {
			fourth = arrival.Now()
		}
		if i >= 2 {
			c.want("OK")
			c.receive()
		}
	}
	if sent := time.Duration(backend.sent.Load()); sent < fourth {
		t.Errorf("the latest write is dated %v, before the fourth batch at %v", sent, fourth)
	}
}
