package fate

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
)

func TestNoRenewalRevivesAWriteThatCameLate(t *testing.T) {
	s := &stream{renewed: []message.Span{{First: 1, Last: 1, Deadline: time.Hour}}}
	for deadline, want := range map[time.Duration]bool{message.Passed: true, time.Second: false} {
		c := claim{stream: s, Subject: message.Subject{Serial: 1}, deadline: deadline}
		if c.late(time.Minute) != want {
			t.Errorf("a write that came with the deadline %v is late: %v", deadline, !want)
		}
	}
}
