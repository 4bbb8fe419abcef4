package api

import (
	"crypto/tls"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/arrival"
)

// waitingLease returns that of a write which the backend holds.
func (r *rig) waitingLease() (l lease.Lease) {
	r.with(func() {
		for _, lane := range r.lanes {
			for _, w := range lane {
				l = w.Lease
			}
		}
	})
	return l
}

// leaseEnd returns l's deadline, if nothing but its client can end it.
func leaseEnd(l lease.Lease) time.Duration {
	now := arrival.Now()
	return l.Deadline(now, lease.Contact{Confirmed: now})
}

func lasts(l lease.Lease) bool { return leaseEnd(l) > arrival.Now() }

// renewFor asks about l at each beat, as an origin does, and returns its latest deadline.
func renewFor(l lease.Lease, d time.Duration) (end time.Duration) {
	for range d / lease.Beat {
		time.Sleep(lease.Beat)
		end = max(end, leaseEnd(l))
	}
	return end
}

func halfClose(c *client) { must(c.t, c.Conn.(interface{ CloseWrite() error }).CloseWrite()) }

func secure(c *client) {
	c.Conn = tls.Client(c.Conn, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
}

// The client has closed behind twice as much input as a reader takes ahead, so the close never arrives.
// Wherever the reader stalls on its way, the lease ends within its bound of the last input that flowed.
func TestAHiddenHangUpEndsALeaseWithinItsBound(t *testing.T) {
	t.Parallel()
	load := encode(times(2*mostAhead/1000, "SET a "+strings.Repeat("v", 1000))...)
	try := func(step int64, stall time.Duration) (steps int64) {
		withScriptedSocket(t, func(s *Server) { s.Budget.PerConn = 64 << 10 }, func(r scriptedRig) {
			var reads atomic.Int64
			r.sock.beforeRead = func() {
				if reads.Add(1) == step {
					time.Sleep(stall)
				}
			}
			r.stall("a", true)
			c := r.connect()
			scriptedClient{r.sock}.give(load)
			c.Close()
			r.waitSubmitted(1)
			end := renewFor(r.waitingLease(), stall+3*lease.Bound)
			var flowed time.Duration
			r.sock.change(func() {
				flowed = arrival.Now() - time.Since(r.sock.lastRead)
				if taken := len(load) - r.sock.queued; taken < mostAhead-4*stepAhead || taken > mostAhead+stepAhead {
					r.t.Errorf("with a stall of %v at read %d, the reader has taken %d bytes", stall, step, taken)
				}
			})
			if end > flowed+lease.Bound || lasts(r.waitingLease()) {
				r.t.Errorf("with a stall of %v at read %d, the lease lasts until %v after the last input", stall, step, end-flowed)
			}
			steps = reads.Load()
			r.sock.Close()
		})
		return steps
	}
	stalls := []time.Duration{150 * time.Millisecond, lease.Bound - 20*time.Millisecond}
	for step := range try(0, 0) {
		if testing.Short() {
			try(step+1, stalls[step%2])
			continue
		}
		for _, stall := range stalls {
			try(step+1, stall)
		}
	}
}

// The pause is too short to end a lease by itself.
func TestAWriteIsLateIfItsClientClosedDuringAPause(t *testing.T) {
	t.Parallel()
	const pause = 200 * time.Millisecond
	for _, w := range []waitingReader{{}, {tls: true}} {
		for _, closesAfter := range []time.Duration{0, pause / 2, pause - time.Millisecond, -1} {
			withScriptedSocket(t, w.adjust(t), func(r scriptedRig) {
				var pauses atomic.Bool
				r.sock.beforeRead = func() {
					if pauses.Swap(false) {
						time.Sleep(pause)
					}
				}
				c := r.connect()
				if w.tls {
					secure(c)
				}
				c.expect("SET a ann", "OK")
				r.stall("a", true)
				synctest.Wait()
				pauses.Store(true)
				c.send("DEL a")
				if closesAfter >= 0 {
					time.Sleep(closesAfter)
					c.Close()
				}
				r.waitSubmitted(2)
				if kept := lasts(r.waitingLease()); kept != (closesAfter < 0) {
					r.t.Errorf("%+v, with a close after %v: the lease is kept: %v", w, closesAfter, kept)
				}
			})
		}
	}
}

// This is nc -N, with the usual lease. No reply comes for almost as long.
func TestWritesBeforeAHalfCloseKeepTheirWholeLease(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 1000} {
		withScriptedSocket(t, func(*Server) {}, func(r scriptedRig) {
			r.stall("a", true)
			c := r.connect()
			c.send(times(count, "INCR a")...)
			halfClose(c)
			r.waitSubmitted(1)
			renewFor(r.waitingLease(), lease.Bound-lease.Beat)
			if !lasts(r.waitingLease()) {
				r.t.Errorf("the lease of %d writes has ended early", count)
			}
			r.stall("a", false)
			for i := range count {
				c.want(fmt.Sprint(i + 1))
			}
		})
	}
}

