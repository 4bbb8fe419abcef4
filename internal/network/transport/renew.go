package transport

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
)

// RenewTLS is called when [Config.TLS] gives other settings. It ends the lanes from peers whose
// authority is no longer trusted. Its own lanes say goodbye and dial again, so that they show the
// present certificate by the time that the peers drop the earlier one's authority.
func (t *Transport) RenewTLS() {
	cfg := t.tls()
	if t.renewed.Swap(cfg) == cfg {
		return
	}
	t.kept.close()
	for _, l := range t.outbound.Range {
		l.(*link).renew()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, in := range t.inbound {
		if !stillTrusted(in.Conn.(*tls.Conn), cfg.ClientCAs) {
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

func (l *link) renew() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.out != nil {
		l.release()
	}
}

// stillTrusted reports whether roots has an authority by which c's peer was accepted.
func stillTrusted(c *tls.Conn, roots *x509.CertPool) bool {
	return slices.ContainsFunc(c.ConnectionState().VerifiedChains, func(chain []*x509.Certificate) bool {
		root := chain[len(chain)-1]
		_, err := root.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: root.NotBefore, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
		return err == nil
	})
}
