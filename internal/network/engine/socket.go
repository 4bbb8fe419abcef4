package engine

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"github.com/tallyhoe/verdict/internal/network/names"
	"github.com/tallyhoe/verdict/internal/network/resp"
	rawsocket "github.com/tallyhoe/verdict/internal/network/socket"
)

// A socket is a connection to a node, read a reply at a time.
type socket struct {
	net.Conn
	buf      []byte
	unread   []byte    // the end of what buf holds
	received int64     // bytes, in all
	filled   bool      // the latest read had no room to spare
	needed   time.Time // when more than ampleReadBuffer was last in use

	greeted string     // the last reply to the greeting
	clock   *nodeClock // nil unless this is a proxy's

	partial func(size int) // if set, it is told when a read leaves a reply incomplete
}

// The read buffer starts small, for a process with thousands of quiet
// connections, and grows while reads fill it.
const (
	leastReadBuffer = 2 << 10
	ampleReadBuffer = 256 << 10
)

// next returns the next reply or push, which is valid until the next call.
func (s *socket) next() (resp.Reply, error) {
	for hasRead := false; ; hasRead = true {
		n, err := resp.ReplySize(s.unread)
		if n > 0 {
			reply := s.unread[:n]
			s.unread = s.unread[n:]
			return reply, nil
		}
		if err == nil {
			if hasRead && s.partial != nil {
				s.partial(len(s.unread))
			}
			err = s.fill(s.Read)
		}
		if err != nil {
			return nil, err
		}
	}
}

// buffered is next without waiting. It returns nil if no whole reply has arrived.
func (s *socket) buffered() resp.Reply {
	n, _ := resp.ReplySize(s.unread) // next meets any error again
	if n <= 0 {
		return nil
	}
	reply := s.unread[:n]
	s.unread = s.unread[n:]
	return reply
}

// arrived is next with one read, which does not wait. It returns nil if that completes no reply.
func (s *socket) arrived() (resp.Reply, error) {
	before := s.received
	err := s.fill(func(b []byte) (int, error) { return rawsocket.ReadArrived(s.Conn, b) })
	if err != nil || s.received == before {
		return nil, err
	}
	reply := s.buffered()
	if reply != nil {
		return reply, nil
	}
	s.partial(len(s.unread))
	_, err = resp.ReplySize(s.unread)
	return nil, err
}

// Close does not say goodbye in TLS if it can help it. That could wait for a full socket, and an offer would wait with it.
func (s *socket) Close() error {
	if tcp := rawsocket.Below(s.Conn); tcp != nil {
		return tcp.Close()
	}
	return s.Conn.Close()
}

func (s *socket) fill(read func([]byte) (int, error)) error {
	held := len(s.unread)
	switch {
	case held == len(s.buf) || s.filled && len(s.buf) < ampleReadBuffer:
		s.buf = make([]byte, max(2*len(s.buf), leastReadBuffer))
	case held == 0 && len(s.buf) > ampleReadBuffer && !s.keepsLargeBuffer():
		s.buf = make([]byte, ampleReadBuffer)
	}
	copy(s.buf, s.unread)
	n, err := read(s.buf[held:])
	s.unread, s.filled = s.buf[:held+n], held+n == len(s.buf)
	s.received += int64(n)
	if len(s.unread) > ampleReadBuffer {
		s.needed = time.Now()
	}
	if n > 0 {
		return nil
	}
	return err
}

// keepsLargeBuffer reports whether another large value is likely. Growing the buffer again would cost more than reading it.
func (s *socket) keepsLargeBuffer() bool {
	const largest, keptFor = 4 << 20, time.Second
	return len(s.buf) <= largest && time.Since(s.needed) < keptFor
}

// open connects to a node, introduces the client, and sends any further commands.
func open(ctx context.Context, addr string, o *Options, further ...[]string) (*socket, error) {
	return atAnyRecord(ctx, addr, o, func(ctx context.Context, record string) (*socket, error) {
		return openRecord(ctx, record, o, further)
	}, closeSocket)
}

func closeSocket(s *socket) { s.Close() }