func TestAnIdleClientWithTLSMayEndItsInputRightBehindAWrite(t *testing.T) {
	t.Parallel()
	if !leaseOutlastsEndOfTLS(t, 0) {
		t.Error("the write is late")
	}
}

func TestATickBeforeTheReadDoesNotMakeAnIdleClientsWriteLate(t *testing.T) {
	open := mark.OpenBug(t, "door11-4", "the write is late")
	t.Parallel()
	if !leaseOutlastsEndOfTLS(t, time.Millisecond) {
		open.Error("the write is late")
	}
}

// leaseOutlastsEndOfTLS has an idle client send a write and end its input. Both then wait so long to be read.
func leaseOutlastsEndOfTLS(t *testing.T, unread time.Duration) (kept bool) {
	withScriptedSocket(t, waitingReader{tls: true}.adjust(t), func(r scriptedRig) {
		var together atomic.Bool
		sent := make(chan struct{})
		r.sock.beforeRead = func() {
			if together.Swap(false) {
				<-sent
			}
		}
		c := r.connect()
		secure(c)
		c.expect("PING", "PONG")
		r.stall("a", true)
		time.Sleep(2 * lease.Beat)
		together.Store(true)
		c.send("DEL a")
		halfClose(c)
		scriptedClient{r.sock}.CloseWrite()
		time.Sleep(unread)
		close(sent)
		r.waitSubmitted(1)
		kept = lasts(r.waitingLease())
	})
	return kept
}

func TestAClientThatGivesUpEndsItsLeasesAtOnceButAHalfCloseBehindItsCommandsDoesNot(t *testing.T) {
	t.Parallel()
	for _, w := range []waitingReader{{}, {tls: true}} {
		for _, waits := range []time.Duration{0, 2 * lease.Beat} {
			withScriptedSocket(t, w.adjust(t), func(r scriptedRig) {
				c := r.connect()
				if w.tls {
					secure(c)
				}
				c.expect("PING", "PONG")
				r.stall("a", true)
				c.send("DEL a")
				time.Sleep(waits)
				c.Close()
				time.Sleep(3*lease.Beat - waits)
				if kept := lasts(r.waitingLease()); kept != (waits == 0) {
					r.t.Errorf("%+v, with a close after %v: the lease is kept: %v", w, waits, kept)
				}
			})
		}
	}
}

// trickleInput sends input as a narrow link does, in two seconds, except for its last piece.
func trickleInput(c *client, input []byte, each func()) (last []byte) {
	const pieces = 200
	size := len(input) / pieces
	for range pieces - 1 {
		c.Write(input[:size])
		input = input[size:]
		time.Sleep(2 * time.Second / pieces)
		each()
	}
	return input
}

var largeSet = "SET {a}basket " + strings.Repeat("v", 100_000)

