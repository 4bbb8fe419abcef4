package connlimit

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
)

func TestAFloodLeavesAClientTimeToLogIn(t *testing.T) {
	open := mark.OpenBug(t, "K20", "closed before it could log in")
	l, client := Limiter{Size: 100}, make(fakeConn)
	l.Enter(client)
	for range l.Size {
		l.Enter(make(fakeConn))
	}
	if client.closed() {
		open.Error("the client was closed before it could log in")
	}
}
