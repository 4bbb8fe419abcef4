package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const (
	greetTimeout = 5 * time.Second // for the handshake, and a call's request
	lobbySize    = 512             // or less, under a low limit on open files
	readBuffer   = 32 << 10
)

func (t *Transport) accept() {
	for t.ctx.Err() == nil {
		c, err := t.listener.Accept()
		if err == nil {
			leave := t.lobby.Enter(c) // here, or a flood is accepted faster than it is counted
			t.wg.Go(func() { t.serve(c.(*net.TCPConn), leave) })
		} else if t.ctx.Err() == nil {
			t.warn("cannot accept on the peer port", "err", err)
			time.Sleep(tick)
		}
	}
}

func (t *Transport) serve(tcp *net.TCPConn, leave func()) {
	defer tcp.Close()
	defer context.AfterFunc(t.ctx, func() { tcp.Close() })()
	defer leave()

	tcp.SetDeadline(time.Now().Add(greetTimeout))
	c, err := t.greet(tcp)
	switch {
	case err != nil:
	case c.preamble.Lane == Calls:
		err = t.answer(c, leave)
	default:
		leave()
		err = t.receive(c)
	}
	if err != nil && !hungUp(err) && !errors.Is(err, errNotJoined) {
		t.warn("refused a connection on the peer port", "from", tcp.RemoteAddr().String(), "err", err)
	}
}

func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

type source struct {
	node cluster.NodeID
	lane Lane
}

// An inbound is the receiving end of a lane.
type inbound struct {
	*conn
	done     chan struct{} // closed after the last call of the Handler
	replaced atomic.Bool
	heard    atomic.Bool // bytes have come since the last beat
	busy     atomic.Bool // in Deliver, so more may be waiting unread
}

func (in *inbound) Read(b []byte) (int, error) {
	n, err := in.conn.Read(b)
	in.heard.Store(true)
	return n, err
}

// beat tells a sender that its bytes are arriving. An idle lane stays silent.
func (in *inbound) beat() {
	if !in.heard.Swap(false) && !in.busy.Load() {
		return
	}
	if in.preamble.TLS {
		in.SetWriteDeadline(time.Now().Add(greetTimeout))
		in.Write([]byte{0}) // the reader learns of a failure by itself
	} else {
		in.tcp.Offer([]byte{0})
	}
}

// receive delivers a lane's frames until the connection ends.
func (t *Transport) receive(c *conn) error {
	c.SetDeadline(time.Time{})
	from := source{c.preamble.From, c.preamble.Lane}
	in := &inbound{conn: c, done: make(chan struct{})}
	defer t.takeOver(from, in)()

	handler := t.self.Load().handler
	r := bufio.NewReaderSize(in, readBuffer)
	var buf []byte
	for {
		frame, err := readFrame(r, buf, MaxFrame)
		if errors.Is(err, errGoodbye) {
			return nil
		} else if errors.Is(err, errDamaged) {
			return err
		} else if err != nil {
			if !in.replaced.Load() && !t.superseded(c.preamble) && t.ctx.Err() == nil {
				handler.Down(from.node)
			}
			return nil
		}
		if cap(frame) <= keptBuffer {
			buf = frame
		}
		in.busy.Store(true)
		err = handler.Deliver(from.node, from.lane, frame)
		in.busy.Store(false)
		if err != nil {
			return err
		}
	}
}

// takeOver makes in the connection of its lane, once the one before has ended.
func (t *Transport) takeOver(from source, in *inbound) (release func()) {
	t.mu.Lock()
	old := t.inbound[from]
	t.inbound[from] = in
	t.mu.Unlock()
	t.NoteIncarnation(from.node, in.preamble.Incarnation)
	if old != nil {
		old.replaced.Store(true)
		old.Close()
		in.busy.Store(true)
		<-old.done
		in.busy.Store(false)
	}
	return func() {
		close(in.done)
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.inbound[from] == in {
			delete(t.inbound, from)
		}
	}
}
