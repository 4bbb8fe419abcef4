// Package transport carries opaque frames, and the occasional call, between nodes.
//
// Each lane from one node to another is a TCP connection of its own, so a
// heartbeat never queues behind a snapshot. Frames on a lane arrive in order
// and undamaged, or not at all. A connection goes like this:
//
//	dialler                            listener
//	preamble                  ->                    plain, so that a proxy can read it
//	                          <-       frame        empty, or the reason for a refusal
//	              TLS handshake, if configured
//	preamble again            ->                    authenticates it; the dialler is still there
//	                          <-       frame        only from a successor, which then closes
//	lane:  frame…             ->
//	                          <-       beat…        two bytes a tick, while bytes arrive
//	       goodbye            ->                    if the lane is idle; the listener then closes
//	call:  verb, body frames  ->
//	                          <-       error, reply frames    both empty if the verb is; another call may follow
//
//	preamble   "VRDT" | version | lane | tls | name length | uint32 from | uint32 to | uint64 incarnation |
//	           oldest level | newest level | [30] cluster name | CR LF
//	frame      uint32 length | uint32 CRC-32C of payload, seeded with length | payload
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/connlimit"
	"github.com/tallyhoe/verdict/internal/network/names"
	"github.com/tallyhoe/verdict/internal/network/socket"
)

// A Lane is a class of traffic that no other class can delay.
type Lane uint8

// The lanes. Calls is what a [Preamble] says for a call; it cannot be sent to.
const (
	Control Lane = iota // heartbeats and votes
	Data                // entries, requests and answers
	Bulk                // snapshots
	Calls
)

// tick paces the check for connections that have gone silent.
const tick = 200 * time.Millisecond

// A link may call its peer silent, and drop frames, as soon as one whole tick has passed without a beat.
// So beats must come well within that, or a healthy link loses frames whenever both nodes tick at the same moment.
const beatsPerTick = 2

// reservedFiles is enough for two lanes each way to each of a thousand nodes.
const reservedFiles = 4096

// Config configures a Transport.
type Config struct {
	Listen string
	TLS    func() *tls.Config // the present settings for both ends of a connection; nil for none
	Logger *slog.Logger

	GuestMemory int64 // for [connlimit.Shares.Within]

	Names *names.Resolver // nil for one of its own

	// Serve answers calls. Its context ends when the caller gives up.
	Serve func(ctx context.Context, verb string, body []byte) ([]byte, error)

	// Superseded, if set, is called each time that the node at addr refuses a lane because this
	// process has been replaced. It may block until ctx ends. A refusal comes before TLS, so it proves nothing.
	Superseded func(ctx context.Context, addr string)

	// Succeeded, if set, is called each time that the node at addr says that its cluster succeeds this
	// node's; see [Transport.SetPredecessors]. With TLS, that node has shown its certificate.
	Succeeded func(addr string)
}

// A Handler receives frames. For one sender and lane, calls never overlap.
type Handler interface {
	// Deliver takes a frame, and must not keep it. It runs on a loop of package reactor, and may block only seldom,
	// which slows the sender. An error closes the connection.
	Deliver(from cluster.NodeID, lane Lane, frame []byte) error

	// Down says that from has closed or reset a connection without a goodbye. Its
	// frames have all been delivered. Usually its process has died.
	Down(from cluster.NodeID)
}

// A Transport is one node's end of all its peer connections.
type Transport struct {
	cfg      Config
	listener net.Listener
	ctx      context.Context // ends at Close
	cancel   context.CancelFunc
	wg       sync.WaitGroup

	self       atomic.Pointer[identity]
	peers      atomic.Pointer[map[cluster.NodeID]*peer] // replaced under mu, never modified
	neighbours atomic.Pointer[[]cluster.NodeID]
	guests     connlimit.Limiter // handshakes, and calls until their requests have come
	outbound   sync.Map          // each link's connection, to the link; most peers have none
	kept       keptConns
	starved    atomic.Int32 // see noteLateness
	warnings   rate.Sometimes
	renewed    atomic.Pointer[tls.Config] // as of the last RenewTLS

	level        atomic.Uint32 // see [Transport.SetLevel]
	predecessors atomic.Pointer[[]string]

	mu           sync.Mutex
	inbound      map[source]*inbound
	incarnations map[cluster.NodeID]uint64 // the highest known; see NoteIncarnation
}

// identity is zero until Join.
type identity struct {
	cluster     string
	node        cluster.NodeID
	incarnation uint64
	handler     Handler
}

type peer struct {
	addr    string
	path    path
	trouble trouble
	links   [Calls]link
}

