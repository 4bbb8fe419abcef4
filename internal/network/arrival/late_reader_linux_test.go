package arrival

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/network/socket"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

// lateReader returns a connection whose reader has found no input. Its task reads nothing, as if it waited for a loop.
func lateReader(t *testing.T) (net.Conn, *Conn) {
	client, accept := connect(t, "tcp")
	sock := socket.New(accept().Conn.(*net.TCPConn))
	sock.Attach(reactor.Shared())
	t.Cleanup(func() { sock.Close() })
	sock.SetReader(reactor.Shared().NewTask(reactor.Intake, func() {}))
	c := NewWatch().Wrap(sock, Now())
	if _, err := c.Read(make([]byte, 1)); err != socket.ErrNoInput {
		t.Fatalf("a read without input gave %v", err)
	}
	return client, c
}

func TestInputIsAsOldAsItsReadersWaitForALoop(t *testing.T) {
	client, c := lateReader(t)
	woken := Now()
	io.WriteString(client, "a")
	sent := Now()
	time.Sleep(lease.Bound / 2)
	io.WriteString(client, "b") // the kernel times only this
	c.SetDelay(Now() - woken + time.Second)
	if l := next(t, c, 2); l.Sent > sent+precision {
		t.Errorf("input from %v is dated %v", sent, l.Sent)
	}
}

func TestAHangUpIsSeenWhileTheReaderWaitsForALoop(t *testing.T) {
	client, c := lateReader(t)
	must(t, client.(*net.TCPConn).SetLinger(0))
	client.Close()
	for limit := Now() + 10*time.Second; c.Seen(Now(), Now()) != lease.Past; time.Sleep(time.Millisecond) {
		if Now() > limit {
			t.Fatal("the client is still seen")
		}
	}
}
