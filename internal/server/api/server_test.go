package api

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
)

// The client goes on sending, so the socket has unread input when it is closed.
func TestShutdownAnswersAllThatWasExecuted(t *testing.T) {
	r := start(t, func(s *Server) { s.Budget.PerConn = 1 << 20 })
	r.stall("a", true)
	idle, busy := r.dial(), r.dial()
	idle.expect("PING", "PONG")
	busy.flood(times(100_000, "INCR a")...)
	r.waitFull(1)

	stopped := make(chan error)
	go func() { stopped <- r.Shutdown(t.Context()) }()
	idle.want(hungUp)
	idle.Close()
	if _, err := net.Dial("tcp", r.addr); err == nil {
		t.Error("still accepting")
	}

	r.stall("a", false)
	answered, refused := 0, false
	for reply := busy.receive(); reply != hungUp; reply = busy.receive() {
		if reply == "-"+string(front.ErrStopping) {
			refused = true
		} else if answered++; refused || reply != fmt.Sprint(answered) {
			t.Fatalf("reply %d is %s", answered, reply)
		}
	}
	busy.Close()
	must(t, <-stopped)
	if executed := r.get(&r.executed); answered != executed || answered == 100_000 {
		t.Errorf("%d answered, %d executed", answered, executed)
	}
}

// A deadline that passes halfway at once, and never ends.
type halfGone struct{ context.Context }

func (halfGone) Deadline() (time.Time, bool) { return time.Now(), true }

func TestASlowShutdownBeginsNothingMore(t *testing.T) {
	r := start(t)
	r.stall("a", true)
	c := r.dial()
	c.send("INCR a", "GET a", "INCR a", "GET a", "INCR a", "INCR b")
	eventually(t, "the last is executed", func() bool { return r.get(&r.executed) == 1 })
	stopped := make(chan error)
	go func() { stopped <- r.Shutdown(halfGone{t.Context()}) }()
	eventually(t, "the server is in a hurry", r.Dismissing.Load)

	r.stall("a", false)
	c.want(slices.Concat([]string{"1"}, times(4, "-NOTREADY …"), []string{"1", hungUp})...)
	if err := <-stopped; err != nil || r.get(&r.executed) != 2 {
		t.Errorf("%d commands ran; Shutdown said %v", r.get(&r.executed), err)
	}
}

func TestShutdownGivesUpWithItsContext(t *testing.T) {
	r := start(t)
	r.stall("a", true)
	c := r.dial()
	c.send("SET a 1")
	r.waitSubmitted(1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := r.Shutdown(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	c.want(hungUp)
}

func TestAClientThatVanishesLeavesNothingBehind(t *testing.T) {
	r := start(t)
	r.stall("a", true)
	c := r.dial()
	c.send("SET a 1", "GET a", "SET a 2")
	r.waitSubmitted(1)
	c.Conn.(*net.TCPConn).SetLinger(0)
	c.Close()
	r.stall("a", false)
	eventually(t, "the connection is forgotten", func() bool { return r.Budget.Conns.Load() == 0 })
	if held := r.Budget.Held.Load(); held != 0 {
		t.Errorf("%d bytes are still charged", held)
	}
}

func TestASlowVerbDelaysNothingElseOnATaggedConnection(t *testing.T) {
	release := make(chan struct{})
	c := start(t, func(s *Server) {
		s.cfg.Admin = func(context.Context, string, []byte) ([]byte, error) {
			<-release
			return []byte("{}"), nil
		}
	}).dialTagged()
	c.send("VERDICT drain")
	c.expect("GET a", "[2 nil]")
	close(release)
	c.want("[1 {}]")
}
