package auth

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/network/connlimit"
)

// GuestTimeout is how long a connection may remain a guest.
const GuestTimeout = 10 * time.Second

// Guard makes web ask for Basic authentication, with the role that need gives
// for each request. It lifts the [connlimit.LimitedConn] of a connection that authenticates.
func (u *Users) Guard(web *http.Server, need func(*http.Request) Role) {
	type admitKey struct{}
	var leaves sync.Map // of each open connection
	guests := &connlimit.Limiter{Size: connlimit.Share(connlimit.FileLimit()).WebGuests, Timeout: GuestTimeout}
	web.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		tcp := c
		if secure, ok := c.(*tls.Conn); ok {
			tcp = secure.NetConn() // saying goodbye in TLS could block
		}
		leave := guests.Enter(tcp)
		admit := func() { leave(); connlimit.Lift(c) }
		leaves.Store(c, leave)
		return context.WithValue(ctx, admitKey{}, admit)
	}
	web.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			leave, _ := leaves.LoadAndDelete(c)
			leave.(func())()
		}
	}

	web.DisableGeneralOptionsHandler = true // it would answer OPTIONS * before the guard
	pages := web.Handler
	web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		role := Guest
		name, secret, given := r.BasicAuth()
		if given {
			role = u.LogIn(NewCredential([]byte(name), []byte(secret)), r.RemoteAddr, "HTTP")
		}
		if role == Guest {
			w.Header().Set("Connection", "close") // before the guest limiter does, under a later request
		} else {
			r.Context().Value(admitKey{}).(func())()
		}
		switch need := need(r); {
		case role >= need:
			pages.ServeHTTP(w, r)
		case role == Guest:
			w.Header().Set("WWW-Authenticate", `Basic realm="Verdict"`)
			http.Error(w, "give a user's name and secret", http.StatusUnauthorized)
		default:
			u.Deny(Caller{name, r.RemoteAddr}, r.Method+" "+r.URL.Path)
			http.Error(w, fmt.Sprintf("this needs the %s role, and %s is a %s", need, name, role), http.StatusForbidden)
		}
	})
}
