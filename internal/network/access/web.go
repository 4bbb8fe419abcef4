package access

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/connlimit"
)

// GuardWeb returns the listener that web must serve. The process knows itself by the hosts of addrs.
func (k *Keys) GuardWeb(web *http.Server, l net.Listener, addrs ...string) net.Listener {
	web.ReadHeaderTimeout, web.IdleTimeout, web.MaxHeaderBytes = auth.GuestTimeout, time.Minute, 16<<10
	web.Handler = refuseOtherSites(web.Handler)
	if k.Users == nil && k.Certs == nil {
		web.Handler = refuseOtherHosts(web.Handler, hosts(addrs))
	}
	shares := connlimit.Share(connlimit.FileLimit()).Within(k.GuestMemory)
	l = connlimit.Bound(l.(*net.TCPListener), shares.Web)
	if k.Users != nil {
		k.Users.Guard(web, shares.WebGuests, roleForPage)
		l = connlimit.LimitedListener{Listener: l}
	}
	if k.Certs != nil {
		return tls.NewListener(l, k.Certs.Web())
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

// A web page can make its visitor's browser send requests to a node that the visitor can reach.

// refuseOtherSites lets another site's page do no more than link to pages, and not to the profiles.
// Such a page cannot read the answers, but it could keep the node busy, with the visitor's secret.
func refuseOtherSites(pages http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		site, isLink := siteOf(r)
		profile := strings.HasPrefix(r.URL.Path, "/debug/")
		if profile && site == "" && strings.HasPrefix(r.UserAgent(), "Mozilla/") {
			http.Error(w, "at this address a browser does not say which site has sent it; use localhost, TLS or 'go tool pprof'", http.StatusForbidden)
			return
		}
		if (site == "cross-site" || site == "same-site") && (profile || !isLink) {
			http.Error(w, "a page of another site may not ask for this; open its address yourself", http.StatusForbidden)
			return
		}
		pages.ServeHTTP(w, r)
	})
}

// siteOf returns a request's Sec-Fetch-Site. Browsers send that only to addresses that they take for
// secure. Elsewhere another site shows in the Referer, unless its page withholds that.
func siteOf(r *http.Request) (site string, isLink bool) {
	site = r.Header.Get("Sec-Fetch-Site")
	from, err := url.Parse(r.Referer())
	if site == "" && err == nil && from.Host != "" && hostOf(from.Host) != hostOf(cmp.Or(r.Header.Get("X-Forwarded-Host"), r.Host)) {
		return "cross-site", r.Method == http.MethodGet && strings.HasPrefix(r.Header.Get("Accept"), "text/html")
	}
	return site, r.Header.Get("Sec-Fetch-Dest") == "document"
}

// refuseOtherHosts is for a port without TLS or users. A site can let its own name resolve to
// the node's address, and its page could then read the answers. The name still shows in Host.
// The health checks are exempt: they show only what any guest may see, and balancers send names of their own.
func refuseOtherHosts(pages http.Handler, own []string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := hostOf(r.Host)
		_, err := netip.ParseAddr(host)
		private := !strings.Contains(host, ".") || strings.HasSuffix(host, ".localhost") // no site can own these
		known := err == nil || private || slices.Contains(own, host)
		if !known && roleForPage(r) != auth.Guest {
			http.Error(w, fmt.Sprintf("this node is not known as %q; use its IP address, or give that name in --admin or --advertise-addr", host), http.StatusForbidden)
			return
		}
		pages.ServeHTTP(w, r)
	})
}

// hosts returns the names in addrs, and the machine's.
func hosts(addrs []string) (hosts []string) {
	machine, _ := os.Hostname()
	for _, addr := range append([]string{machine}, addrs...) {
		hosts = append(hosts, hostOf(addr))
	}
	return hosts
}

// hostOf returns the host of an address that may lack a port, in lower case.
func hostOf(addr string) string {
	if host, _, err := net.SplitHostPort(addr); err == nil {
		addr = host
	}
	return strings.ToLower(strings.Trim(addr, "[]."))
}