// The client's machine has sent all this after its close.
func TestAWriteIsLateIfItComesWithACloseBehindInputThatTookLong(t *testing.T) {
	t.Parallel()
	for _, closes := range []bool{true, false} {
		withScriptedSocket(t, func(*Server) {}, func(r scriptedRig) {
			r.stall("a", true)
			c := r.connect()
			last := trickleInput(c, encode(largeSet, "DEL a"), func() {})
			r.sock.change(func() {
				r.sock.input, r.sock.queued, r.sock.inputEnds = append(r.sock.input, last), r.sock.queued+len(last), closes
			})
			r.waitSubmitted(2)
			if l := r.waitingLease(); lasts(l) == closes || !closes && renewFor(l, 2*lease.Bound) < arrival.Now() {
				r.t.Errorf("with a close: %v, the lease is kept: %v", closes, lasts(l))
			}
		})
	}
}

func TestACommandThatIsStillArrivingRenewsNoEarlierLease(t *testing.T) {
	t.Parallel()
	withScriptedSocket(t, func(*Server) {}, func(r scriptedRig) {
		r.stall("a", true)
		c, began, end := r.connect(), arrival.Now(), time.Duration(0)
		trickleInput(c, encode("DEL a", largeSet), func() { end = max(end, leaseEnd(r.waitingLease())) })
		if end > began+lease.Beat+lease.Bound {
			r.t.Errorf("the lease has lasted for %v", end-began)
		}
	})
}

// The client has closed, and its machine still sends what it had written before.
func TestSmallCommandsThatAreStillArrivingRenewNoEarlierLease(t *testing.T) {
	open := mark.OpenBug(t, "late10-6", "the lease has lasted")
	t.Parallel()
	var lasted time.Duration
	withScriptedSocket(t, func(*Server) {}, func(r scriptedRig) {
		r.stall("a", true)
		c, began := r.connect(), arrival.Now()
		c.send("DEL a")
		r.waitSubmitted(1)
		l := r.waitingLease()
		trickleInput(c, encode(times(200, "SET a v")...), func() { lasted = max(lasted, leaseEnd(l)-began) })
	})
	if lasted > lease.Beat+lease.Bound {
		open.Errorf("the lease has lasted for %v", lasted)
	}
}

func TestACommandThatItsClientOrItsReaderHoldsUpEndsNoEarlierLease(t *testing.T) {
	t.Parallel()
	for _, readerWaits := range []bool{false, true} {
		withScriptedSocket(t, func(s *Server) { s.Budget.PerConn = 64 << 10 }, func(r scriptedRig) {
			r.stall("a", true)
			c := r.connect()
			c.Write(encode("DEL a", largeSet)[:1000])
			r.waitSubmitted(1)
			l := r.waitingLease()
			if readerWaits {
				trickleInput(c, encode(append([]string{"DEL a"}, times(40, largeSet)...)...)[1000:], func() { lasts(l) })
			}
			renewFor(l, 2*lease.Bound)
			if !lasts(l) {
				r.t.Errorf("the reader waits: %v, and the lease has ended", readerWaits)
			}
		})
	}
}

// The block ends by its own time, before the reader next looks for a hang-up. The client still takes replies, as ioredis does after disconnect.
func TestAWriteBehindABlockIsLateIfItsClientHasJustLeft(t *testing.T) {
	t.Parallel()
	for _, leaves := range []bool{true, false} {
		withScriptedSocket(t, func(*Server) {}, func(r scriptedRig) {
			r.stall("a", true)
			r.editMap(func(m *cluster.Map) { m.Level = cluster.NewestLevel })
			c := r.connect()
			c.send("XREAD BLOCK 250 STREAMS b 0", "DEL a")
			time.Sleep(240 * time.Millisecond)
			if leaves {
				c.send("PING")
				halfClose(c)
			}
			eventually(r.t, "the write is begun", func() bool { return r.waitingLease().Held() })
			if kept := lasts(r.waitingLease()); kept == leaves {
				r.t.Errorf("the client has left: %v, and the lease is kept: %v", leaves, kept)
			}
		})
	}
}

// A waitingReader is a connection whose reader has stopped at the command next, behind a plain write.
type waitingReader struct {
	next       string
	tls, proxy bool
}

