package api

import (
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/arrival"
)

// A waitingReader is a connection whose reader has stopped at the command next, behind a plain write.
type waitingReader struct {
	next       string
	tls, proxy bool
}

var waitingReaders = []waitingReader{
	{next: "QUIT"}, {next: "QUIT", tls: true}, {next: "QUIT", tls: true, proxy: true}, {next: "SCAN 0", tls: true},
	{next: "SCAN 0", tls: true, proxy: true},
}

// keepsLease has the client do something early in a long wait, and reports whether the write's lease outlasts that wait.
func (w waitingReader) keepsLease(t *testing.T, act func(*client)) bool {
	r := start(t, func(s *Server) {
		if s.cfg.Proxy = w.proxy; w.tls {
			withTLS(t)(s)
		}
	})
	r.stall("a", true)
	defer r.stall("a", false)
	c := r.dial()
	if w.tls {
		c.Conn = tls.Client(c.Conn, &tls.Config{InsecureSkipVerify: true})
	}
	defer c.Close()
	c.send("INCR a", w.next)
	r.waitSubmitted(1)
	time.Sleep(lease.Bound / 2)
	act(c)
	time.Sleep(2 * lease.Bound)
	now := arrival.Now()
	return r.waitingLease().Deadline(now, lease.Contact{Confirmed: now, Lapsed: lease.Past}) > now
}

func TestAReaderThatWaitsStillSeesItsClient(t *testing.T) {
	for _, w := range waitingReaders {
		t.Run(fmt.Sprintf("%+v", w), func(t *testing.T) {
			t.Parallel()
			for range 5 { // a stall of this process rightly ends a lease
				if w.keepsLease(t, func(c *client) { c.send(times(300, "INCR a")...) }) {
					return
				}
			}
			t.Error("the lease of a connected client has ended")
		})
	}
}

// With TLS, the client sends its alert and keeps TCP open.
func TestAReaderThatWaitsSeesItsClientLeave(t *testing.T) {
	for _, w := range waitingReaders {
		t.Run(fmt.Sprintf("%+v", w), func(t *testing.T) {
			t.Parallel()
			if w.keepsLease(t, func(c *client) {
				c.send(times(300, "INCR a")...)
				must(t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
			}) {
				t.Error("the lease of a client that has left is still renewed")
			}
		})
	}
}

func TestAWriteWaitsInAQueueThoughItsClientHasFilledTheWindow(t *testing.T) {
	t.Parallel()
	load := times(2000, "SET a "+strings.Repeat("v", 1000))
	for range 5 { // a stall of this process rightly ends a lease
		if (waitingReader{next: "SCAN 0"}).keepsLease(t, func(c *client) { c.flood(load...) }) {
			return
		}
	}
	t.Error("the lease of a connected client has ended")
}

// All of the load fits in the client's machine, and the half-close waits there behind it.
func TestAReaderThatWaitsFindsAHangUpBehindAFullWindow(t *testing.T) {
	t.Parallel()
	if (waitingReader{next: "SCAN 0"}).keepsLease(t, func(c *client) {
		c.send(times(2000, "SET a "+strings.Repeat("v", 1000))...)
		must(t, c.Conn.(*net.TCPConn).CloseWrite())
	}) {
		t.Error("the lease of a client that has left is still renewed")
	}
}

// The replies to its reads fill the client's machine, so a close would be a reset. But a half-close is none.
func TestUnreadRepliesHideNoHalfCloseFromAReaderThatLooksAhead(t *testing.T) {
	t.Parallel()
	keepsLease := func(halfCloses bool) bool {
		r := start(t)
		c := r.dial()
		defer c.Close()
		c.expect("SET b "+strings.Repeat("v", 1<<20), "OK")
		r.stall("a", true)
		defer r.stall("a", false)
		c.send(append(times(10, "GET b"), "INCR a", "SCAN 0")...)
		eventually(t, "the write is begun", func() bool { return r.waitingLease().Held() })
		l := r.waitingLease()
		c.send(times(2000, "SET a "+strings.Repeat("v", 1000))...)
		if halfCloses {
			must(t, c.Conn.(*net.TCPConn).CloseWrite())
		}
		time.Sleep(2 * lease.Bound)
		now := arrival.Now()
		return l.Deadline(now, lease.Contact{Confirmed: now, Lapsed: lease.Past}) > now
	}
	if keepsLease(true) {
		t.Error("the lease of a client that has left is still renewed")
	}
	eventually(t, "a client that stays keeps its lease", func() bool { return keepsLease(false) }) // a stall of this process rightly ends one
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
