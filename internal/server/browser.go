package server

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/network/auth"
)

// A web page can make its visitor's browser send requests to a node that the visitor can reach.

// refuseOtherSites lets another site's page do no more than link to pages, and not to the profiles.
// Such a page cannot read the answers, but it could keep the node busy, with the visitor's secret.
func refuseOtherSites(pages http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		site := r.Header.Get("Sec-Fetch-Site")
		link := r.Header.Get("Sec-Fetch-Dest") == "document" && !strings.HasPrefix(r.URL.Path, "/debug/")
		if (site == "cross-site" || site == "same-site") && !link {
			http.Error(w, "a page of another site may not ask for this; open its address yourself", http.StatusForbidden)
			return
		}
		pages.ServeHTTP(w, r)
	})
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

// hosts returns the names by which the node knows itself.
func (c Config) hosts() (hosts []string) {
	machine, _ := os.Hostname()
	for _, addr := range []string{machine, c.Admin, c.Addr, c.Peer, c.AdvertiseAddr, c.AdvertisePeer} {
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
