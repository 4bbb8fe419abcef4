package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

// Stall opens so many connections, sends each the same input, and then neither reads nor sends until ctx ends.
func Stall(ctx context.Context, addr string, count int, input []byte) {
	var all sync.WaitGroup
	dialer := net.Dialer{Timeout: time.Second}
	for i := 0; i < count && ctx.Err() == nil; i++ {
		if i%16 == 0 {
			time.Sleep(2 * time.Millisecond) // so that the port's backlog does not overflow
		}
		all.Go(func() {
			socket, err := dialer.DialContext(ctx, "tcp", addr)
			if err != nil {
				return
			}
			socket.(*net.TCPConn).SetReadBuffer(16 << 10)
			socket.(*net.TCPConn).SetWriteBuffer(64 << 10)
			context.AfterFunc(ctx, func() { socket.Close() })
			socket.Write(input)
			<-ctx.Done()
		})
	}
	all.Wait()
}

// StallingInputs returns inputs that each make a node hold megabytes for a connection. The key has a value of the largest size.
func StallingInputs(key string) [][]byte {
	value := strings.Repeat("v", 1_000_000)
	set := appendCommand(nil, []string{"SET", key + "x", value})
	mset := appendCommand(nil, append([]string{"MSET"}, slices.Repeat([]string{key + "x", value}, 4)...))
	return [][]byte{
		bytes.Repeat(appendCommand(nil, []string{"MGET", key, key, key}), 3),
		appendCommand(nil, append([]string{"COMMAND", "INFO"}, slices.Repeat([]string{"client"}, 10_000)...)),
		slices.Concat(appendCommand(nil, []string{"MULTI"}), set, set, set, set),
		mset[:len(mset)-10],
	}
}

// UnfinishedHandshake returns what makes TLS hold 256 KiB: a hello without a key share, so
// that the node asks for another in plain text, and then most of a message of the largest size.
func UnfinishedHandshake() []byte {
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

// Stream has so many strangers finish a handshake and repeat the input, until ctx ends. One that is shut
// out comes back after a second. It returns the most bytes that one connection could send, or -1 if none got in.
func Stream(ctx context.Context, addr string, config *tls.Config, count int, input string) int64 {
	most := slices.Repeat([]int64{-1}, count)
	piece := bytes.Repeat([]byte(input), 16<<10/len(input))
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				most[i] = max(most[i], stream(ctx, addr, config, piece))
			}
		})
	}
	all.Wait()
	return slices.Max(most)
}

func stream(ctx context.Context, addr string, config *tls.Config, piece []byte) (sent int64) {
	socket, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return -1
	}
	below := socket.(*tls.Conn).NetConn().(*net.TCPConn)
	defer below.Close()
	defer context.AfterFunc(ctx, func() { below.Close() })()
	below.SetWriteBuffer(64 << 10)
	go io.Copy(io.Discard, below)
	for err == nil {
		var n int
		n, err = socket.Write(piece)
		sent += int64(n)
	}
	return sent
}
