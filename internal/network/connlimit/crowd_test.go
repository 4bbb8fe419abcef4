package connlimit

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Twice as many arrive during a login as there are seats. Idlers had all the seats first.
func TestSomeOfADistantCrowdAlwaysGetIn(t *testing.T) {
	var in atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		const login = 200 * time.Millisecond
		l := Limiter{Size: 100}
		for range l.Size {
			l.Enter(make(fakeConn))
		}
		for began := time.Now(); time.Since(began) < 2*time.Second+5*login; time.Sleep(time.Millisecond) {
			c := make(fakeConn)
			leave := l.Enter(c)
			time.AfterFunc(login, func() {
				if leave(); !c.closed() {
					in.Add(1)
				}
			})
			if c.closed() || l.Len() > l.Size {
				t.Fatalf("newcomer closed: %v; %d are held", c.closed(), l.Len())
			}
		}
	})
	if in.Load() < 100 {
		t.Error("the clients pushed each other out")
	}
}
