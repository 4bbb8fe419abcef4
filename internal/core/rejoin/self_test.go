package rejoin

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
)

// A recount sends a voter's doubt back to it, and only a blank one carries OldCopy on the wire.
func TestAnOldCopyThatHasCaughtUpHasAPlainDoubt(t *testing.T) {
	plain := message.Doubt{Nonce: 7}
	s := Self{nonce: plain.Nonce, doubt: plain}
	s.MarkOldCopy()
	s.Filled()
	if got := s.Doubt(); got != plain {
		t.Fatalf("its doubt is %+v, but a recount would name %+v", got, plain)
	}
}
