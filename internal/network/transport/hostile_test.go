package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func mutualTLS(t *testing.T) *tls.Config {
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	cert, _ := x509.ParseCertificate(der)
	pool := x509.NewCertPool()
	pool.AddCert(cert)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		RootCAs:      pool,
		ClientCAs:    pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

func connect(t testing.TB, addr string, input []byte) *net.TCPConn {
	t.Helper()
	c, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	c.SetDeadline(time.Now().Add(testTimeout))
	c.Write(input)
	return c.(*net.TCPConn)
}

// opening returns what a dialler sends for a connection that carries payloads.
func opening(p Preamble, payloads ...[]byte) []byte {
	b := bytes.NewBuffer(bytes.Repeat(p.Bytes(), 2))
	writeFrames(b, payloads...)
	return b.Bytes()
}

func TestRefusals(t *testing.T) {
	var log bytes.Buffer
	n := start(t, 2, Config{Logger: slog.New(slog.NewTextHandler(&log, nil))})
	tooNew := Preamble{From: 1, To: 2, Cluster: "c"}.Bytes()
	tooNew[4]++
	for range 10 {
		for want, input := range map[string][]byte{
			"clients connect to its --addr": []byte("PING\r\n"),
			"upgrade the older":             tooNew,
			"different clusters":            Preamble{From: 1, To: 2, Cluster: "d"}.Bytes(),
			"and the data folders":          Preamble{Lane: Calls, From: 1, Cluster: "e"}.Bytes(),
			"wants node 3":                  Preamble{From: 1, To: 3, Cluster: "c"}.Bytes(),
			"uses TLS":                      Preamble{TLS: true, From: 1, To: 2, Cluster: "c"}.Bytes(),
		} {
			if reply, _ := io.ReadAll(connect(t, n.Addr(), input)); !strings.Contains(string(reply), want) {
				t.Fatalf("got %q, want %q", reply, want)
			}
		}
	}
	n.Close()
	if lines := strings.Count(log.String(), "\n"); lines == 0 || lines > 10 {
		t.Errorf("60 refusals made %d lines of log", lines)
	}
}

func TestIdlersCannotKeepAPeerOut(t *testing.T) {
	a, b := pair(t, Config{})
	for range maxGuests + 10 {
		connect(t, b.Addr(), nil)
	}
	sendUntilHeard(t, a, b, "excuse me")
	if n := b.guests.Len(); n > maxGuests {
		t.Errorf("%d connections are held", n)
	}
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	var b bytes.Buffer
	writeFrames(&b, []byte("seat 14C"))
	for bit := range b.Len() * 8 {
		damaged := append(bytes.Clone(b.Bytes()), make([]byte, 1024)...)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := readFrame(bytes.NewReader(damaged), nil, MaxFrame); err == nil {
			t.Errorf("bit %d went unnoticed", bit)
		}
	}
	if _, err := readFrame(bytes.NewReader(make([]byte, 64)), nil, MaxFrame); err == nil {
		t.Error("zeroes passed for a frame")
	}
}

// A blackhole is a proxy. A connection that is open at any time during an odd
// era never carries another byte, and is never closed.
type blackhole struct {
	net.Listener
	era       atomic.Int32
	swallowed chan struct{} // a connection was made in an odd era
}

func (p *blackhole) run(target string) {
	for {
		from, err := p.Accept()
		if err != nil {
			return
		}
		defer from.Close()
		to, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer to.Close()
		era := p.era.Load()
		if era%2 == 1 {
			p.swallowed <- struct{}{}
			continue
		}
		go p.pump(from, to, era)
		go p.pump(to, from, era)
	}
}

func (p *blackhole) pump(from, to net.Conn, era int32) {
	buf := make([]byte, 4096)
	for {
		n, err := from.Read(buf)
		if err != nil || p.era.Load() != era {
			return
		}
		to.Write(buf[:n])
	}
}

// connectThroughBlackhole makes a reach b by a proxy, and waits until a frame has come through.
func connectThroughBlackhole(t *testing.T, a, b *testNode) *blackhole {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	proxy := &blackhole{Listener: listener, swallowed: make(chan struct{}, 1000)}
	go proxy.run(b.Addr())
	a.SetPeers(map[cluster.NodeID]string{2: proxy.Addr().String()})
	sendUntilHeard(t, a, b, "before")
	return proxy
}

func TestSilentConnectionIsReplacedWithoutAlarm(t *testing.T) {
	a, b := pair(t, Config{})
	proxy := connectThroughBlackhole(t, a, b)

	proxy.era.Add(1)
	for dials, deadline := 0, time.After(testTimeout); dials < 2; {
		a.Send(2, Control, []byte("lost"))
		select {
		case <-proxy.swallowed:
			dials++
		case <-deadline:
			t.Fatal("the silence was not noticed")
		case <-time.After(10 * time.Millisecond):
		}
	}
	proxy.era.Add(1)
	sendUntilHeard(t, a, b, "after")
}

func TestNothingIsQueuedForAPeerThatHasStoppedReading(t *testing.T) {
	l := &link{lane: Control, out: &outbound{conn: new(conn), flushing: true}}
	l.send([][]byte{[]byte("soon after")})
	queued := len(l.queue)
	l.silence.Store(silenceLimit)
	l.send([][]byte{[]byte("stale")})
	if queued == 0 || len(l.queue) != queued {
		t.Errorf("%d bytes waited before the silence was noticed, and %d after", queued, len(l.queue))
	}
}

func TestAbandonedDialDisturbsNothing(t *testing.T) {
	a, b := pair(t, Config{})
	a.Send(2, Control, []byte("one"))
	b.next(t)
	stale := connect(t, b.Addr(), Preamble{From: 1, To: 2, Cluster: "c"}.Bytes())
	stale.CloseWrite()
	io.ReadAll(stale)
	a.Send(2, Control, []byte("two"))
	if e := b.next(t); string(e.frame) != "two" {
		t.Fatalf("got %+v", e)
	}
}

// FuzzPeerPort checks that whatever is sent, the node hangs up and lives on.
func FuzzPeerPort(f *testing.F) {
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Add(opening(Preamble{Lane: Data, From: 1, To: 2, Cluster: "c"}, []byte("one"), nil, []byte("poison")))
	f.Add(opening(Preamble{Lane: Calls}, []byte("echo"), []byte("body")))
	f.Add(append(opening(Preamble{From: 1, To: 2, Cluster: "c"}), 0xff, 0xff, 0xff, 3, 0, 0, 0, 0))
	n := start(f, 2, Config{})
	n.Join("c", 2, 0, deaf{})
	f.Fuzz(func(t *testing.T, input []byte) {
		if p, err := ReadPreamble(bytes.NewReader(input)); err == nil {
			if again, _ := ReadPreamble(bytes.NewReader(p.Bytes())); again != p {
				t.Fatalf("%+v became %+v", p, again)
			}
		}
		c := connect(t, n.Addr(), input)
		c.SetLinger(0)
		c.CloseWrite()
		if _, err := io.ReadAll(c); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the node did not hang up")
		}
	})
}

