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

	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/certs"
	"github.com/tallyhoe/verdict/internal/network/lobby"
)

// doors is what guards the three ports. Whatever is nil is open.
type doors struct {
	clients, peers, web *tls.Config
	users               auth.Users
	hosts               []string // that an open HTTP port answers to
}

// renewalNotice is how long before its certificate expires a node warns at its start.
const renewalNotice = 30 * 24 * time.Hour

// doors reads the certificates and the users.
func (c Config) doors() (d doors, err error) {
	if err := c.checkDoors(); err != nil {
		return d, err
	}
	d.hosts = c.hosts()
	if c.Users != "" {
		if d.users, err = auth.LoadUsers(c.Users); err != nil {
			return d, fmt.Errorf("--users: %w", err)
		}
	}
	if c.TLSCert == "" {
		return d, nil
	}
	addrHost, _, _ := net.SplitHostPort(cmp.Or(c.AdvertiseAddr, c.Addr))
	peerHost, _, _ := net.SplitHostPort(cmp.Or(c.AdvertisePeer, c.Peer))
	n, err := certs.Load(c.TLSCA, c.TLSCert, c.TLSKey, addrHost, peerHost)
	if err != nil {
		return d, err
	}
	if time.Until(n.Expires()) < renewalNotice {
		c.Logger.Warn("the node's certificate expires soon; make another with 'verdict certs'", "expires", n.Expires())
	}
	if time.Now().Before(n.Begins()) {
		c.Logger.Warn("the node's certificate is dated after now; check the clocks of this machine and of the one that made it", "begins", n.Begins())
	}
	d.clients, d.peers, d.web = n.Clients(), n.Peer(), n.Web()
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
	if d.users == nil && d.web == nil {
		web.Handler = refuseOtherHosts(web.Handler, d.hosts)
	}
	l = lobby.Bound(l.(*net.TCPListener), lobby.Share(lobby.FileLimit()).Web)
	if d.users != nil {
		d.users.Guard(web, roleForPage)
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
