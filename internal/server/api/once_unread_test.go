package api

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// EXECABORT would say that no copy has run, and the ID cannot be cancelled without a key.
func TestATransactionWhoseKeyWasNeverReadSpeaksOfOneCopy(t *testing.T) {
	t.Parallel()
	exec := "ONCE " + testID(1) + " EXEC"
	t.Run("at a node that is starting", func(t *testing.T) {
		c := startDetached(t).dial()
		c.send("MULTI", "HINCRBY h n 1", exec)
		c.want("OK", "-NOTREADY …", "-COPYREFUSED …")
	})
	t.Run("without room", func(t *testing.T) {
		c := start(t, func(s *Server) { s.Budget.Total, s.Budget.MaxWait = 512<<10, 100*time.Millisecond }).dial()
		c.flood("MULTI", "APPEND k "+millionBytes, exec)
		c.want("OK", "-NOTREADY …", "-COPYREFUSED …")
	})
}

// go-redis returns a connection to its pool after a failed WATCH, and may resend another caller's transaction on it.
func TestAFailedWatchOfAnotherSlotHidesNoEarlierCopy(t *testing.T) {
	t.Parallel()
	r := start(t)
	first, pooled := r.dial(), r.dial()
	r.with(func() { r.override = func(w *request.Request) { w.Outcome = outcome.Refusal(outcome.Overloaded) } })
	pooled.expect("WATCH other", "-REFUSED …")
	r.with(func() { r.override = nil })
	for _, c := range []*client{first, pooled} {
		c.send("MULTI", "INCR n", "ONCE "+testID(1)+" EXEC")
		c.want("OK", "QUEUED", "[1]")
	}
}