type deaf struct{}

func (deaf) Deliver(cluster.NodeID, Lane, []byte) error { return nil }
func (deaf) Down(cluster.NodeID)                        {}

func TestALongRoundTripIsNotTakenForSilence(t *testing.T) {
	const trip = 600 * time.Millisecond
	a, _ := pair(t, Config{})
	a.SetRoundTrip(2, trip)
	l := &link{t: a.Transport, lane: Control, out: &outbound{conn: new(conn), flushing: true}, stopDialling: func() {}}
	l.tripTicks.Store((*a.peers.Load())[2].links[Control].tripTicks.Load())
	taken := func() bool {
		queued := len(l.queue)
		l.send([][]byte{[]byte("frame")})
		return len(l.queue) > queued
	}

	// The first tick can come at once, and the peer beats up to a tick after a frame has come.
	taken()
	for passed := time.Duration(0); passed < trip+tick; passed += tick {
		if l.checkPulse(); !taken() {
			t.Fatalf("a frame was dropped after %v", passed)
		}
	}
	if l.checkPulse(); taken() {
		t.Error("frames are still taken when the beat is overdue")
	}
}

// A sender that believed in such a backlog would wait for it for ever.
func TestAPeerThatHasStoppedReadingHasNoBacklog(t *testing.T) {
	a, b := pair(t, Config{})
	a.Send(2, Control, nil)
	b.next(t)
	used := a.linkTo(Control)
	used.mu.Lock()
	c := used.out.conn
	used.mu.Unlock()
	l := &link{lane: Data, out: &outbound{conn: c, flushing: true}}
	l.send([][]byte{make([]byte, 1<<20)})
	if taken, waiting := l.backlog(); taken != headerSize+1<<20 || waiting < int(taken) {
		t.Errorf("the lane has taken %d bytes, and %d wait", taken, waiting)
	}
	l.silence.Store(silenceLimit)
	if _, waiting := l.backlog(); waiting != 0 {
		t.Errorf("%d bytes wait for a peer that does not read", waiting)
	}
}

