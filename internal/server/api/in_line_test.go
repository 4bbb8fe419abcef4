package api

import (
	"errors"
	"os"
	"testing"
	"time"
)

// The second write has committed in a healthy group. The first waits for a group that has no leader.
func TestAVerdictWaitsOnlyForTheRepliesBeforeIt(t *testing.T) {
	r := start(t)
	c := r.dial()
	r.stall("b", true)
	defer r.stall("b", false)
	c.send("SET b 1", "INCR a")
	eventually(t, "the second write commits", func() bool { return r.get(&r.executed) > 0 })
	r.dial().expect("INCR a", "2")

	must(t, c.SetReadDeadline(time.Now().Add(400*time.Millisecond)))
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the first write has no true answer yet, but a read of the connection gave %v", err)
	}
	must(t, c.SetReadDeadline(time.Now().Add(time.Minute)))
	r.stall("b", false)
	c.want("OK", "1")
}
