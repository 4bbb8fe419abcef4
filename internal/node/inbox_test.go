package node

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
)

func TestManySmallForwardsFillALane(t *testing.T) {
	const writes = 50_000
	in := newInbox(1, func(int) {})
	forward := message.Message{Body: &message.Forward{Proposals: make([]message.Proposal, writes)}}
	if in.deliver(2, message.Data, []message.Message{forward}, 40*writes); in.bytes[message.Data] <= maxInboxBytes {
		t.Errorf("a turn that has %d forwarded writes may take more", writes)
	}
}
