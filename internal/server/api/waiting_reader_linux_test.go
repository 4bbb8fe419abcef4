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

// letRun waits until this process has run for d, and reports whether it has stalled meanwhile.
// A reader can find no hang-up during a stall, so that counts as a beat at most.
func letRun(d time.Duration) (stalled bool) {
	for last := time.Now(); d > 0; {
		time.Sleep(min(d, lease.Beat/5))
		now := time.Now()
		stalled = stalled || now.Sub(last) > 2*lease.Beat
		d, last = d-min(now.Sub(last), lease.Beat), now
	}
	return stalled
}

// keepsLease has the client do something early in a long wait, and reports whether the write's lease outlasts that wait.
func (w waitingReader) keepsLease(t *testing.T, act func(*client)) (kept, stalled bool) {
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
	stalled = letRun(lease.Bound / 2)
	act(c)
	stalled = letRun(2*lease.Bound) || stalled
	now := arrival.Now()
	return r.waitingLease().Deadline(now, lease.Contact{Confirmed: now, Lapsed: lease.Past}) > now, stalled
}

// wantLeaseKept allows five tries, since a stall of the reader rightly ends a lease. One in which the whole process has stalled does not count.
func (w waitingReader) wantLeaseKept(t *testing.T, act func(*client)) {
	failed := 0
	eventually(t, "a lease is kept", func() bool {
		kept, stalled := w.keepsLease(t, act)
		if !kept && !stalled {
			failed++
		}
		if failed == 5 {
			t.Fatal("the lease of a connected client has ended")
		}
		return kept
	})
}

func TestAReaderThatWaitsStillSeesItsClient(t *testing.T) {
	for _, w := range waitingReaders {
		t.Run(fmt.Sprintf("%+v", w), func(t *testing.T) {
			t.Parallel()
			w.wantLeaseKept(t, func(c *client) { c.send(times(300, "INCR a")...) })
		})
	}
}

// With TLS, the client sends its alert and keeps TCP open.
func TestAReaderThatWaitsSeesItsClientLeave(t *testing.T) {
	for _, w := range waitingReaders {
		t.Run(fmt.Sprintf("%+v", w), func(t *testing.T) {
			t.Parallel()
			if kept, _ := w.keepsLease(t, func(c *client) {
				c.send(times(300, "INCR a")...)
				must(t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
			}); kept {
				t.Error("the lease of a client that has left is still renewed")
			}
		})
	}
}

func TestAWriteWaitsInAQueueThoughItsClientHasFilledTheWindow(t *testing.T) {
	t.Parallel()
	load := times(2000, "SET a "+strings.Repeat("v", 1000))
	waitingReader{next: "SCAN 0"}.wantLeaseKept(t, func(c *client) { c.flood(load...) })
}

// All of the load fits in the client's machine, and the half-close waits there behind it.
func TestAReaderThatWaitsFindsAHangUpBehindAFullWindow(t *testing.T) {
	t.Parallel()
	if kept, _ := (waitingReader{next: "SCAN 0"}).keepsLease(t, func(c *client) {
		c.send(times(2000, "SET a "+strings.Repeat("v", 1000))...)
		must(t, c.Conn.(*net.TCPConn).CloseWrite())
	}); kept {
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
		letRun(2 * lease.Bound)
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

// A slowStarter is a Backend that calls busy with its first batch. With the second, it tells whether the client has been seen since.
type slowStarter struct {
	*adversary
	busy    func()
	seen    chan bool
	batches int
	since   time.Duration
}

func (s *slowStarter) Submit(reqs []*request.Request) {
	s.batches++
	switch s.batches {
	case 1:
		s.busy()
		s.since = arrival.Now()
	case 2:
		l, now := reqs[0].Lease, arrival.Now()
		s.seen <- l.Held() && l.Client.Seen(now, now) >= s.since
	}
	s.adversary.Submit(reqs)
}

// One read brings two batches. During the first, input comes that could be the end of TLS.
func TestABusyReaderLooksForItsClientAfterEachBatch(t *testing.T) {
	t.Parallel()
	var twoBatches []byte
	for key := range 300 {
		twoBatches = fmt.Appendf(twoBatches, "INCR %d\r\n", key)
	}
	eventually(t, "the client is seen between two batches", func() bool { // a stall can use up the time of one look
		r := startDetached(t, withTLS(t), func(s *Server) { s.cfg.Proxy = true })
		c := r.dial()
		c.Conn = tls.Client(c.Conn, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
		defer c.Close()
		backend := &slowStarter{adversary: r.adversary, seen: make(chan bool, 1), busy: func() {
			c.Write(encode("PING"))
			time.Sleep(2 * lease.Beat)
		}}
		r.Attach(1, backend)
		_, err := c.Write(twoBatches)
		must(t, err)
		select {
		case seen := <-backend.seen:
			return seen
		case <-time.After(testTimeout / 10):
			return false
		}
	})
}