// The monitor takes the bytes that stop waiting for the lane's speed.
func TestBytesThatNeverArriveDoNotCountAsDelivered(t *testing.T) {
	for name, lose := range map[string]func(*link){
		"the peer stops reading": func(l *link) { l.silence.Store(silenceLimit) },
		"the connection ends":    func(l *link) { l.drop(l.out) },
	} {
		a, b := pair(t, Config{})
		a.Send(2, Control, nil)
		b.next(t)
		used := a.linkTo(Control)
		used.mu.Lock()
		c := used.out.conn
		used.mu.Unlock()
		l := &link{t: a.Transport, lane: Data, out: &outbound{conn: c, flushing: true}}
		l.send([][]byte{make([]byte, 1<<20)})
		lose(l)
		if taken, waiting := l.undelivered(); int(taken) > waiting {
			t.Errorf("%s: %d bytes count as delivered", name, int(taken)-waiting)
		}
	}

	// Another test's node may take a port that has been freed. That of a connection stays taken, and refuses dials too.
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	down, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer down.Close()
	a := start(t, 1, Config{})
	a.SetPeers(map[cluster.NodeID]string{2: down.LocalAddr().String()})
	a.Send(2, Data, make([]byte, 1<<20))
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(time.Millisecond) {
		if taken, waiting := a.Undelivered(2); int(taken) > waiting {
			t.Fatalf("the peer is down: %d bytes count as delivered", int(taken)-waiting)
		} else if waiting == 0 {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("the dial never failed")
		}
	}
}

func always(cfg *tls.Config) func() *tls.Config { return func() *tls.Config { return cfg } }

// The proxy's machine acknowledges everything, as that of a slow peer does.
func TestALargeClustersLinkIsPatientWithASlowPeerButNotForEver(t *testing.T) {
	a, b := pair(t, Config{})
	proxy := connectThroughBlackhole(t, a, b)
	addrs := map[cluster.NodeID]string{}
	for id := range cluster.NodeID(2 * meshed) {
		addrs[id+2] = a.linkTo(Control).addr
	}
	a.SetPeers(addrs)
	a.neighbours.Store(new([]cluster.NodeID))
	l := a.linkTo(Control)

	proxy.era.Add(1)
	for began := time.Now(); l.excused.Load() < 2*silenceLimit; time.Sleep(10 * time.Millisecond) {
		if a.Send(2, Control, []byte("lost")); l.silent() || time.Since(began) > testTimeout {
			t.Fatalf("silent is %v after %d excused ticks", l.silent(), l.excused.Load())
		}
	}
	l.excused.Store(maxExcused)
	for began := time.Now(); !l.silent(); time.Sleep(10 * time.Millisecond) {
		if a.Send(2, Control, []byte("lost")); time.Since(began) > testTimeout {
			t.Fatal("the silence was not noticed")
		}
	}
	proxy.era.Add(1)
	sendUntilHeard(t, a, b, "after")
}
