package server

import (
	"context"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/network/transport"
)

// The node becomes a member after the transport has handed the call over.
func TestAVerbIsNotServedForAnotherClusterHoweverLateTheNodeJoins(t *testing.T) {
	r := newRig(t, 0)
	s := &server{admitted: make(chan struct{})}
	served := memberVerb(s, func(context.Context, none) (none, error) { return none{}, nil })
	wired := make(chan struct{})
	var err error
	s.peers, err = transport.Listen(transport.Config{Listen: "127.0.0.1:0", Serve: func(ctx context.Context, _ string, arg []byte) ([]byte, error) {
		<-wired
		s.peers.Join("ours", 1, 0, nil)
		close(s.admitted)
		return served(ctx, arg)
	}})
	r.must(err)
	defer s.peers.Close()
	close(wired)

	r.peer.Join("theirs", 1, 0, nil)
	if _, err := r.peer.Call(r.ctx, s.peers.Addr(), "join", nil); err == nil || !strings.Contains(err.Error(), "different clusters") {
		t.Errorf("the call ended with %v", err)
	}
}
