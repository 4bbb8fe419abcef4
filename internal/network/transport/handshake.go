package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/connlimit"
	"github.com/tallyhoe/verdict/internal/network/names"
	"github.com/tallyhoe/verdict/internal/network/socket"
)

// maxText bounds a refusal, a verb, or a call's error.
const maxText = 16 << 10

// ErrOtherCluster is the refusal by a node that belongs to another cluster.
var ErrOtherCluster = errors.New("the two nodes belong to different clusters; check the peer addresses and the data folders")

// ErrRefused is wrapped by the failure of a call that a node has turned away.
var ErrRefused = errors.New("refused")

var (
	errSuperseded = errors.New("another process has replaced this one")
	errNotJoined  = errors.New("this node has not joined a cluster yet")
)

// A conn is a connection that has been through the handshake.
type conn struct {
	net.Conn // tcp, or TLS over it
	tcp      *wire
	preamble Preamble
	dialled  *tls.Config // the settings of the handshake, if this end dialled
	release  func()      // see [fastexit.CloseFirst]; nil unless it is a control lane to a neighbour
}

// Close does not say goodbye in TLS, which could block.
func (c *conn) Close() error {
	if c.release != nil {
		c.release()
	}
	return c.tcp.Close()
}

// dial does the dialler's part of the handshake, all but [conn.confirm].
func (t *Transport) dial(ctx context.Context, addr string, to cluster.NodeID, lane Lane) (*conn, error) {
	return t.dialWatched(ctx, addr, to, lane, func() {})
}

// dialWatched is dial, and calls reached when a machine has taken the connection.
func (t *Transport) dialWatched(ctx context.Context, addr string, to cluster.NodeID, lane Lane, reached func()) (*conn, error) {
	self := t.self.Load()
	if lane != Calls && self.node == 0 {
		return nil, errNotJoined
	}
	return names.Dialer[*conn]{
		Resolver:    t.cfg.Names,
		AwaitLookup: lane == Calls,
		Connect: func(ctx context.Context, record string) (*conn, error) {
			return t.dialRecord(ctx, record, Preamble{Lane: lane, Levels: t.levels(lane), TLS: t.cfg.TLS != nil, From: self.node, To: to, Cluster: self.cluster, Incarnation: self.incarnation}, reached)
		},
		Close: func(c *conn) { c.Close() },
	}.Dial(ctx, addr)
}

