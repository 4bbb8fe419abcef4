package api

import (
	"context"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
)

func TestAStopAnswersTheRestOfAPipeline(t *testing.T) {
	const writes = 5000
	r := start(t, func(s *Server) { s.Budget.PerConn = 1 << 20 })
	r.stall("a", true)
	c := r.dial()
	c.flood(times(writes, "INCR a")...)
	r.waitFull(1)
	go r.Shutdown(t.Context())
	eventually(t, "the server is stopping", r.Stopping.Load)
	r.stall("a", false)
	answered := 0
	for i := range writes {
		if reply := c.receive(); reply == hungUp {
			t.Fatalf("the connection ended after %d replies of %d, so a library would send all again", i, writes)
		} else if reply != "-"+string(front.ErrStopping) {
			answered++
		}
	}
	c.want(hungUp)
	if executed := r.get(&r.executed); answered != executed || answered == writes {
		t.Errorf("%d answered, %d executed", answered, executed)
	}
}

// Node.js writes before it reads, and drops the unread replies if that fails.
func TestAStopDoesNotResetAClientThatIsBusy(t *testing.T) {
	r := start(t)
	c := r.dial()
	began := time.Now()
	c.send("INCR a")
	r.waitSubmitted(1)
	go r.Shutdown(t.Context())
	time.Sleep(time.Second + 3*linger)
	for range 2 {
		if _, err := c.Write(encode("GET a")); err != nil && time.Since(began) < busyClient {
			t.Fatal(err)
		}
		time.Sleep(front.RecheckEvery)
	}
	c.want("1")
}

func TestAStopWaitsOutAPauseWithinAPipeline(t *testing.T) {
	t.Parallel()
	r := start(t)
	c := r.dial()
	began := time.Now()
	c.send("INCR a")
	r.waitSubmitted(1)
	go r.Shutdown(t.Context())
	eventually(t, "the server is stopping", r.Stopping.Load)
	time.Sleep(2 * time.Second)
	c.flood("INCR a")
	c.want("1")
	if reply := c.receive(); reply != "-"+string(front.ErrStopping) && time.Since(began) < busyClient {
		t.Errorf("the rest of the pipeline got %q", reply)
	}
}

func TestRefusalsDoNotProlongAStop(t *testing.T) {
	t.Parallel()
	r := start(t)
	c := r.dial()
	c.expect("INCR a", "1")
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	go r.Shutdown(ctx)
	eventually(t, "the connection ends", func() bool { return c.do("INCR a") == hungUp })
}
