package api

import (
	"context"
	"crypto/tls"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/network/connlimit"
)

func (r *rig) placesTaken() int {
	r.places.mu.Lock()
	defer r.places.mu.Unlock()
	return r.places.taken
}

func TestClientsLeaveFilesAndAnOperatorStillGetsIn(t *testing.T) {
	const files = 64
	shares := connlimit.Share(files)
	r := start(t, func(s *Server) {
		s.shareFiles(files)
		s.cfg.Admin = func(context.Context, string, []byte) ([]byte, error) { return []byte("{}"), nil }
	})
	var clients []*client
	for range shares.Clients {
		c := r.dial()
		c.expect("PING", "PONG")
		clients = append(clients, c)
	}

	late := r.dial()
	late.send("SET a 1", "SET a 2")
	late.want("-NOTREADY …open files…", hungUp)
	if n := r.get(&r.submitted); n != 0 {
		t.Errorf("%d commands of a client that was turned away were executed", n)
	}

	oldest := r.dial()
	for range shares.Guests {
		r.dial()
	}
	oldest.want(hungUp)

	operator := r.dial()
	operator.do("HELLO 3")
	operator.expect("VERDICT status", "{}")
	for range shares.Guests + 1 {
		r.dial().do("HELLO 3")
	}
	operator.expect("VERDICT recover", "{}")
	operator.Close()

	for _, c := range clients {
		c.expect("PING", "PONG")
	}
	clients[0].Close()
	eventually(t, "a place is free", func() bool { return r.placesTaken() < shares.Clients })
	r.dial().expect("SET a 1", "OK")
}

func TestHandshakesThatWaitLeaveHalfOfTheGuestLimitFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turn := make(chan struct{})
		s := New(Config{TLS: &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			<-turn
			return nil, nil
		}}})
		s.shareFiles(1024)
		size := s.places.guestLimit()
		if shares := connlimit.Share(1024); size != shares.Guests+shares.Clients {
			t.Errorf("with every place free, the guest limiter holds %d of %+v", size, shares)
		}
		var refused atomic.Int64
		for range size {
			go func() {
				if _, err := s.cfg.TLS.GetConfigForClient(nil); err != nil {
					refused.Add(1)
				}
			}()
			synctest.Wait()
		}
		close(turn)
		synctest.Wait()
		if _, err := s.cfg.TLS.GetConfigForClient(nil); err != nil || int(refused.Load()) != size/2 {
			t.Errorf("%d of %d were refused, and a later one got %v", refused.Load(), size, err)
		}
	})
}
