package server

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/sys/arena"
)

// The node has read its record and opened its ports, and gets no further.
func TestAMemberThatIsStartingDoesNotSayThatItHasNoCluster(t *testing.T) {
	r := newRig(t, 1)
	r.must(r.init(0))
	r.stops[0]()

	cfg := r.cfgs[0]
	r.must(cfg.check())
	guards, err := cfg.security()
	r.must(err)
	s := &server{identity: identity{cfg: cfg, log: slog.New(slog.DiscardHandler), admitted: make(chan struct{})}, wired: make(chan struct{}), fail: func(error) {}}
	s.memory = arena.New()
	r.must(s.open(t.Context(), guards))
	defer s.close()
	defer s.stop(0)

	err = r.admin(0, "status", nil)
	if refusal, _ := errors.AsType[client.ServerError](err); refusal.Code() != "NOTREADY" {
		t.Errorf("status got %v", err)
	}
	if _, why := r.readyz(0); !strings.Contains(why, "is starting") {
		t.Errorf("/readyz says %q", why)
	}
}

// It may have started on an empty folder by mistake. An init would then found an empty cluster in place of the real one.
func TestAnEmptyNodeThatNamesItsClusterDoesNotAdviseInit(t *testing.T) {
	s := &joiner{identity: &identity{cfg: Config{Data: "/data", Cluster: "h7o5jc72puhv"}}}
	s.record.Store(&record{})
	if why := s.notMember().Error(); strings.Contains(why, "init") || !strings.Contains(why, "/data") {
		t.Errorf("it says: %s", why)
	}
}
