package e2e

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

// A writeTally is what a gateway saw.
type writeTally struct {
	committed, others int
	slowest           time.Duration
}

func (s writeTally) String() string {
	return fmt.Sprintf("%d writes committed and %d did not; the slowest took %v", s.committed, s.others, s.slowest.Round(time.Millisecond))
}

// writeFor writes one key after another for a while.
func writeFor(c *conn, lasting time.Duration) (s writeTally) {
	for i, began := 0, time.Now(); time.Since(began) < lasting; i++ {
		sent := time.Now()
		if verdictOf(c.do("REQ", newID(), "SET", fmt.Sprint("seat", i), "ann")) == "committed" {
			s.committed++
		} else {
			s.others++
		}
		s.slowest = max(s.slowest, time.Since(sent))
	}
	return s
}

// streamTo repeats input until the node hangs up, the time is over, or limit bytes are sent.
func streamTo(sock *tls.Conn, input string, lasting time.Duration, limit int) (sent int) {
	defer sock.NetConn().Close()
	sock.NetConn().(*net.TCPConn).SetWriteBuffer(64 << 10)
	sock.SetWriteDeadline(time.Now().Add(lasting))
	go io.Copy(io.Discard, sock.NetConn())
	record := bytes.Repeat([]byte(input), 16<<10/len(input))
	for n, err := 0, error(nil); err == nil && sent < limit; sent += n {
		n, err = sock.Write(record)
	}
	return sent
}

// Before it has authenticated, a client has 4 KiB of input. These guests send what causes no error.
func TestGuestsCannotSendWithoutEnd(t *testing.T) {
	mark.Large(t)
	for _, door := range []struct {
		name, input string
		addr        func(*local.Node) string
	}{
		{"blank lines", "\n", func(n *local.Node) string { return n.Addr }},
		{"HTTP", "OPTIONS * HTTP/1.1\r\nHost: a\r\n\r\n", func(n *local.Node) string { return n.Admin }},
	} {
		t.Run(door.name, func(t *testing.T) {
			v := startVault(t)
			connect := func(n *local.Node) *tls.Conn {
				sock, err := tls.Dial("tcp", door.addr(n), v.trust)
				must(t, err)
				return sock
			}
			const limit = 8 << 20 // more than the kernel's buffers hold
			if sent := streamTo(connect(v.node), door.input, auth.GuestTimeout*9/10, limit); sent >= limit {
				t.Errorf("the node has taken %d MiB from one guest", sent>>20)
			}

			const guests, lasting = 250, 6 * time.Second
			gateway := v.dial(t, auth.Writer)
			t.Log("before:", writeFor(gateway, time.Second))
			var socks []*tls.Conn
			for range guests {
				for _, n := range v.Nodes() {
					socks = append(socks, connect(n))
				}
			}
			var wg sync.WaitGroup
			for _, sock := range socks {
				wg.Go(func() { streamTo(sock, door.input, lasting, 1<<30) })
			}
			got := writeFor(gateway, lasting)
			wg.Wait()
			if t.Log("with guests:", got); got.slowest > 2*time.Second {
				t.Error("guests held up a gateway that was already connected")
			}
		})
	}
}

// largeHandshake returns what a stranger sends to make TLS hold 256 KiB: a hello without a key
// share, so that the node asks for another in plain text, and then most of a message of the largest size.
func largeHandshake() []byte {
	sized := func(width int, parts ...[]byte) []byte {
		body := slices.Concat(parts...)
		return append([]byte{byte(len(body) >> 16), byte(len(body) >> 8), byte(len(body))}[3-width:], body...)
	}
	extension := func(kind byte, body []byte) []byte { return append([]byte{0, kind}, sized(2, body)...) }
	hello := append([]byte{1}, sized(3,
		[]byte{3, 3}, make([]byte, 32), sized(1), sized(2, []byte{0x13, 1}), sized(1, []byte{0}),
		sized(2,
			extension(43, sized(1, []byte{3, 4})),  // TLS 1.3
			extension(10, sized(2, []byte{0, 29})), // X25519
			extension(13, sized(2, []byte{4, 3})),  // ECDSA
			extension(51, sized(2)),                // no key share
		))...)
	certificate := append([]byte{11}, sized(3, make([]byte, 256<<10))...)
	var records []byte
	for _, message := range [][]byte{hello, certificate[:len(certificate)-1]} {
		for piece := range slices.Chunk(message, 16<<10) {
			records = slices.Concat(records, []byte{22, 3, 3}, sized(2, piece))
		}
	}
	return records
}

// docs/operations.md asks for 1 GiB for connections and logs, and docs/security.md says that
// a flood of connections cannot exhaust a node's memory. These fill half of the guest limiter.
func TestStrangersInTheTLSHandshakeDoNotExhaustMemory(t *testing.T) {
	mark.Large(t)
	const strangers, senders = 4096, 16
	c := startCluster(t, local.Config{Secure: true, Nodes: 1, Groups: 1})
	n, input := c.Nodes()[0], largeHandshake()
	stop := killAbove(c, 3<<30)
	var wg sync.WaitGroup
	for range senders {
		wg.Go(func() {
			for range strangers / senders {
				if sock, err := net.DialTimeout("tcp", n.Addr, time.Second); err == nil {
					t.Cleanup(func() { sock.Close() })
					sock.SetWriteDeadline(time.Now().Add(time.Second))
					sock.Write(input)
				}
			}
		})
	}
	var peak int64
	for began := time.Now(); time.Since(began) < auth.GuestTimeout; time.Sleep(20 * time.Millisecond) {
		peak = max(peak, n.Usage().RSS)
	}
	wg.Wait()
	stop()
	if t.Logf("%d strangers took an empty node to %d MiB", strangers, peak>>20); peak > 1<<30 {
		t.Error("that is over 1 GiB")
	}
}

// Each is hung up on for what it has sent, before the port's timeout ends.
func TestEachPortTakesLittleFromAStranger(t *testing.T) {
	heavy(t)
	const within = 4 * time.Second
	v := startVault(t)
	call := transport.Preamble{Lane: transport.Calls, TLS: true}.Bytes()
	for addr, start := range map[string][]byte{v.node.Addr: nil, v.node.Admin: nil, v.node.Peer: call} {
		stranger := dial(t, addr)
		go stranger.Write(append(start, largeHandshake()...))
		expectHangUp(t, stranger, within)
	}

	guest := v.dial(t, auth.Guest)
	guest.Write(bytes.Repeat([]byte("\n"), 4<<10))
	expectHangUp(t, guest, within)

	page, err := tls.Dial("tcp", v.node.Admin, v.trust)
	must(t, err)
	defer page.Close()
	io.WriteString(page, "OPTIONS * HTTP/1.1\r\nHost: a\r\n\r\n")
	expectHangUp(t, page, within)
}
