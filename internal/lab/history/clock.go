package history

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"time"
)

// A Reading is one look at the common clock. It showed Told at some moment
// between Asked and Heard, which are by the recorder's own.
type Reading struct {
	Asked int64 `json:"asked"`
	Told  int64 `json:"told"`
	Heard int64 `json:"heard"`
}

const (
	// A question is its Asked and room for the answer, which is Told. Being no
	// longer than the question, an answer is of no use for flooding others.
	datagramSize = 16

	readEvery   = 100 * time.Millisecond
	readTimeout = time.Second
	firstTries  = 10
)

// ServeClock makes this process's [Now] the common clock, until conn is closed.
func ServeClock(conn net.PacketConn) error {
	var b [datagramSize]byte
	for {
		n, from, err := conn.ReadFrom(b[:])
		if err != nil {
			return err
		}
		if n == datagramSize {
			binary.LittleEndian.PutUint64(b[8:], uint64(Now()))
			_, _ = conn.WriteTo(b[:], from) // the recorder will ask again
		}
	}
}

// Follow notes readings of the common clock at a UDP address, until stop is
// called. It fails unless it gets a first one.
func (w *Writer) Follow(ctx context.Context, addr string) (stop func(), err error) {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", addr)
	if err != nil {
		return nil, err
	}
	for try := 1; w.noteReading(conn) != nil; try++ {
		if try == firstTries || ctx.Err() != nil {
			conn.Close()
			return nil, fmt.Errorf("no clock answers at %s; run 'verdict bench clock' there", addr)
		}
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer conn.Close()
		for ctx.Err() == nil {
			time.Sleep(readEvery)
			_ = w.noteReading(conn) // a gap only widens the error
		}
	}()
	return func() { cancel(); <-done }, nil
}

func (w *Writer) noteReading(conn net.Conn) error {
	r, err := ReadClock(conn)
	if err == nil {
		w.Note(func(f *Facts) { f.Readings = append(f.Readings, r) })
	}
	return err
}

// ReadClock asks the common clock once, over a UDP connection to it.
func ReadClock(conn net.Conn) (Reading, error) {
	var b [datagramSize]byte
	r := Reading{Asked: Now()}
	binary.LittleEndian.PutUint64(b[:], uint64(r.Asked))
	if err := conn.SetDeadline(time.Now().Add(readTimeout)); err != nil {
		return r, err
	}
	_, err := conn.Write(b[:])
	for err == nil {
		var n int
		n, err = conn.Read(b[:])
		if n == datagramSize && int64(binary.LittleEndian.Uint64(b[:])) == r.Asked { // not a late answer to an earlier question
			r.Told, r.Heard = int64(binary.LittleEndian.Uint64(b[8:])), Now()
			break
		}
	}
	return r, err
}