// atAnyRecord returns the first result that try gets at one of addr's records. A caller's own Dial is given names as they are.
func atAnyRecord[T any](ctx context.Context, addr string, o *Options, try func(context.Context, string) (T, error), discard func(T)) (T, error) {
	if o.Dial != nil {
		return try(ctx, addr)
	}
	result, err := names.Dialer[T]{Resolver: o.Names, Connect: try, Close: discard}.Dial(ctx, addr)
	if _, untried := err.(*net.DNSError); untried {
		err = fmt.Errorf("cannot reach a node at %s: %w", addr, err)
	}
	return result, err
}

func openRecord(ctx context.Context, addr string, o *Options, further [][]string) (*socket, error) {
	if o.Refresh != nil {
		o = new(*o)
		if err := o.Refresh(o); err != nil {
			return nil, err
		}
	}
	nc, err := dial(ctx, addr, o)
	if err != nil {
		return nil, fmt.Errorf("cannot reach a node at %s: %w", addr, err)
	}
	greeting := [][]string{{"HELLO", "3"}}
	if o.Password != "" {
		greeting[0] = append(greeting[0], "AUTH", cmp.Or(o.Username, "default"), o.Password)
	}
	greeting = append(greeting, further...)
	s := &socket{Conn: rawsocket.Wrap(nc)}
	last, err := s.converse(ctx, greeting...)
	s.greeted = string(last.Text)
	if err == nil && o.Cluster != "" {
		err = s.checkCluster(ctx, o.Cluster)
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("greeting the node at %s: %w", addr, err)
	}
	s.greeted = string(last.Text)
	return s, nil
}

func dial(ctx context.Context, addr string, o *Options) (nc net.Conn, err error) {
	if o.ConnectTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, o.ConnectTimeout)
		defer cancel()
	}
	connect := o.Dial
	if connect == nil {
		connect = names.TCP
	}
	if o.redialEvery > 0 {
		nc, err = redial(ctx, o.redialEvery, func(ctx context.Context) (net.Conn, error) { return connect(ctx, addr) })
	} else {
		nc, err = connect(ctx, addr)
	}
	if err != nil || o.TLS == nil {
		return nc, err
	}
	config := o.TLS
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName = names.Host(addr)
	}
	return tls.Client(&rawsocket.Gatherer{Conn: rawsocket.Wrap(nc)}, config), nil
}

// converse sends commands together, and returns the first token of the last reply.
// If ctx ends, it closes the socket.
func (s *socket) converse(ctx context.Context, commands ...[]string) (last resp.Token, err error) {
	stop := context.AfterFunc(ctx, func() { s.Close() })
	defer func() {
		if !stop() {
			err = ctx.Err()
		}
	}()
	var out []byte
	for _, words := range commands {
		out = appendCommand(out, words...)
	}
	if _, err := s.Write(out); err != nil {
		return last, err
	}
	for range commands {
		reply, err := s.next()
		if err != nil {
			return last, err
		}
		last = reply.Next()
		if last.IsError() {
			return last, ServerError(last.Text)
		}
	}
	return last, nil
}

// callOnce sends one command to the node at addr, returns its string reply, and closes the socket.
func (s *socket) callOnce(ctx context.Context, addr string, words ...string) ([]byte, error) {
	defer s.Close()
	return s.call(ctx, addr, words)
}

func (s *socket) call(ctx context.Context, addr string, words []string) ([]byte, error) {
	reply, err := s.converse(ctx, words)
	if _, said := err.(ServerError); err != nil && !said {
		return nil, fmt.Errorf("waiting for the node at %s: %w", addr, err)
	} else if err != nil {
		return nil, err
	}
	return bytes.Clone(reply.Text), nil
}

// Admin sends an administrative verb to the one node at addr, and returns its JSON reply.
func Admin(ctx context.Context, addr string, o Options, verb string, arg []byte) ([]byte, error) {
	s, err := openForVerbs(ctx, addr, new(o.withNames()))
	if err != nil {
		return nil, err
	}
	return s.callOnce(ctx, addr, adminWords(verb, arg)...)
}

func adminWords(verb string, arg []byte) []string {
	if arg == nil {
		return []string{"VERDICT", verb}
	}
	return []string{"VERDICT", verb, string(arg)}
}
