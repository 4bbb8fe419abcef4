package server

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/network/access"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/lobby"
)

// doors is what guards the three ports. Whatever is nil is open.
type doors struct {
	keys         *access.Keys
	clients, web *tls.Config
	peers        func() *tls.Config
	hosts        []string // that an open HTTP port answers to
}

// doors reads the certificates and the users.
func (c Config) doors() (d doors, err error) {
	if err := c.checkDoors(); err != nil {
		return d, err
	}
	d.hosts = c.hosts()
	addrHost, _, _ := net.SplitHostPort(cmp.Or(c.AdvertiseAddr, c.Addr))
	peerHost, _, _ := net.SplitHostPort(cmp.Or(c.AdvertisePeer, c.Peer))
	files := access.Files{CA: c.TLSCA, Cert: c.TLSCert, Key: c.TLSKey, Users: c.Users}
	if d.keys, err = access.Open(files, c.Logger, addrHost, peerHost); err != nil {
		return d, err
	}
	if n := d.keys.Certs; n != nil {
		d.clients, d.peers, d.web = n.Clients(), n.Peer, n.Web()
	}
	return d, nil
}

func (c Config) checkDoors() error {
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

// guardWeb returns the listener that web must serve.
func (d doors) guardWeb(web *http.Server, l net.Listener) net.Listener {
	web.ReadHeaderTimeout, web.IdleTimeout, web.MaxHeaderBytes = auth.Patience, time.Minute, 16<<10
	web.Handler = refuseOtherSites(web.Handler)
	if d.keys.Users == nil && d.web == nil {
		web.Handler = refuseOtherHosts(web.Handler, d.hosts)
	}
	l = lobby.Bound(l.(*net.TCPListener), lobby.Share(lobby.FileLimit()).Web)
	if d.keys.Users != nil {
		d.keys.Users.Guard(web, roleForPage)
		l = lobby.RationedListener{Listener: l}
	}
	if d.web != nil {
		return tls.NewListener(l, d.web)
	}
	return l
}

func roleForPage(r *http.Request) auth.Role {
	switch path := r.URL.Path; {
	case r.Method != http.MethodGet && r.Method != http.MethodHead, strings.HasPrefix(path, "/debug/"):
		return auth.Admin
	case path == "/healthz", path == "/readyz":
		return auth.Guest
	}
	return auth.Reader
}
