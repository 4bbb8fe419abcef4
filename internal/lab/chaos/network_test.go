package chaos

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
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