// dialRecord is dial for an address that needs no look-up.
func (t *Transport) dialRecord(ctx context.Context, addr string, p Preamble, reached func()) (*conn, error) {
	tcp, err := names.TCP(ctx, addr)
	if err != nil {
		return nil, err
	}
	reached()
	sock := &wire{Conn: socket.New(tcp.(*net.TCPConn))}
	c := &conn{Conn: sock, tcp: sock, preamble: p}
	stop := context.AfterFunc(ctx, func() { c.Close() })
	err = c.introduce(addr, t.tls())
	if err == errSucceeded && t.cfg.Succeeded != nil {
		t.cfg.Succeeded(addr)
	}
	if !stop() {
		err = fmt.Errorf("no answer from %s: %w", addr, ctx.Err())
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	sock.path.Store(new(path))
	return c, nil
}

func (c *conn) introduce(addr string, cfg *tls.Config) error {
	if _, err := c.Write(c.preamble.Bytes()); err != nil {
		return err
	}
	why, err := readFrame(c, nil, maxText)
	switch {
	case errors.Is(err, errDamaged):
		return fmt.Errorf("%s is not the peer port of a Verdict node", addr)
	case err != nil:
		return fmt.Errorf("no answer from %s: %w", addr, err)
	case string(why) == ErrOtherCluster.Error():
		return fmt.Errorf("%w by %s: %w", ErrRefused, addr, ErrOtherCluster)
	case string(why) == errSuperseded.Error():
		return fmt.Errorf("%w by %s: %w", ErrRefused, addr, errSuperseded)
	case string(why) == errNotJoined.Error(): // it soon will have
		return errNotJoined
	case string(why) == errSucceeded.Error():
		if err := c.secure(addr, cfg); err != nil {
			return err
		}
		return c.hearSuccessor(addr)
	case len(why) > 0:
		return fmt.Errorf("%w by %s: %s", ErrRefused, addr, why)
	}
	return c.secure(addr, cfg)
}

// secure does the dialler's part of the TLS handshake, if there is one.
func (c *conn) secure(addr string, cfg *tls.Config) error {
	if cfg == nil {
		return nil
	}
	if cfg.ServerName == "" {
		cfg = cfg.Clone()
		cfg.ServerName = names.Host(addr)
	}
	secure := tls.Client(&socket.Gatherer{Conn: c.tcp}, cfg)
	c.Conn, c.dialled = secure, cfg
	if err := secure.Handshake(); err != nil {
		return fmt.Errorf("%w: TLS with %s: %w", ErrRefused, addr, err)
	}
	return nil
}

// confirm commits to c. Only now does it replace its lane's earlier connection,
// so the abandoned dials that wait for a paused node disturb nothing when it wakes.
func (c *conn) confirm() error {
	_, err := c.Write(c.preamble.Bytes())
	return err
}

// greet does the listener's part of the handshake.
func (t *Transport) greet(tcp *net.TCPConn) (*conn, error) {
	p, err := ReadPreamble(tcp)
	if err == nil {
		err = t.vet(p)
	}
	var word []byte // of a successor
	if err == errSucceeded {
		word = []byte(err.Error())
	} else if err != nil {
		refuse(tcp, err)
		return nil, err
	}
	if err := writeFrames(tcp, word); err != nil {
		return nil, err
	}
	sock := &wire{Conn: socket.New(tcp)}
	c := &conn{Conn: sock, tcp: sock, preamble: p}
	if p.TLS {
		c.Conn = tls.Server(connlimit.LimitInput(sock), t.tls())
	}
	again, err := ReadPreamble(c)
	connlimit.Lift(c.Conn)
	sock.path.Store(new(path))
	if err == nil && again != p {
		err = errors.New("the preamble was altered on its way")
	}
	if err == nil && word != nil {
		err = cmp.Or(writeFrames(c, word), errSucceeded)
	}
	return c, err
}

// vet says why p is not welcome, if it is not.
func (t *Transport) vet(p Preamble) error {
	self := t.self.Load()
	switch {
	case p.TLS && t.cfg.TLS == nil:
		return errors.New("the caller uses TLS between nodes and this node does not")
	case !p.TLS && t.cfg.TLS != nil:
		return errors.New("this node requires TLS between nodes")
	case t.succeeds(p):
		return errSucceeded
	case p.Lane == Calls && (p.Cluster == "" || self.cluster == ""):
		return nil
	case self.cluster == "":
		return errNotJoined
	case p.Cluster != self.cluster:
		return ErrOtherCluster
	case (p.Lane != Calls || p.To != 0) && p.To != self.node:
		return fmt.Errorf("the caller wants node %d and this is node %d; check the peer addresses", p.To, self.node)
	case p.From == 0:
		return errStranger
	case p.Lane != Calls && t.superseded(p): // by a call it can still find that out
		return errSuperseded
	case p.Levels.Newest < t.levels(p.Lane).Oldest:
		return fmt.Errorf("the cluster is at level %d, which the caller does not support; upgrade it", t.level.Load())
	}
	return nil
}

// superseded reports whether p's sender is known to have a higher incarnation.
// The two would otherwise take the lanes from each other, and lose frames each time.
func (t *Transport) superseded(p Preamble) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return p.Incarnation < t.incarnations[p.From]
}

// refuse says why. It then reads a little, since closing with input unread
// resets the connection, and the reason might be lost.
func refuse(tcp *net.TCPConn, why error) {
	tcp.SetDeadline(time.Now().Add(tick))
	if writeFrames(tcp, []byte(why.Error())) == nil && tcp.CloseWrite() == nil {
		io.CopyN(io.Discard, tcp, maxText)
	}
}
