package node

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestRoutineMessagesShareOnlyADataLaneThatFlows(t *testing.T) {
	const peer, other = 2, 3
	routine, probe := &message.Message{Body: new(message.IndexRequest)}, &message.Message{Body: new(message.Probe)}
	var s sharedLanes
	for _, step := range []struct {
		what           string
		at             time.Duration // milliseconds
		busy           bool
		taken, waiting int
		want           message.Lane
	}{
		{"a light load", 1, false, 100, 0, message.Control},
		{"a heavy one", 2, true, 200, 0, message.Data},
		{"bytes are on their way", 5, true, 300, 100, message.Data},
		{"none has arrived for long", 12, true, 400, 200, message.Control},
		{"the link has given them up", 13, true, 0, 0, message.Control},
		{"a new connection works", 14, true, 100, 0, message.Data},
		{"it has a queue", 15, true, 200 + worthSending, worthSending, message.Control},
		{"that has gone", 16, true, 200 + worthSending, 0, message.Data},
		{"the load has fallen", 17, false, 300 + worthSending, 0, message.Control},
	} {
		s.undelivered = func(cluster.NodeID) (uint64, int) { return uint64(step.taken), step.waiting }
		s.review(step.at*time.Millisecond, step.busy, []destination{{peer, message.Data}, {other, message.Control}})
		if got := s.lane(peer, routine); got != step.want {
			t.Errorf("%s: a routine message takes lane %d, want %d", step.what, got, step.want)
		}
		if s.lane(peer, probe) != message.Control || s.lane(other, routine) != message.Control {
			t.Errorf("%s: another message has left the control lane", step.what)
		}
	}
}
