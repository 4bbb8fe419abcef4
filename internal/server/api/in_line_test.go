package api

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// The second write has committed in a healthy group. The first waits for a group that has no leader.
func TestAVerdictDoesNotWaitForAnEarlierCommandOfAnotherGroup(t *testing.T) {
	marked := mark.OpenBug(t, "P6", "the committed write has no answer")
	r := start(marked)
	c := r.dial()
	r.stall("b", true)
	defer r.stall("b", false)
	c.send("SET b 1", "SET a 1")
	eventually(t, "the second write commits", func() bool { return r.get(&r.executed) > 0 })

	must(t, c.SetReadDeadline(time.Now().Add(400*time.Millisecond)))
	if _, err := c.Read(make([]byte, 1)); err != nil {
		marked.Errorf("the committed write has no answer after two election timeouts: %v", err)
	}
}
