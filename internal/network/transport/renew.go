package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// Lanes dial again one at a time, since a burst of handshakes delays every request. All have done so within renewalTime.
const (
	renewalPause = 20 * time.Millisecond
	renewalTime  = 500 * time.Millisecond
)

// RenewTLS is called when [Config.TLS] gives other settings. It ends at once the lanes with peers whose
// authority is no longer trusted. Then its own lanes that showed an earlier certificate say goodbye
// and dial again, since the peers may soon drop that one's authority.
func (t *Transport) RenewTLS() {
	cfg := t.tls()
	if t.renewed.Swap(cfg) == cfg {
		return
	}
	t.closeUntrusted(cfg.ClientCAs)
	var links []*link
	for _, l := range t.outbound.Range {
		links = append(links, l.(*link))
		l.(*link).releaseIf(func(c *conn) bool { return !stillTrusted(c.Conn.(*tls.Conn), cfg.RootCAs) })
	}
	for _, l := range links {
		l.releaseIf(func(c *conn) bool {
			return !slices.EqualFunc(c.dialled.Certificates, cfg.Certificates, sameCertificate)
		})
		sleep.For(t.ctx, min(renewalPause, renewalTime/time.Duration(len(links))))
	}
}

func (t *Transport) closeUntrusted(roots *x509.CertPool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, in := range t.inbound {
		if !stillTrusted(in.Conn.(*tls.Conn), roots) {
			in.Close()
		}
	}
}

// tls returns the present settings, or nil if there is no TLS.
func (t *Transport) tls() *tls.Config {
	if t.cfg.TLS == nil {
		return nil
	}
	return t.cfg.TLS()
}

func (l *link) releaseIf(outdated func(*conn) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.out != nil && outdated(l.out.conn) {
		l.release()
	}
}

func sameCertificate(a, b tls.Certificate) bool {
	return slices.EqualFunc(a.Certificate, b.Certificate, bytes.Equal)
}

// stillTrusted reports whether roots has an authority by which c's peer was accepted.
func stillTrusted(c *tls.Conn, roots *x509.CertPool) bool {
	return slices.ContainsFunc(c.ConnectionState().VerifiedChains, func(chain []*x509.Certificate) bool {
		root := chain[len(chain)-1]
		_, err := root.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: root.NotBefore, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
		return err == nil
	})
}
