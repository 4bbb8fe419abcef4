package api

import (
	"runtime"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// The adversary keeps no feed. So here a command that waits notices no change, as at a node that is cut off.

// awaitParked waits until the feed is asked for, which it is once a command has found nothing.
func (r *rig) awaitParked() {
	r.t.Helper()
	before := r.get(&r.requests)
	eventually(r.t, "the command waits", func() bool { return r.get(&r.requests) > before+3 })
}

func startBlocking(t *testing.T, command string) (r *rig, waiter, other *client) {
	r = start(t)
	r.finalize()
	waiter, other = r.dial(), r.dial()
	other.expect("XGROUP CREATE s g $ MKSTREAM", "OK")
	waiter.send(command)
	r.awaitParked()
	return r, waiter, other
}

// endWaits is as if their time were up.
func (r *rig) endWaits() {
	r.eachConn(func(c *conn) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.InterruptWaiters()
	})
}

func TestAWaitSaysThatNothingCameOnlyAfterALastLook(t *testing.T) {
	for _, c := range []struct{ wait, change, want string }{
		{"XREAD BLOCK 0 STREAMS s $", "XADD s 1 f v", "[[s [[1-0 [f v]]]]]"},
		{"XREADGROUP GROUP g ann BLOCK 0 STREAMS s >", "XADD s 1 f v", "[[s [[1-0 [f v]]]]]"},
		{"BLPOP l 0", "RPUSH l job", "[l job]"},
		{"BZPOPMIN z 0", "ZADD z 1 job", "[z job 1]"},
	} {
		for _, then := range []string{"nothing", "a change", "a cut"} {
			t.Run(c.wait+"/"+then, func(t *testing.T) {
				r, waiter, other := startBlocking(t, c.wait)
				want := "nil"
				if then != "nothing" {
					other.do(c.change)
					want = c.want
				}
				if then == "a cut" {
					r.with(func() { r.override = func(req *request.Request) { req.Refused = true } })
					want = "-REFUSED …"
				}
				r.endWaits()
				waiter.want(want)
			})
		}
	}
}

func TestAWaitOutlastsAKeyOfAnotherType(t *testing.T) {
	r, waiter, other := startBlocking(t, "XREAD BLOCK 0 STREAMS s $")
	other.expect("SET s text", "OK")
	r.endWaits()
	waiter.want("nil")
}

func TestAPopOutlastsAKeyOfAnotherType(t *testing.T) {
	open := mark.OpenBug(t, "field-6", "WRONGTYPE")
	r, waiter, other := startBlocking(t, "BLPOP l 0")
	other.expect("SET l text", "OK")
	r.endWaits()
	if got := waiter.receive(); got != "nil" {
		open.Errorf("got %s", got)
	}
}

func TestAWaitWithoutAnEndIsRefusedInACut(t *testing.T) {
	open := mark.OpenBug(t, "ledger8-4", "it still waits")
	r, _, _ := startBlocking(t, "XREAD BLOCK 0 STREAMS s $")
	refused := 0
	r.with(func() { r.override = func(req *request.Request) { req.Refused, refused = true, refused+1 } })
	eventually(t, "many reads are refused, or the wait ends", func() bool { return r.get(&refused) > 20 || r.Blocked.Load() == 0 })
	if r.Blocked.Load() > 0 {
		open.Errorf("it still waits")
	}
}

func TestInputBehindAWaitDoesNotEndItWithNothing(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows unread input")
	}
	echo := "ECHO " + strings.Repeat("x", command.MaxKey)
	r, waiter, other := startBlocking(t, "XREAD BLOCK 0 STREAMS s $")
	waiter.flood(times(1000, echo)...)
	eventually(t, "the input is read ahead, or the wait ends", func() (done bool) {
		r.eachConn(func(c *conn) { done = done || c.traffic.Load() > 500_000 })
		return done || r.Blocked.Load() == 0
	})
	other.do("XADD s 1 f v")
	r.endWaits()
	waiter.want("[[s [[1-0 [f v]]]]]")

	heavy(t)
	_, waiter, _ = startBlocking(t, "BLPOP l 0")
	waiter.flood(times(40_000, echo)...)
	waiter.want("-NOTREADY too much input…")
}

func TestInfoSaysWhoIsBlockedAndWhetherItLoads(t *testing.T) {
	r, waiter, other := startBlocking(t, "BLPOP l 0")
	other.expect("INFO clients persistence", "…blocked_clients:1\r…loading:0\r\n")
	r.endWaits()
	waiter.want("nil")
	other.expect("INFO clients", "…blocked_clients:0\r…")
	startDetached(t).dial().expect("INFO persistence", "…loading:1\r\n")
}
