package certs

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyhoe/verdict/internal/sys/textfile"
)

// Trust returns the settings of a client that believes the authorities in a file.
func Trust(caPath string) (*tls.Config, error) { return trust(textfile.Read, caPath) }

func trust(read textfile.Reader, caPath string) (*tls.Config, error) {
	text, err := read(caPath)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate; give the ca.crt that 'verdict certs' made", caPath)
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true}, nil
}

// A Node is a node's certificate, with the authorities that it believes. It may be loaded
// again while it is in use, and each handshake has what was loaded last.
type Node struct{ current atomic.Pointer[loaded] }

type loaded struct {
	base, peer *tls.Config
	expires    time.Time
}

// Load reads a node's files, and takes them if others will accept it at each of hosts.
func (n *Node) Load(read textfile.Reader, caPath, certPath, keyPath string, hosts ...string) error {
	return n.load(read, caPath, certPath, keyPath, func(pair tls.Certificate, roots *x509.CertPool) (time.Time, error) {
		expires, err := vetNode(pair, roots, hosts)
		if err != nil {
			err = fmt.Errorf("%w; check this machine's clock, or make another with 'verdict certs'", err)
		}
		return expires, err
	})
}

// LoadForProxy is Load for any server's certificate, but not for one that is a node's by the authorities in clusterCA.
func (n *Node) LoadForProxy(read textfile.Reader, caPath, certPath, keyPath, clusterCA string) error {
	return n.load(read, caPath, certPath, keyPath, func(pair tls.Certificate, roots *x509.CertPool) (time.Time, error) {
		if nodes, err := Trust(clusterCA); err == nil {
			if _, err := vetNode(pair, nodes.RootCAs, nil); err == nil {
				return time.Time{}, errors.New("with it, this machine could pass for a node; make one in a folder of its own, with 'verdict certs --dir'")
			}
		}
		return vet(pair, roots, nil, x509.ExtKeyUsageServerAuth)
	})
}

func (n *Node) load(read textfile.Reader, caPath, certPath, keyPath string, check func(tls.Certificate, *x509.CertPool) (time.Time, error)) error {
	base, err := trust(read, caPath)
	if err != nil {
		return err
	}
	pair, err := loadPair(read, certPath, keyPath)
	if err != nil {
		return fmt.Errorf("%s and %s: %w", certPath, keyPath, err)
	}
	expires, err := check(pair, base.RootCAs)
	if err != nil {
		return fmt.Errorf("%s would be refused: %w", certPath, err)
	}
	base.Certificates = []tls.Certificate{pair}
	n.current.Store(&loaded{base, forPeers(base), expires})
	return nil
}

func loadPair(read textfile.Reader, certPath, keyPath string) (tls.Certificate, error) {
	cert, certErr := read(certPath)
	key, keyErr := read(keyPath)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}

func vetNode(pair tls.Certificate, roots *x509.CertPool, hosts []string) (time.Time, error) {
	expires, err := vet(pair, roots, hosts, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
	return expires, cmp.Or(err, requireNode(pair.Leaf))
}

// vet checks pair, and returns when the last of its chains to an authority ends.
func vet(pair tls.Certificate, roots *x509.CertPool, hosts []string, usages ...x509.ExtKeyUsage) (expires time.Time, err error) {
	o := x509.VerifyOptions{CurrentTime: timeFor(pair.Leaf), Roots: roots, Intermediates: x509.NewCertPool()}
	for _, der := range pair.Certificate[1:] {
		c, err := x509.ParseCertificate(der)
		if err != nil {
			return expires, err
		}
		o.Intermediates.AddCert(c)
	}
	var chains [][]*x509.Certificate
	for _, usage := range usages {
		o.KeyUsages = []x509.ExtKeyUsage{usage}
		chains, err = pair.Leaf.Verify(o)
		if err != nil {
			return expires, err
		}
	}
	for _, host := range hosts {
		if err := pair.Leaf.VerifyHostname(host); err != nil {
			return expires, err
		}
	}
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(expires) {
			expires = first.NotAfter
		}
	}
	return expires, nil
}

// timeFor returns the time by which the holder of own judges certificates. A clock from before own
// was made is wrong, as after a power cut with a flat battery, so the time of that making takes its place.
func timeFor(own *x509.Certificate) time.Time {
	from := begins(own)
	if now := time.Now(); !now.Before(from) {
		return now
	}
	return from.Add(min(backdate, own.NotAfter.Sub(from)/2))
}

// begins returns the earliest that a sound clock shows to the holder of c. NotBefore may be years earlier.
func begins(c *x509.Certificate) time.Time {
	made, err := time.Parse(madeLayout, c.Subject.SerialNumber)
	if from := made.Add(-backdate); err == nil && from.After(c.NotBefore) {
		return from
	}
	return c.NotBefore
}

func requireNode(c *x509.Certificate) error {
	if !slices.Contains(c.Subject.OrganizationalUnit, nodeUnit) {
		return errors.New("the certificate is not a node's: it lacks OU=" + nodeUnit)
	}
	return nil
}

// Begins returns the time before which n's certificate shows a clock to be wrong.
func (n *Node) Begins() time.Time { return begins(n.current.Load().base.Certificates[0].Leaf) }

// Expires returns when n's certificate does, or its authority if that is sooner.
func (n *Node) Expires() time.Time { return n.current.Load().expires }

// Peer returns the present settings for both ends of a connection between nodes. They must not be modified.
func (n *Node) Peer() *tls.Config { return n.current.Load().peer }

func forPeers(base *tls.Config) *tls.Config {
	c := base.Clone()
	c.ClientCAs, c.ClientAuth, c.SessionTicketsDisabled = c.RootCAs, tls.RequireAndVerifyClientCert, true
	c.Time = func() time.Time { return timeFor(base.Certificates[0].Leaf) }
	c.VerifyConnection = func(s tls.ConnectionState) error { return requireNode(s.PeerCertificates[0]) }
	return c
}

// Thousands of handshakes at once would keep heartbeats from their cores, so a
// port begins only so many a second. One that would wait longer than an impatient
// client does is refused at once; otherwise the port would work for those that have left.
const (
	handshakesPerCore = 1000
	handshakeCores    = 4
	handshakeBurst    = 16
	handshakeWait     = 1500 * time.Millisecond
)

// Each port has a part of the rate to itself, so that a crowd of gateways keeps no health check out.
const clientsPart, webPart = 0.9, 0.1

// Clients returns the settings for the client port.
func (n *Node) Clients() *tls.Config { return n.paced(newPace(clientsPart)) }

// Web returns the settings for the HTTP port.
func (n *Node) Web() *tls.Config { return n.paced(newPace(webPart)) }

func newPace(part float64) *rate.Limiter {
	all := handshakesPerCore * min(runtime.GOMAXPROCS(0), handshakeCores)
	return rate.NewLimiter(rate.Limit(part*float64(all)), handshakeBurst)
}

func (n *Node) paced(pace *rate.Limiter) *tls.Config {
	c := n.current.Load().base.Clone()
	c.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(hello.Context(), handshakeWait)
		defer cancel()
		return n.current.Load().base, pace.Wait(ctx)
	}
	return c
}
