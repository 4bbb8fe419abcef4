package engine

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestGroupsShareOneQuestionToANode(t *testing.T) {
	l, a, b, c := newLocator(), new(group), new(group), new(group)
	word := location{from: 1, leader: 2, term: 3}
	expect := func(g *group, alive bool, want string) {
		t.Helper()
		got := "waits"
		if answer, answered, send := l.ask(g, alive); send {
			got = "sends"
		} else if answered && answer == word {
			got = "knows"
		}
		if got != want {
			t.Fatalf("it %s; want that it %s", got, want)
		}
	}
	for _, g := range []*group{a, b, c} {
		expect(g, true, "sends")
		expect(g, true, "waits")
		l.answered(g, word, true)
		expect(g, true, "knows")
	}

	expect(a, false, "sends")
	expect(b, false, "waits")
	expect(c, false, "waits")
	l.outdate(c)
	if waited := l.answered(a, word, true); len(waited) != 1 || waited[b] != word {
		t.Fatalf("the reply also answers %v", waited)
	}
	expect(c, true, "sends")

	l.outdateAll()
	l.lost(c)
	expect(c, true, "sends")
	expect(a, true, "sends")
	l.answered(a, word, false)
	expect(a, true, "sends")
}

// A dial that begins while the machine is off is never answered.
func TestAMachineThatReturnsIsSoonFoundWithFewDials(t *testing.T) {
	for _, c := range []struct{ off, trip, within time.Duration }{
		{1501 * time.Millisecond, time.Millisecond, 100 * time.Millisecond},
		{0, time.Second, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			returns := time.Now().Add(c.off)
			var open atomic.Int32
			conn, err := redial(t.Context(), redialInterval, func(ctx context.Context) (net.Conn, error) {
				if open.Add(1) > 6 { // one may be ending at this instant
					t.Error("too many dials are open")
				}
				defer open.Add(-1)
				var answered <-chan time.Time
				if !time.Now().Before(returns) {
					answered = time.After(c.trip)
				}
				select {
				case <-answered:
					return new(net.TCPConn), nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			})
			if conn == nil || time.Since(returns) > c.within {
				t.Errorf("%+v: got %v, %v after it returned", c, err, time.Since(returns))
			}
		})
	}
}
