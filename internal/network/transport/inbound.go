package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/socket"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

const (
	greetTimeout = 5 * time.Second // for the handshake, and a call's verb
	maxGuests    = 512             // or less, under a low limit on open files
	readBuffer   = 32 << 10
	roundBytes   = 2 << 20 // of one lane's frames
)

func (t *Transport) accept() {
	for t.ctx.Err() == nil {
		c, err := t.listener.Accept()
		if err == nil {
			leave := t.guests.Enter(c) // here, or a flood is accepted faster than it is counted
			t.wg.Go(func() { t.serve(c.(*net.TCPConn), leave) })
		} else if t.ctx.Err() == nil {
			t.warn("cannot accept on the peer port", "err", err)
			time.Sleep(tick)
		}
	}
}

func (t *Transport) serve(tcp *net.TCPConn, leave func()) {
	defer tcp.Close()
	stopWatching := context.AfterFunc(t.ctx, func() { tcp.Close() })
	defer stopWatching()
	defer leave()

	tcp.SetDeadline(time.Now().Add(greetTimeout))
	c, err := t.greet(tcp)
	switch {
	case err != nil:
	case c.preamble.Lane == Calls:
		err = t.answer(c, leave)
	default:
		leave()
		stopWatching()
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
	handler  Handler
	task     *reactor.Task
	input    *bufio.Reader
	frames   frameReader
	ended    chan error // gets the reason, once
	stopped  bool
	done     chan struct{} // closed after the last call of the Handler
	replaced atomic.Bool
	heard    atomic.Bool // bytes have come since the last beat
	busy     atomic.Bool // in Deliver, so more may be waiting unread
}

func (in *inbound) Read(b []byte) (int, error) {
	n, err := in.conn.Read(b)
	if n > 0 {
		in.heard.Store(true)
	}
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

// receive has the loops deliver a lane's frames, until the connection ends.
func (t *Transport) receive(c *conn) error {
	c.SetDeadline(time.Time{})
	c.tcp.Attach(reactor.Shared())
	defer c.Close()
	defer context.AfterFunc(t.ctx, func() { c.Close() })()

	from := source{c.preamble.From, c.preamble.Lane}
	in := &inbound{conn: c, handler: t.self.Load().handler, frames: frameReader{limit: MaxFrame}, ended: make(chan error, 1), done: make(chan struct{})}
	in.input, in.task = bufio.NewReaderSize(in, readBuffer), reactor.Shared().NewTask(stageOf(from.lane, reactor.Receive), in.run)
	defer t.takeOver(from, in)()
	if from.lane == Control {
		t.peerIsBack(from.node)
	}
	c.tcp.SetReader(in.task)

	err := <-in.ended
	switch {
	case errors.Is(err, errGoodbye):
	case errors.Is(err, errDamaged) || errors.Is(err, errUnwanted):
		return err
	case !in.replaced.Load() && !t.superseded(c.preamble) && t.ctx.Err() == nil:
		in.handler.Down(from.node)
	}
	return nil
}

// stageOf returns usual, except for the lane that carries pings.
func stageOf(lane Lane, usual reactor.Stage) reactor.Stage {
	if lane == Control {
		return reactor.Urgent
	}
	return usual
}

var errUnwanted = errors.New("a frame was refused")

// run delivers the frames that have come, or as many as one round should have.
func (in *inbound) run() {
	for left := roundBytes; !in.stopped; {
		if left <= 0 {
			in.task.Wake()
			return
		}
		size, err := in.deliverNext()
		if err == socket.ErrNoInput {
			return
		} else if err != nil {
			in.stopped = true
			in.ended <- err
		}
		left -= headerSize + size
	}
}

func (in *inbound) deliverNext() (size int, err error) {
	frame, err := in.frames.next(in.input)
	if err != nil {
		return 0, err
	}
	in.busy.Store(true)
	defer in.busy.Store(false)
	if err := in.handler.Deliver(in.preamble.From, in.preamble.Lane, frame); err != nil {
		return 0, fmt.Errorf("%w: %w", errUnwanted, err)
	}
	return len(frame), nil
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
