package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/network/socket"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A Crowd is the Target that reaches Verdict as simple gateways would: many
// ordinary connections, shared evenly among the nodes, each with one request in
// flight. Any connection takes any key. When its answer is lost, late or
// indefinite, it moves to the next node and sends the same request again.
type Crowd struct {
	cfg   CrowdConfig
	close context.CancelFunc
	conns sync.WaitGroup

	// One of these is empty. Thousands of goroutines that selected on one channel
	// would spend more time on its lock than on their sockets.
	mu      sync.Mutex
	idle    []*plainConn
	waiting []*plainRequest // at most as many as the sale has in flight
}

// CrowdConfig describes a Crowd.
type CrowdConfig struct {
	Addrs       []string // of all nodes
	Groups      int
	Connections int
	Resends     int            // of each request
	Options     client.Options // of which Timeout, TLS and the credentials apply
}

type plainRequest struct {
	call  *Call
	write bool
	wire  []byte
}

// NewCrowd opens all of the connections.
func NewCrowd(ctx context.Context, cfg CrowdConfig) (*Crowd, error) {
	life, cancel := context.WithCancel(context.WithoutCancel(ctx))
	c := &Crowd{cfg: cfg, close: cancel}
	dialers, ctx := errgroup.WithContext(ctx)
	dialers.SetLimit(64) // stay within the nodes' listen queues
	for i := range cfg.Connections {
		dialers.Go(func() error {
			conn := &plainConn{crowd: c, node: i, life: life, next: make(chan *plainRequest, 1)}
			if err := conn.dial(ctx); err != nil {
				return fmt.Errorf("opening connection %d of %d: %w", i+1, cfg.Connections, err)
			}
			c.conns.Go(conn.serve)
			return nil
		})
	}
	if err := dialers.Wait(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Groups implements [Target].
func (c *Crowd) Groups() int { return c.cfg.Groups }

// Send implements [Target].
func (c *Crowd) Send(cmd *Command, call *Call) {
	r, _ := call.Scratch.(*plainRequest)
	if r == nil {
		r = &plainRequest{call: call}
		call.Scratch = r
	}
	r.wire, r.write = r.wire[:0], cmd.Kind != Read
	n := 0
	word := func(w string) { r.wire, n = resp.AppendBulk(r.wire, w), n+1 }
	bytes := func(b []byte) { r.wire, n = resp.AppendBulk(r.wire, b), n+1 }
	if r.write {
		id := client.NewID()
		call.ID = history.ID(id)
		word("REQ")
		word(id.String())
	}
	cmd.spell(word, bytes, bytes)
	r.wire = slices.Insert(r.wire, 0, resp.AppendArray(make([]byte, 0, 8), n)...)

	c.mu.Lock()
	if len(c.idle) == 0 {
		c.waiting = append(c.waiting, r)
		c.mu.Unlock()
		return
	}
	conn := c.idle[0]
	c.idle = c.idle[1:]
	c.mu.Unlock()
	conn.next <- r
}

// requestFor returns p's next request, or nil once the crowd is closed.
func (c *Crowd) requestFor(p *plainConn) (r *plainRequest) {
	c.mu.Lock()
	switch {
	case p.life.Err() != nil:
	case len(c.waiting) > 0:
		r, c.waiting = c.waiting[0], c.waiting[1:]
	default:
		c.idle = append(c.idle, p)
		c.mu.Unlock()
		return <-p.next
	}
	c.mu.Unlock()
	return r
}

// Close closes the connections, and finishes no more calls.
func (c *Crowd) Close() {
	c.close()
	c.mu.Lock()
	for _, conn := range c.idle {
		close(conn.next)
	}
	c.idle = nil
	c.mu.Unlock()
	c.conns.Wait()
}

type plainConn struct {
	crowd *Crowd
	life  context.Context
	next  chan *plainRequest
	node  int
	conn  net.Conn    // nil while there is none
	keep  func() bool // stops conn from being closed when life ends
	in    []byte
}

const redialPause = 10 * time.Millisecond

func (p *plainConn) serve() {
	for r := p.crowd.requestFor(p); r != nil; r = p.crowd.requestFor(p) {
		answer := p.attempt(r)
		for n := 0; n < p.crowd.cfg.Resends && indefinite(answer) && sleep.For(p.life, redialPause); n++ {
			answer = p.attempt(r)
		}
		r.call.Finish(answer)
	}
}

func indefinite(a Answer) bool {
	return a.Kind == history.NoAnswer || a.Kind == history.Unknown || a.Kind == history.Refused
}

func (p *plainConn) attempt(r *plainRequest) (a Answer) {
	var reply resp.Reply
	var err error
	if p.conn == nil {
		err = p.dial(p.life)
	}
	if err == nil {
		reply, err = p.exchange(r.wire)
	}
	if err != nil {
		a = Answer{Kind: history.NoAnswer, Reason: err.Error()}
	} else {
		a = r.interpret(reply)
	}
	if indefinite(a) {
		p.hangUp()
		p.node++
	}
	return a
}

func (p *plainConn) dial(ctx context.Context) (err error) {
	o, addrs := &p.crowd.cfg.Options, p.crowd.cfg.Addrs
	dialer := &net.Dialer{Timeout: max(o.Timeout, time.Second)}
	dial := dialer.DialContext
	if o.TLS != nil {
		dial = (&tls.Dialer{NetDialer: dialer, Config: o.TLS}).DialContext
	}
	conn, err := dial(ctx, "tcp", addrs[p.node%len(addrs)])
	if err != nil {
		return err
	}
	p.conn, p.keep = socket.Wrap(conn), context.AfterFunc(p.life, func() { conn.Close() })
	if o.Password == "" {
		return nil
	}
	auth := resp.AppendArray(nil, 3)
	for _, arg := range []string{"AUTH", cmp.Or(o.Username, "default"), o.Password} {
		auth = resp.AppendBulk(auth, arg)
	}
	reply, err := p.exchange(auth)
	if t := reply.Next(); t.IsError() {
		return errors.New(string(t.Text))
	}
	return err
}

func (p *plainConn) hangUp() {
	if p.conn != nil {
		p.keep()
		p.conn.Close()
		p.conn = nil
	}
}

func (p *plainConn) exchange(wire []byte) (resp.Reply, error) {
	p.conn.SetDeadline(time.Now().Add(p.crowd.cfg.Options.Timeout))
	if _, err := p.conn.Write(wire); err != nil {
		return nil, err
	}
	for p.in = p.in[:0]; ; {
		p.in = slices.Grow(p.in, 1024)
		n, err := p.conn.Read(p.in[len(p.in):cap(p.in)])
		if err != nil {
			return nil, err
		}
		p.in = p.in[:len(p.in)+n]
		if size, err := resp.ReplySize(p.in); size > 0 || err != nil {
			return p.in, err
		}
	}
}

func (r *plainRequest) interpret(reply resp.Reply) Answer {
	first := reply.Next()
	switch {
	case first.IsError() && client.ServerError(first.Text).Code() == "REFUSED":
		return Answer{Kind: history.Refused, Reason: string(first.Text)}
	case first.IsError():
		return Answer{Kind: history.Failed, Reason: string(first.Text)}
	case r.write:
		return interpretVerdict(reply)
	case first.Kind != '*':
		r.call.Saw(first.Text)
	default:
		for range first.N {
			r.call.Saw(reply.Next().Text)
		}
	}
	return Answer{Kind: history.Served}
}

func interpretVerdict(reply resp.Reply) Answer {
	switch verdict := reply.Next().Text; string(verdict) {
	case "committed":
		p := history.Position{Group: uint32(reply.Next().N), Term: uint64(reply.Next().N), Index: uint64(reply.Next().N), Offset: uint32(reply.Next().N)}
		result := reply.Next()
		return Answer{Kind: history.Committed, Position: p, Won: result.Kind == '+' || result.Kind == ':' && result.N != 0}
	case "not-applied":
		return Answer{Kind: history.NotApplied, Reason: string(reply.Next().Text)}
	case "unknown":
		return Answer{Kind: history.Unknown, Reason: string(reply.Next().Text)}
	default:
		return Answer{Kind: history.Failed, Reason: fmt.Sprintf("%q is not a verdict", verdict)}
	}
}
