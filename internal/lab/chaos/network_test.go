package chaos

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/network/transport"
)

// across returns the two ends of a stream that passes over l.
func across(n *Network, l Link) (sender, receiver net.Conn) {
	sender, src := net.Pipe()
	dst, receiver := net.Pipe()
	go n.pipe(dst, src, l)
	return sender, receiver
}

func TestCutIsSilenceUntilItHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, l := NewNetwork(), Link{"n1", "n2"}
		defer n.Close()
		time.AfterFunc(time.Second, n.Cut(l))
		time.AfterFunc(2*time.Second, n.Cut(l))
		n.Cut(Link{"n2", "n1"})

		began := time.Now()
		sender, receiver := across(n, l)
		sender.Write([]byte("late"))
		sender.Close()
		if got, _ := io.ReadAll(receiver); string(got) != "late" || time.Since(began) != 2*time.Second {
			t.Errorf("got %q after %v, want it when the second cut heals", got, time.Since(began))
		}
	})
}

func TestDelaysDoNotAddUpAlongAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, l := NewNetwork(), Link{"n1", "n2"}
		defer n.Close()
		n.Delay(l, time.Second)

		began := time.Now()
		sender, receiver := across(n, l)
		sender.Write([]byte("a"))
		sender.Write([]byte("b"))
		sender.Close()
		if got, _ := io.ReadAll(receiver); string(got) != "ab" || time.Since(began) != time.Second {
			t.Errorf("got %q after %v, want ab after a second", got, time.Since(began))
		}
	})
}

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

func TestAnImpairedNodeIsSlowToItsClientsToo(t *testing.T) {
	out, in, other := Link{"n1", clients}, Link{clients, "n1"}, Link{"n2", clients}
	for _, c := range []struct {
		Impairment
		link Link
		want time.Duration
	}{
		{Impairment{Delay: time.Second}, out, time.Second},
		{Impairment{Delay: time.Second}, in, 0},
		{Impairment{Loss: 1}, out, retransmissionTimeout},
		{Impairment{Loss: 1}, in, retransmissionTimeout},
		{Impairment{BytesPerSecond: pacedBytes}, out, 3 * time.Second},
		{Impairment{BytesPerSecond: pacedBytes}, in, 3 * time.Second},
		{Impairment{Delay: time.Second, Loss: 1, BytesPerSecond: 1}, other, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := NewNetwork()
			defer n.Close()
			cross := func() time.Duration {
				began := time.Now()
				sender, receiver := across(n, c.link)
				sender.Write(make([]byte, 4*pacedBytes))
				sender.Close()
				if got, _ := io.ReadAll(receiver); len(got) != 4*pacedBytes {
					t.Errorf("%+v: %d bytes arrived", c, len(got))
				}
				return time.Since(began).Round(time.Millisecond)
			}
			heal := n.Impair("n1", c.Impairment)
			if took := cross(); took != c.want {
				t.Errorf("%+v: took %v", c, took)
			}
			heal()
			if took := cross(); took != 0 {
				t.Errorf("%+v: took %v after healing", c, took)
			}
		})
	}
}
