package client_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhoe/verdict/client"
)

// A natClient has connections to each of three nodes, and can lose what comes on them.
type natClient struct {
	*client.Client
	frozen atomic.Bool // no reply is read, though TCP works
	down   atomic.Bool // no new connection opens
	wrap   func(net.Conn) net.Conn

	mu    sync.Mutex
	conns []*net.TCPConn
	dials []time.Time
}

// A natConn has no deadlines, so the client never gives it up for its long silence alone.
type natConn struct {
	*net.TCPConn
	frozen *atomic.Bool
}

func (natConn) SetReadDeadline(time.Time) error { return nil }

func (c natConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.TCPConn.Read(p); err != nil || !c.frozen.Load() {
			return n, err
		}
	}
}

func (c *natClient) dial(ctx context.Context, addr string) (net.Conn, error) {
	c.mu.Lock()
	c.dials = append(c.dials, time.Now())
	c.mu.Unlock()
	if c.down.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.conns = append(c.conns, conn.(*net.TCPConn))
	return c.wrap(natConn{conn.(*net.TCPConn), &c.frozen}), nil
}

// forget has the kernel drop each packet that comes on the open connections.
func (c *natClient) forget(t *testing.T) {
	c.mu.Lock()
	defer c.mu.Unlock()
	program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	for _, conn := range c.conns {
		raw, err := conn.SyscallConn()
		if err == nil { // Control does nothing if the connection is closed
			raw.Control(func(fd uintptr) {
				err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program)
			})
		}
		if err != nil {
			t.Skipf("this machine filters no packets: %v", err)
		}
	}
}

func (c *natClient) dialled() int { return c.dialledBy(time.Now()) }

func (c *natClient) dialledBy(end time.Time) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(slices.DeleteFunc(slices.Clone(c.dials), end.Before))
}

func newNATClient(t *testing.T, connections int) *natClient {
	return newNATClientOn(t, connections, func(conn net.Conn) net.Conn { return conn })
}

func newNATClientOn(t *testing.T, connections int, wrap func(net.Conn) net.Conn) *natClient {
	return newNATClientOf(t, startFake(3, 3), connections, wrap)
}

func newNATClientOf(t *testing.T, f *fakeCluster, connections int, wrap func(net.Conn) net.Conn) *natClient {
	t.Cleanup(f.stop)
	f.elect(1, 2)
	f.elect(2, 3)
	c := &natClient{wrap: wrap}
	var err error
	if c.Client, err = client.Dial(ctx, f.addrs[:1], client.Options{Dial: c.dial, Connections: connections}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	if err := c.Connect(ctx); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestAWriteCommitsThoughAllOpenConnectionsHaveDied(t *testing.T) {
	t.Parallel()
	for _, connections := range []int{1, 3, 32} {
		c := newNATClient(t, connections)
		c.forget(t)
		expect(t, c.Set(ctx, "seat", "ann", 0), client.Committed, true, nil)
	}
}

func TestNodesThatAreAllFrozenGetNoFurtherConnection(t *testing.T) {
	t.Parallel()
	c := newNATClient(t, 1)
	before, began := c.dialled(), time.Now()
	c.frozen.Store(true)
	short, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	expect(t, c.Set(short, "seat", "ann", 0), client.Unknown, false, context.DeadlineExceeded)
	if dials := c.dialledBy(began.Add(1100*time.Millisecond)) - before; dials > 0 { // this goroutine may wake much later
		t.Errorf("%d connections were opened", dials)
	}
}

func TestANetworkThatIsDownIsProbedOnceInTwoSeconds(t *testing.T) {
	t.Parallel()
	c := newNATClient(t, 1)
	before, began := c.dialled(), time.Now()
	c.down.Store(true)
	c.forget(t)
	short, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	expect(t, c.Set(short, "seat", "ann", 0), client.Unknown, false, context.DeadlineExceeded)
	if dials := c.dialled() - before; dials > 1+int(time.Since(began)/(2*time.Second)) {
		t.Errorf("%d connections were opened in %v", dials, time.Since(began))
	}
}

// The first probe meets the outage. If the next came only after ten election timeouts, it would be too late for the write.
func TestAProbeThatFailedIsRepeatedSoonUnderALongElectionTimeout(t *testing.T) {
	t.Parallel()
	f := startFake(3, 3)
	f.layout.Settings.ElectionTimeout = time.Second
	c := newNATClientOf(t, f, 1, func(conn net.Conn) net.Conn { return conn })
	before := c.dialled()
	c.down.Store(true)
	c.forget(t)
	go func() {
		for c.dialled() == before && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(10 * time.Millisecond) // for the dial to see that the network is down
		c.down.Store(false)
	}()
	expect(t, c.Set(ctx, "seat", "ann", 0), client.Committed, true, nil)
}

// On another system too, the client cannot see what TCP has acknowledged.
func TestAWriteCommitsPromptlyThoughItsDeadConnectionsHideTheirSockets(t *testing.T) {
	t.Parallel()
	c := newNATClientOn(t, 1, func(conn net.Conn) net.Conn { return struct{ net.Conn }{conn} })
	c.forget(t)
	short, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
	defer cancel()
	expect(t, c.Set(short, "seat", "ann", 0), client.Committed, true, nil)
}

// The connections die behind a TCP proxy, which goes on acknowledging. To the client, that is just how frozen nodes look.
func TestAWriteCommitsThoughItsConnectionsDiedBehindATCPProxy(t *testing.T) {
	t.Parallel()
	var dead atomic.Bool
	c := newNATClientOn(t, 1, func(conn net.Conn) net.Conn {
		if dead.Load() {
			return conn
		}
		return natConn{conn.(natConn).TCPConn, &dead}
	})
	dead.Store(true)
	if o := c.Set(ctx, "seat", "ann", 0); o.Status != client.Committed {
		t.Errorf("the write has no verdict, though new connections work: %v", o)
	}
}
