package arrival

import (
	"io"
	"testing"
	"time"

	testmark "github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/lease"
)

// The bug does not show if this test stands still for a lease's length.
func TestOnlyThePipelinesFirstWritesAreLateAfterASilenceOfAllPeers(t *testing.T) {
	marked := testmark.OpenBugAtTimes(t, "rounds-3", "is late")
	client, accept := connect(t, "tcp")
	c := accept()
	idle(c)
	c.watch.SetSilence(time.Second)
	c.watch.beat()
	client.Write(make([]byte, segmentFull))
	next(t, c, 2*segmentFull)

	c.Replying()
	io.WriteString(c, "-")
	_, err := client.Read(make([]byte, 1))
	must(t, err)
	io.WriteString(client, "a")
	if next(t, c, 10).Sent == lease.Past {
		marked.Error("a write that was sent after the first ones' reply is late")
	}
}
