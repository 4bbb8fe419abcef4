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
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// GuestTimeout is how long a connection may remain a guest.
const GuestTimeout = 10 * time.Second

// Guard makes web ask for Basic authentication, with the role that need gives
// for each request. It lifts the [connlimit.LimitedConn] of a connection that authenticates.
func (u *Users) Guard(web *http.Server, maxGuests int, need func(*http.Request) Role) {
	type admitKey struct{}
	type socketKey struct{}
	var leaves sync.Map // of each open connection
	guests := &connlimit.Limiter{Size: maxGuests, Timeout: GuestTimeout}
	web.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		tcp := c
		if secure, ok := c.(*tls.Conn); ok {
			tcp = secure.NetConn() // saying goodbye in TLS could block
		}
		ctx, cancel := context.WithCancel(ctx)
		leave := guests.Enter(guest{tcp, cancel})
		admit := func() { leave(); connlimit.Lift(c) }
		leaves.Store(c, func() { leave(); cancel() })
		return context.WithValue(context.WithValue(ctx, socketKey{}, tcp), admitKey{}, admit)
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
		credential := NewCredential([]byte(name), []byte(secret))
		if given {
			role = u.LogIn(credential, r.RemoteAddr, "HTTP")
		}
		if role == Guest {
			w.Header().Set("Connection", "close") // before the guest limiter does, under a later request
		} else {
			r.Context().Value(admitKey{}).(func())()
		}
		switch need := need(r); {
		case role >= need:
			go u.closeIfRevoked(r.Context(), r.Context().Value(socketKey{}).(net.Conn), credential, need)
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

// A guest that is closed also stops waiting for its turn for a handshake, and so frees its memory.
type guest struct {
	socket net.Conn
	cancel context.CancelFunc
}

func (g guest) Close() error {
	g.cancel()
	return g.socket.Close()
}

// closeIfRevoked ends a long request, such as a profile, once its user lacks the role for it.
func (u *Users) closeIfRevoked(request context.Context, socket net.Conn, c Credential, need Role) {
	for sleep.For(request, time.Second) {
		if u.Role(c) < need {
			socket.Close()
			return
		}
	}
}
