package health

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestAnAnswerToAnEarlierProcessIsNoReadingOfAClock(t *testing.T) {
	const ms = time.Millisecond
	m := New(1)
	m.SetEpoch(time.Hour)
	m.peers = []*peer{{id: 2}}
	exchange := func(at time.Duration) (stamp time.Duration) {
		m.now, m.elapsed, m.peers[0].pingNow = at, at, true
		m.Flush(func(_ cluster.NodeID, b message.Body) { stamp = b.(*message.Ping).Stamp })
		return stamp
	}
	answer := func(echo, clock time.Duration) {
		m.Receive(&message.Message{From: 2, Body: &message.Pong{Lane: message.Control, Echo: echo, Elapsed: clock}}, 0)
	}
	stamp := exchange(100 * ms)
	answer(100*ms, time.Second) // it has been on its way for long, and happens to fit
	answer(stamp, time.Minute)
	answer(exchange(300*ms), time.Minute+200*ms)
	if m.Missed() != 0 || !m.Witness(2).Recent(m.elapsed) {
		t.Errorf("missed %v, with the witness %+v", m.Missed(), m.Witness(2))
	}
}
