package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/textfile"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func load(dir, name string) (*Node, error) {
	ca, _ := Paths(dir, Authority)
	cert, key := Paths(dir, name)
	n := new(Node)
	return n, n.Load(textfile.Read, ca, cert, key, "localhost")
}

func newNode(t testing.TB, dir string) *Node {
	must(t, Issue(dir, "n1", nil, time.Hour))
	n, err := load(dir, "n1")
	must(t, err)
	return n
}

// shake returns the errors of both ends.
func shake(t testing.TB, dialler, listener *tls.Config) error {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	a, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	defer a.Close()
	b, err := l.Accept()
	must(t, err)
	defer b.Close()

	dialler = dialler.Clone()
	dialler.ServerName = "localhost"
	accepted := make(chan error)
	go func() { accepted <- tls.Server(b, listener).Handshake() }()
	return errors.Join(tls.Client(a, dialler).Handshake(), <-accepted)
}

func TestOnlyANodeIsAPeer(t *testing.T) {
	dir := t.TempDir()
	node := newNode(t, dir)
	must(t, shake(t, node.Peer(), node.Peer()))

	// The same authority, hosts and uses: all that it lacks is the mark of a node.
	ca, err := authority(dir, filepath.Join(dir, "ca.key"))
	must(t, err)
	must(t, sign(dir, "gateway", &x509.Certificate{
		DNSNames:    []string{"localhost"},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, time.Hour, &ca))
	pair, err := tls.LoadX509KeyPair(Paths(dir, "gateway"))
	must(t, err)
	gateway := &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: node.current.Load().base.RootCAs}

	_, atStart := load(dir, "gateway")
	for when, err := range map[string]error{
		"dialling": shake(t, gateway, node.Peer()), "listening": shake(t, node.Peer(), gateway), "starting": atStart,
	} {
		if err == nil || !strings.Contains(err.Error(), "not a node's") {
			t.Errorf("%s: got %v", when, err)
		}
	}
}

func TestHandshakeThatWouldWaitTooLongIsRefused(t *testing.T) {
	node := newNode(t, t.TempDir())
	pace := newPace(clientsPart)
	port := node.paced(pace)
	must(t, shake(t, node.current.Load().base, port))
	for pace.Reserve().Delay() < time.Minute {
	}
	if shake(t, node.current.Load().base, port) == nil {
		t.Error("a handshake went ahead of a minute's queue")
	}
}

// Both ports are asked to begin handshakes as fast as they will.
func TestThePortsTogetherKeepToTheRateOfHandshakes(t *testing.T) {
	node := newNode(t, t.TempDir())
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const lasting = time.Second
		var begun atomic.Int64
		var wg sync.WaitGroup
		for _, port := range []*tls.Config{node.Clients(), node.Web()} {
			pace := port.GetConfigForClient
			port.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				for began := time.Now(); time.Since(began) < lasting; begun.Add(1) {
					pace(hello)
				}
				return nil, errors.New("enough")
			}
			a, b := net.Pipe()
			wg.Go(func() { tls.Client(a, &tls.Config{ServerName: "localhost"}).Handshake() })
			wg.Go(func() { tls.Server(b, port).Handshake() })
		}
		wg.Wait()
		if n := begun.Load(); n < handshakesPerCore || n > handshakesPerCore+2*(handshakeBurst+1) {
			t.Errorf("one core began %d handshakes in %v", n, lasting)
		}
	})
}

func TestRunsAtTheSameTimeShareOneAuthority(t *testing.T) {
	dir, errs := t.TempDir(), make(chan error, 20)
	for i := range cap(errs) {
		go func() {
			name := string(rune('a' + i))
			err := Issue(dir, name, nil, Year)
			if err == nil {
				_, err = load(dir, name)
			}
			errs <- err
		}()
	}
	for range cap(errs) {
		if err := <-errs; err != nil {
			t.Error(err)
		}
	}
}
