package chaos

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/transport"
)

func TestCutSilencesAConnectionOlderThanItsCallersName(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	n := NewNetwork()
	defer n.Close()
	port, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer port.Close()
	proxy, err := n.Relay("n2", port.Addr().String(), n.Peer)
	must(err)
	caller, err := net.Dial("tcp", proxy)
	must(err)
	defer caller.Close()
	caller.Write(transport.Preamble{From: 1}.Bytes())
	callee, err := port.Accept()
	must(err)
	defer callee.Close()
	_, err = transport.ReadPreamble(callee)
	must(err)

	n.Name(1, "n1")
	heal := n.Cut(Link{"n1", "n2"})
	caller.Write([]byte{7})
	callee.SetDeadline(time.Now().Add(200 * time.Millisecond))
	if _, err := callee.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read across the cut gave %v, want silence", err)
	}
	heal()
	callee.SetDeadline(time.Now().Add(time.Minute))
	_, err = callee.Read(make([]byte, 1))
	must(err)
}
