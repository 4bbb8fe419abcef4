package engine

import (
	"net"
	"testing"
	"time"

	rawsocket "github.com/tallyhoe/verdict/internal/network/socket"
)

func TestTheConnectionForCancellationsIsNotLeftToPollsThatPassItBy(t *testing.T) {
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
	client, lapsed := new(Client), make(chan struct{})
	defer close(lapsed)
	client.polls.lapsed.Store(&lapsed)
	c := &conn{node: (&node{client: client}).newExpress(), socket: &socket{Conn: rawsocket.Wrap(tcp)}}

	kept := make(chan error, 1)
	go func() { kept <- c.leaveToPolls(&receiver{client: client}) }()
	for ; len(kept) == 0; time.Sleep(time.Millisecond) {
		if c.polledReader.Load() != nil {
			t.Fatal("it waits for the polls")
		}
	}
}
