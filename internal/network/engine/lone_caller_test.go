package engine

import (
	"net"
	"testing"
	"time"

	rawsocket "github.com/tallyhoe/verdict/internal/network/socket"
	"github.com/tallyhoe/verdict/internal/settle"
)

// The connection's writer is waiting out the node's gap.
func TestOnlyACallerWithOneRequestAtATimeWaitsForNoGap(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	tcp, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	for owed, waits := range map[int]bool{1: false, 2: true} {
		c := &conn{node: &node{client: new(Client)}, socket: &socket{Conn: rawsocket.Wrap(tcp)}, flushing: true, lingering: true}
		c.pace.note(owed, 40*time.Millisecond, 0)
		c.send(exchange{kind: settle.Read, sent: time.Hour}, appendPing)
		if got := len(c.out) > 0; got != waits {
			t.Errorf("with %d owed at the last reply, the next command waits: %v", owed, got)
		}
	}
}
