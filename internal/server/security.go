package server

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"github.com/tallyhoe/verdict/internal/network/access"
)

// security is what guards the three ports. Whatever is nil is open.
type security struct {
	keys    *access.Keys
	clients *tls.Config
	peers   func() *tls.Config
}

// security reads the certificates and the users.
func (c Config) security() (d security, err error) {
	if err := c.checkSecurity(); err != nil {
		return d, err
	}
	addrHost, _, _ := net.SplitHostPort(cmp.Or(c.AdvertiseAddr, c.Addr))
	peerHost, _, _ := net.SplitHostPort(cmp.Or(c.AdvertisePeer, c.Peer))
	files := access.Files{CA: c.TLSCA, Cert: c.TLSCert, Key: c.TLSKey, Users: c.Users}
	d.keys, err = access.Open(files, c.Logger, addrHost, peerHost)
	if err != nil {
		return d, err
	}
	if n := d.keys.Certs; n != nil {
		d.clients, d.peers = n.Clients(), n.Peer
	}
	return d, nil
}

func (c Config) checkSecurity() error {
	hasTLS := c.TLSCert != ""
	switch {
	case hasTLS != (c.TLSKey != "") || hasTLS != (c.TLSCA != ""):
		return errors.New("--tls-ca, --tls-cert and --tls-key go together; 'verdict certs' makes the files")
	case hasTLS && c.Users != "":
		return nil
	case c.Insecure:
		c.Logger.Warn("--insecure: whoever can reach this node's ports can read, change and destroy its data")
		return nil
	case c.Users != "":
		return errors.New("--users without TLS leaves the peer port open to anyone; give --tls-ca, --tls-cert and --tls-key too, or --insecure")
	}
	return cmp.Or(checkLoopback("--addr", c.Addr), checkLoopback("--peer", c.Peer), checkLoopback("--admin", c.Admin))
}

func checkLoopback(flag, addr string) error {
	if a, err := net.ResolveTCPAddr("tcp", addr); err != nil {
		return fmt.Errorf("%s: %w", flag, err)
	} else if !a.IP.IsLoopback() {
		return fmt.Errorf("%s %s is open to the network; give --tls-ca, --tls-cert, --tls-key and --users (see 'verdict certs' and 'verdict user'), or --insecure", flag, addr)
	}
	return nil
}
