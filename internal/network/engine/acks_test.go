package engine

import (
	"testing"
	"time"

	rawsocket "github.com/tallyhoe/verdict/internal/network/socket"
)

func TestAnAcknowledgementIsOverdueOnlyIfNoneComesBetweenTwoLooks(t *testing.T) {
	idle, sent := rawsocket.Input{SinceAck: time.Minute}, rawsocket.Input{SinceAck: time.Minute, Unanswered: 1}
	for name, c := range map[string]struct {
		first, second rawsocket.Input
		overdue       bool
	}{
		"a cut":                     {sent, sent, true},
		"a busy node":               {sent, idle, false},
		"a command has just left":   {idle, sent, false},
		"another follows the first": {sent, rawsocket.Input{SinceAck: time.Millisecond, Unanswered: 1}, false},
	} {
		var w ackWatch
		w.look(time.Hour, c.first)
		if w.look(w.next, c.second); w.overdue != c.overdue {
			t.Errorf("%s: overdue is %v", name, w.overdue)
		}
	}
}