var waitingReaders = []waitingReader{
	{next: "QUIT"}, {next: "QUIT", tls: true}, {next: "QUIT", tls: true, proxy: true}, {next: "SCAN 0", tls: true},
	{next: "SCAN 0", tls: true, proxy: true},
}

func (w waitingReader) adjust(t *testing.T) func(*Server) {
	return func(s *Server) {
		s.cfg.Proxy = w.proxy
		if w.tls {
			withTLS(t)(s)
		}
	}
}

// keepsLease has the client do something early in a long wait, and reports whether the write's lease outlasts that wait.
func (w waitingReader) keepsLease(r *rig, c *client, wait func(time.Duration), act func(*client)) bool {
	r.stall("a", true)
	defer r.stall("a", false)
	if w.tls {
		secure(c)
	}
	defer c.Close()
	c.send("INCR a", w.next)
	r.waitSubmitted(1)
	wait(lease.Bound / 2)
	act(c)
	wait(2 * lease.Bound)
	return lasts(r.waitingLease())
}

func (w waitingReader) wantLeaseKept(t *testing.T, act func(*client)) {
	withScriptedSocket(t, w.adjust(t), func(r scriptedRig) {
		if !w.keepsLease(r.rig, r.connect(), time.Sleep, act) {
			r.t.Errorf("%+v: the lease of a connected client has ended", w)
		}
	})
}

func TestAReaderThatWaitsStillSeesItsClient(t *testing.T) {
	t.Parallel()
	for _, w := range waitingReaders {
		w.wantLeaseKept(t, func(c *client) { c.send(times(300, "INCR a")...) })
	}
}

func TestAWriteWaitsInAQueueThoughItsClientHasFilledTheWindow(t *testing.T) {
	t.Parallel()
	waitingReader{next: "SCAN 0"}.wantLeaseKept(t, func(c *client) { c.send(times(2000, "SET a "+strings.Repeat("v", 1000))...) })
}

// The replies to the client's reads fill its machine, so a close would be a reset. But a half-close is none.
func keepsLeaseBehindReplies(r *rig, c *client, wait func(time.Duration), halfCloses bool) bool {
	defer c.Close()
	c.expect("SET b "+strings.Repeat("v", 1<<20), "OK")
	r.stall("a", true)
	defer r.stall("a", false)
	c.send(append(times(10, "GET b"), "INCR a", "SCAN 0")...)
	eventually(r.t, "the write is begun", func() bool { return r.waitingLease().Held() })
	l := r.waitingLease()
	c.send(times(2000, "SET a "+strings.Repeat("v", 1000))...)
	if halfCloses {
		halfClose(c)
	}
	wait(2 * lease.Bound)
	return lasts(l)
}

func TestUnreadRepliesEndTheLeaseOnlyOfAClientThatHalfCloses(t *testing.T) {
	t.Parallel()
	for _, halfCloses := range []bool{true, false} {
		withScriptedSocket(t, func(*Server) {}, func(r scriptedRig) {
			if kept := keepsLeaseBehindReplies(r.rig, r.connect(), time.Sleep, halfCloses); kept == halfCloses {
				r.t.Errorf("with a half-close: %v, the lease is kept: %v", halfCloses, kept)
			}
		})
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
	withScriptedSocket(t, waitingReader{tls: true, proxy: true}.adjust(t), func(r scriptedRig) {
		var c *client
		backend := &slowStarter{adversary: r.adversary, seen: make(chan bool, 1), busy: func() {
			c.Write(encode("PING"))
			time.Sleep(2 * lease.Beat)
		}}
		r.with(func() { r.stalled = [testGroups]bool{true, true, true, true} }) // so that no reply shows the client
		r.Attach(1, backend)
		c = r.connect()
		secure(c)
		_, err := c.Write(twoBatches)
		must(r.t, err)
		if !<-backend.seen {
			r.t.Error("the client is not seen between two batches")
		}
	})
}
