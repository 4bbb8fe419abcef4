package e2e

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/certs"
)

// A site gives its visitor a TLS session ticket that holds a command. The site's name then resolves to
// loopback, and the visitor's next hello carries the ticket to the plain client port, with no POST and no Host.
func TestATLSHelloIsNotTakenForCommands(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1})
	node, dir := c.Nodes()[0], t.TempDir()
	must(t, certs.Issue(dir, "site", []string{"site.example"}, time.Hour))
	pair, err := tls.LoadX509KeyPair(certs.Paths(dir, "site"))
	must(t, err)
	ca, _ := certs.Paths(dir, certs.Authority)
	visitor, err := certs.Trust(ca)
	must(t, err)
	visitor.ServerName, visitor.MinVersion = "site.example", tls.VersionTLS12

	site, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{
		Certificates: []tls.Certificate{pair}, MaxVersion: tls.VersionTLS12,
		WrapSession: func(tls.ConnectionState, *tls.SessionState) ([]byte, error) {
			return []byte("\nSET seat mallory\n"), nil
		},
	})
	must(t, err)
	defer site.Close()
	go func() {
		for sock, err := site.Accept(); err == nil; sock, err = site.Accept() {
			io.Copy(io.Discard, sock)
			sock.Close()
		}
	}()

	for range 20 { // the hello's random bytes may hold a quote, which ends the connection
		visitor.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		for _, addr := range []string{site.Addr().String(), node.Addr} {
			if sock, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Second}, "tcp", addr, visitor); err == nil {
				sock.Close()
			}
		}
	}
	dial(t, node.Addr).expect(nil, "GET", "seat")
}

// A page whose name resolves to loopback may choose the method of a request, which comes before Host.
func TestAnHTTPMethodIsNotTakenForACommand(t *testing.T) {
	t.Parallel()
	untimed(t)
	node := startCluster(t, local.Config{Nodes: 1, Groups: 1}).Nodes()[0]
	browser := dial(t, node.Addr)
	io.WriteString(browser, "SET /seat HTTP/1.1\r\nHost: site.example\r\n\r\n")
	expectHangUp(t, browser, testTimeout)
	dial(t, node.Addr).expect(nil, "GET", "/seat")
}

func TestAnOpenNodeShowsNoPageToAnotherSite(t *testing.T) {
	t.Parallel()
	untimed(t)
	node := startCluster(t, local.Config{Nodes: 1, Groups: 1}).Nodes()[0]
	for _, c := range []struct {
		path, host, site, dest string
		want                   int
	}{
		{"/overview", "site.example:7600", "same-origin", "empty", http.StatusForbidden},
		{"/debug/pprof/heap", "localhost.site.example", "", "", http.StatusForbidden},
		{"/overview", node.Admin, "cross-site", "image", http.StatusForbidden},
		{"/debug/pprof/heap", node.Admin, "cross-site", "document", http.StatusForbidden},
		{"/", node.Admin, "cross-site", "document", http.StatusOK},
		{"/overview", "LocalHost:7600", "same-origin", "empty", http.StatusOK},
		{"/debug/pprof/heap", "[::1]:7600", "none", "document", http.StatusOK},
		{"/metrics", "n1:7600", "", "", http.StatusOK},
		{"/healthz", "balancer.site.example", "", "", http.StatusOK},
		{"/healthz/../overview", "site.example", "", "", http.StatusForbidden},
	} {
		req, err := http.NewRequest(http.MethodGet, node.URL(c.path), nil)
		must(t, err)
		req.Host, req.Close = c.host, true
		req.Header.Set("Sec-Fetch-Site", c.site)
		req.Header.Set("Sec-Fetch-Dest", c.dest)
		res, err := http.DefaultClient.Do(req)
		must(t, err)
		res.Body.Close()
		if res.StatusCode != c.want {
			t.Errorf("%+v: status %d", c, res.StatusCode)
		}
	}
}
