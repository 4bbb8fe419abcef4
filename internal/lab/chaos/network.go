package chaos

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

// clients is the name, in a link, of everyone who dials a RESP port.
const clients = "clients"

// A Link is one direction between two parties.
type Link struct{ From, To string }

// A Network is the proxies through which all traffic passes.
//
// A cut link is silent. It holds back bytes, new connections and the news that
// a connection has closed, and delivers them late when it heals, as TCP would.
type Network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	proxies sync.WaitGroup

	mu       sync.RWMutex
	names    map[string]string // by alias
	cuts     map[Link]int      // faults may overlap
	delays   map[Link]time.Duration
	healed   chan struct{} // closed, and replaced, whenever a cut ends
	impaired []*impaired
}

// NewNetwork returns a network with no proxies yet.
func NewNetwork() *Network {
	n := &Network{names: map[string]string{}, cuts: map[Link]int{}, delays: map[Link]time.Duration{}, healed: make(chan struct{})}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

// Close ends every proxy and connection.
func (n *Network) Close() {
	n.cancel()
	n.proxies.Wait()
}

// Name tells the network which node has an ID.
func (n *Network) Name(id uint32, name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.names[alias(id)] = name
}

// alias stands for a node in the links of its connections. Those are opened
// while a cluster is founded, before anyone can know which node has which ID.
func alias(id uint32) string { return "#" + strconv.Itoa(int(id)) }

// named replaces the aliases in l. The caller holds n.mu.
func (n *Network) named(l Link) Link {
	return Link{cmp.Or(n.names[l.From], l.From), cmp.Or(n.names[l.To], l.To)}
}

// Cut silences l until heal is called.
func (n *Network) Cut(l Link) (heal func()) {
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

// Delay makes l slower by d until heal is called.
func (n *Network) Delay(l Link, d time.Duration) (heal func()) {
	add := func(d time.Duration) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.delays[l] += d
	}
	add(d)
	return func() { add(-d) }
}

// open waits until l is not cut. It returns false if the network closes first.
func (n *Network) open(l Link) bool {
	for {
		n.mu.RLock()
		cut, healed := n.cuts[n.named(l)] > 0, n.healed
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
func (n *Network) front(node *local.Node) (addr, peer string, err error) {
	addr, err = n.listen(func(c net.Conn) { n.connect(c, Link{clients, node.Name}, node.Addr, nil) })
	if err != nil {
		return "", "", err
	}
	peer, err = n.Relay(node.Name, node.Peer, n.Peer)
	return addr, peer, err
}

// Relay puts a proxy before target, a port of the party called to, and returns
// its address. identify reads as much of a connection as tells who is calling.
func (n *Network) Relay(to, target string, identify func(net.Conn) (from string, read []byte, err error)) (addr string, err error) {
	return n.listen(func(c net.Conn) {
		if from, read, err := identify(c); err == nil {
			n.connect(c, Link{from, to}, target, read)
		}
	})
}

// Peer identifies the caller at a node's peer port, for [Network.Relay].
func (n *Network) Peer(c net.Conn) (from string, read []byte, err error) {
	p, err := transport.ReadPreamble(c)
	return alias(uint32(p.From)), p.Bytes(), err
}

func (n *Network) listen(serve func(net.Conn)) (addr string, err error) {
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
func (n *Network) connect(caller net.Conn, there Link, target string, head []byte) {
	back := Link{there.To, there.From}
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
func (n *Network) pipe(dst, src net.Conn, l Link) {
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
			chunks <- chunk{bytes.Clone(buf[:size]), time.Now().Add(n.lateness(l))}
			if size == len(buf) && size < 256<<10 {
				buf = make([]byte, 2*size)
			}
		}
	}()
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		if n.open(l) {
			n.write(dst, c.data, l)
		}
	}
	n.open(l)
	dst.Close()
}
