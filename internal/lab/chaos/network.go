package chaos

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/transport"
)

// clients is the name, in a link, of everyone who dials a RESP port.
const clients = "clients"

// A link is one direction between two parties.
type link struct{ from, to string }

// A network is the proxies through which all traffic passes.
//
// A cut link is silent. It holds back bytes, new connections and the news that
// a connection has closed, and delivers them late when it heals, as TCP would.
type network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	proxies sync.WaitGroup

	mu     sync.RWMutex
	names  map[uint32]string // by node ID
	cuts   map[link]int      // faults may overlap
	delays map[link]time.Duration
	healed chan struct{} // closed, and replaced, whenever a cut ends
}

func newNetwork() *network {
	n := &network{names: map[uint32]string{}, cuts: map[link]int{}, delays: map[link]time.Duration{}, healed: make(chan struct{})}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

func (n *network) close() {
	n.cancel()
	n.proxies.Wait()
}

func (n *network) name(id uint32, name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.names[id] = name
}

func (n *network) cut(l link) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts[l]++
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts[l]--
		close(n.healed)
		n.healed = make(chan struct{})
	}
}

func (n *network) delay(l link, d time.Duration) (heal func()) {
	add := func(d time.Duration) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.delays[l] += d
	}
	add(d)
	return func() { add(-d) }
}

// open waits until l is not cut. It returns false if the network closes first.
func (n *network) open(l link) bool {
	for {
		n.mu.RLock()
		cut, healed := n.cuts[l] > 0, n.healed
		n.mu.RUnlock()
		if !cut {
			return true
		}
		select {
		case <-healed:
		case <-n.ctx.Done():
			return false
		}
	}
}

// front puts proxies before a node's ports, and returns their addresses.
func (n *network) front(node *local.Node) (addr, peer string, err error) {
	addr, err = n.listen(func(c net.Conn) { n.connect(c, link{clients, node.Name}, node.Addr, nil) })
	if err != nil {
		return "", "", err
	}
	peer, err = n.listen(func(c net.Conn) {
		if p, err := transport.ReadPreamble(c); err == nil {
			n.mu.RLock()
			from := n.names[uint32(p.From)]
			n.mu.RUnlock()
			n.connect(c, link{from, node.Name}, node.Peer, p.Bytes())
		}
	})
	return addr, peer, err
}

func (n *network) listen(serve func(net.Conn)) (addr string, err error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { l.Close() })
	n.proxies.Go(func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			n.proxies.Go(func() {
				defer context.AfterFunc(n.ctx, func() { c.Close() })()
				defer c.Close()
				serve(c)
			})
		}
	})
	return l.Addr().String(), nil
}

// connect joins a caller to the target, to which it first sends head.
func (n *network) connect(caller net.Conn, there link, target string, head []byte) {
	back := link{there.to, there.from}
	if !n.open(there) {
		return
	}
	callee, err := net.Dial("tcp", target)
	if err != nil {
		n.open(back)
		return
	}
	defer context.AfterFunc(n.ctx, func() { callee.Close() })()
	callee.Write(head) // a failure shows again in pipe
	var pipes sync.WaitGroup
	pipes.Go(func() { n.pipe(callee, caller, there) })
	pipes.Go(func() { n.pipe(caller, callee, back) })
	pipes.Wait()
}

// pipe carries one direction of a connection until it ends, and closes dst.
// When 256 reads are held back, the sender feels it as a full socket.
func (n *network) pipe(dst, src net.Conn, l link) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	chunks := make(chan chunk, 256)
	go func() {
		defer close(chunks)
		for buf := make([]byte, 4<<10); ; {
			size, err := src.Read(buf)
			if err != nil {
				return
			}
			n.mu.RLock()
			due := time.Now().Add(n.delays[l])
			n.mu.RUnlock()
			chunks <- chunk{bytes.Clone(buf[:size]), due}
			if size == len(buf) && size < 256<<10 {
				buf = make([]byte, 2*size)
			}
		}
	}()
	for c := range chunks {
		if time.Sleep(time.Until(c.due)); n.open(l) {
			dst.Write(c.data) // if dst is gone, the other direction tells the sender
		}
	}
	n.open(l)
	dst.Close()
}
