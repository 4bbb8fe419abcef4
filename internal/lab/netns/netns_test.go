package netns

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"
)

// isolate reports whether the test is in a namespace of its own. If not, it runs it again in one.
func isolate(t *testing.T) bool {
	if Isolated() {
		return true
	}
	if _, err := exec.LookPath("tc"); err != nil {
		t.Skip("install iproute2")
	}
	if device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0); err != nil {
		t.Skip(err)
	} else {
		device.Close()
	}
	err := Isolate(t.Context(), []string{"-test.run=^" + t.Name() + "$", "-test.timeout=2m"})
	if errors.Is(err, ErrUnavailable) {
		t.Skip(err)
	}
	must(t, err)
	return false
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFaults(t *testing.T) {
	if !isolate(t) {
		return
	}
	n, err := New()
	must(t, err)
	defer func() { must(t, n.Close()) }()
	a, err := n.Add()
	must(t, err)
	b, err := n.Add()
	must(t, err)
	there := []Link{{a, b}}

	t.Run("a cut is silent and one-way", func(t *testing.T) {
		heal, err := n.Cut(there)
		must(t, err)
		if got := datagrams(t, b, a, func() {}); got != sent {
			t.Errorf("%d of %d datagrams came the other way", got, sent)
		}
		if got := datagrams(t, a, b, func() { must(t, heal()) }); got != 0 {
			t.Errorf("%d datagrams passed", got)
		}
	})
	t.Run("loss", func(t *testing.T) {
		heal, err := n.Impair(there, Impairment{Loss: 0.5})
		must(t, err)
		if got := datagrams(t, a, b, func() {}); got == 0 || got == sent {
			t.Errorf("%d of %d datagrams passed", got, sent)
		}
		must(t, heal())
		if got := datagrams(t, a, b, func() {}); got != sent {
			t.Errorf("after healing, %d of %d datagrams passed", got, sent)
		}
	})
	t.Run("delays add up", func(t *testing.T) {
		for range 2 {
			heal, err := n.Impair(there, Impairment{Delay: 50 * time.Millisecond})
			must(t, err)
			defer func() { must(t, heal()) }()
		}
		if took := transfer(t, a, b, 1); took < 100*time.Millisecond {
			t.Errorf("a byte took only %v", took)
		}
		transfer(t, a, b, 1<<20) // in packets that the kernel has not yet split
	})
	t.Run("a limit holds both ways", func(t *testing.T) {
		heal, err := a.Limit(8)
		must(t, err)
		if took := min(transfer(t, a, b, 300_000), transfer(t, b, a, 300_000)); took < 200*time.Millisecond {
			t.Errorf("300 kB took only %v", took)
		}
		must(t, heal())
	})
}

const sent = 60

// datagrams sends some, calls then, and returns how many arrived before the first of those sent afterwards.
func datagrams(t *testing.T, from, to *Host, then func()) (arrived int) {
	var receiver net.PacketConn
	var sender net.Conn
	must(t, to.Do(func() (err error) { receiver, err = net.ListenPacket("udp", to.IP+":0"); return err }))
	defer receiver.Close()
	must(t, from.Do(func() (err error) { sender, err = net.Dial("udp", receiver.LocalAddr().String()); return err }))
	defer sender.Close()
	send := func(text string) {
		for range sent {
			_, err := sender.Write([]byte(text))
			must(t, err) // it would fail if the router had answered with an error
		}
	}
	send("1")
	then()
	send("2")
	for buf := make([]byte, 1); ; arrived++ {
		_, _, err := receiver.ReadFrom(buf)
		must(t, err)
		if buf[0] == '2' {
			return arrived
		}
	}
}

// transfer returns how long some bytes take over a connection that is already open.
func transfer(t *testing.T, from, to *Host, size int) time.Duration {
	var listener net.Listener
	var sender net.Conn
	must(t, to.Do(func() (err error) { listener, err = net.Listen("tcp", to.IP+":0"); return err }))
	defer listener.Close()
	must(t, from.Do(func() (err error) { sender, err = net.Dial("tcp", listener.Addr().String()); return err }))
	defer sender.Close()
	receiver, err := listener.Accept()
	must(t, err)
	defer receiver.Close()
	began := time.Now()
	go sender.Write(slices.Repeat([]byte{1}, size))
	_, err = io.CopyN(io.Discard, receiver, int64(size))
	must(t, err)
	return time.Since(began)
}