// Listen opens the peer port. Calls are answered at once, frames after [Transport.Join].
func Listen(cfg Config) (*Transport, error) {
	listener, err := socket.Listen(cfg.Listen)
	if err != nil {
		return nil, fmt.Errorf("opening the peer port: %w", err)
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	if cfg.Names == nil {
		cfg.Names = names.New(nil)
	}
	socket.Reserve(reservedFiles)
	t := &Transport{
		cfg:          cfg,
		listener:     listener,
		guests:       connlimit.Limiter{Size: min(maxGuests, connlimit.Share(connlimit.FileLimit()).Within(cfg.GuestMemory).PeerGuests)},
		inbound:      map[source]*inbound{},
		incarnations: map[cluster.NodeID]uint64{},
		warnings:     rate.Sometimes{First: 5, Interval: 5 * time.Second},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.self.Store(&identity{})
	t.renewed.Store(t.tls())
	t.peers.Store(&map[cluster.NodeID]*peer{})
	t.SetNeighbours(nil)
	t.wg.Go(t.accept)
	t.wg.Go(t.watch)
	return t, nil
}

// Addr returns the address of the peer port.
func (t *Transport) Addr() string { return t.listener.Addr().String() }

// Join says who this node is, and lets frames flow to h.
func (t *Transport) Join(clusterName string, self cluster.NodeID, incarnation uint64, h Handler) {
	t.self.Store(&identity{clusterName, self, incarnation, h})
}

// SetPeers gives the address of each node that may be sent to. Frames are
// accepted from any node of the cluster, listed or not.
func (t *Transport) SetPeers(addrs map[cluster.NodeID]string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	old := *t.peers.Load()
	peers := make(map[cluster.NodeID]*peer, len(addrs))
	for id, addr := range addrs {
		p := old[id]
		if p == nil || p.addr != addr {
			p = &peer{addr: addr, trouble: trouble{log: t.cfg.Logger, node: id, addr: addr}}
			for lane := range Calls {
				p.links[lane] = link{t: t, to: id, addr: addr, lane: lane, path: &p.path, trouble: &p.trouble}
			}
		}
		peers[id] = p
	}
	t.peers.Store(&peers)
	for id, p := range old {
		if peers[id] != p {
			p.close()
		}
		if peers[id] == nil {
			delete(t.incarnations, id)
		}
	}
}

// NoteIncarnation refuses lanes from node's processes with lower incarnations. It closes
// those that are open, so that such a process dials again and hears why.
func (t *Transport) NoteIncarnation(node cluster.NodeID, incarnation uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.incarnations[node] = max(t.incarnations[node], incarnation)
	for lane := range Calls {
		if in := t.inbound[source{node, lane}]; in != nil && in.preamble.Incarnation < t.incarnations[node] {
			in.Close()
		}
	}
}

// SetNeighbours names the nodes that share a group with this one, and keeps the slice. An
// election cannot wait for a dial, so their lanes never close for being idle, and never back off.
func (t *Transport) SetNeighbours(nodes []cluster.NodeID) { t.neighbours.Store(&nodes) }

func (p *peer) close() {
	for lane := range Calls {
		p.links[lane].close()
	}
}

// Send sends parts as one frame of at most [MaxFrame] bytes. It never blocks, and
// keeps none of them. The frame is dropped if the lane's queue is full, or the node is
// unknown, cannot be reached or has stopped reading.
func (t *Transport) Send(to cluster.NodeID, lane Lane, parts ...[]byte) {
	if size := sizeOf(parts); size > MaxFrame {
		t.warn("dropped a frame that is too large", "node", to, "bytes", size)
	} else if p := (*t.peers.Load())[to]; p != nil {
		p.links[lane].send(parts)
	}
}

// Backlog returns how many bytes a lane to a node has ever taken, and how many of
// them still wait here: in its queue or in its socket. None count
// as waiting while the node does not read, since they may never arrive.
func (t *Transport) Backlog(to cluster.NodeID, lane Lane) (taken uint64, waiting int) {
	if p := (*t.peers.Load())[to]; p != nil {
		return p.links[lane].backlog()
	}
	return 0, 0
}

// Faults returns how many bytes a lane to a node had taken when it last gave up a
// connection. If the lane has stalled, it also returns for how long, at least, the node has not read.
func (t *Transport) Faults(to cluster.NodeID, lane Lane) (lost uint64, silent time.Duration) {
	if p := (*t.peers.Load())[to]; p != nil {
		return p.links[lane].faults()
	}
	return 0, 0
}

// Undelivered is Backlog for the data lane, but bytes stop waiting only when they have arrived.
// If they are dropped instead, taken starts again from zero.
func (t *Transport) Undelivered(to cluster.NodeID) (taken uint64, waiting int) {
	if p := (*t.peers.Load())[to]; p != nil {
		return p.links[Data].undelivered()
	}
	return 0, 0
}

// SetRoundTrip says how long a round trip to a neighbour takes, so that its lanes do not take that for silence.
func (t *Transport) SetRoundTrip(to cluster.NodeID, trip time.Duration) {
	if p := (*t.peers.Load())[to]; p != nil {
		for lane := range Calls {
			p.links[lane].setTrip(trip)
		}
	}
}

// NewSegments returns how many segments TCP has sent to a node on the control and
// data lanes since the last call, and how many of those it sent again.
func (t *Transport) NewSegments(to cluster.NodeID) (sent, resent int) {
	if p := (*t.peers.Load())[to]; p != nil {
		for _, lane := range []Lane{Control, Data} {
			s, r := p.links[lane].newSegments()
			sent, resent = sent+s, resent+r
		}
	}
	return sent, resent
}

// Close ends every connection, and waits for calls of the Handler and of Serve to return.
func (t *Transport) Close() {
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	t.listener.Close()
	t.kept.close()
	for _, p := range *t.peers.Load() {
		p.close()
	}
	t.wg.Wait()
}

// watch sends the beats that are due, and looks for links that are idle or silent.
func (t *Transport) watch() {
	ticker := time.NewTicker(tick / beatsPerTick)
	defer ticker.Stop()
	for beats := 1; ; beats++ {
		select {
		case <-t.ctx.Done():
			return
		case due := <-ticker.C:
			t.noteLateness(time.Since(due))
		}
		t.mu.Lock()
		for _, in := range t.inbound {
			in.beat()
		}
		t.mu.Unlock()
		if beats%beatsPerTick != 0 {
			continue
		}
		for _, l := range t.outbound.Range {
			l.(*link).checkIdle()
			l.(*link).checkPulse()
			l.(*link).checkPath()
		}
	}
}

// warn logs what others can cause at will, so not too often.
func (t *Transport) warn(msg string, args ...any) {
	t.warnings.Do(func() { t.cfg.Logger.Warn(msg, args...) })
}
