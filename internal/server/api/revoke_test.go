package api

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/network/auth"
)

// startWithUsers returns a rig with ann, an admin, and bob, a reader. Each one's secret is its name.
// setRole changes ann's role, or with "" deletes her line.
func startWithUsers(t *testing.T) (r *rig, verbs *atomic.Int64, setRole func(string)) {
	users, verbs := new(auth.Users), new(atomic.Int64)
	load := func(role string) {
		text := fmt.Appendf(nil, "bob reader sha256:%x\n", sha256.Sum256([]byte("bob")))
		if role != "" {
			text = fmt.Appendf(text, "ann %s sha256:%x\n", role, sha256.Sum256([]byte("ann")))
		}
		must(t, users.Load(func(string) ([]byte, error) { return text, nil }, "users"))
	}
	load("admin")
	r = start(t, func(s *Server) {
		s.cfg.Users = users
		s.cfg.Admin = func(context.Context, string, []byte) ([]byte, error) { verbs.Add(1); return nil, nil }
	})
	return r, verbs, func(role string) { load(role); r.EndRevoked() }
}

func (r *rig) stallAll(stalled bool) {
	r.with(func() {
		for g := range r.stalled {
			r.stalled[g] = stalled
		}
	})
}

func TestNothingOfARevokedUserStartsAfterwards(t *testing.T) {
	for _, waiting := range [][]string{
		{"DEL a"}, {"SCAN 0"}, {"VERDICT pause"}, {"SLOWLOG RESET"}, {"CLIENT LIST"}, {"CONFIG SET slowlog-max-len 1"},
		{"DEL a", "AUTH bob bob"}, {"DEL a", "RESET"},
	} {
		t.Run(fmt.Sprint(waiting), func(t *testing.T) {
			r, verbs, setRole := startWithUsers(t)
			c := r.dial()
			c.expect("AUTH ann ann", "OK")
			c.expect("SET a sold", "OK")
			r.stallAll(true)
			c.send(append([]string{"GET a"}, waiting...)...)
			eventually(t, "all commands have been read", func() bool { return r.commandsRun.load() == int64(3+len(waiting)) })
			setRole("")
			r.stallAll(false)
			c.want("sold", "-"+string(front.ErrRevoked))
			if verbs.Load() > 0 {
				t.Error("the verb has run")
			}
			r.dial().script("AUTH bob bob -> OK\nGET a -> sold")
		})
	}
}

func TestARevokedConnectionIsClosedThoughItIsOwedReplies(t *testing.T) {
	t.Parallel()
	r, _, setRole := startWithUsers(t)
	c := r.dial()
	c.expect("AUTH ann ann", "OK")
	r.stallAll(true)
	c.send("GET a")
	r.waitSubmitted(1)
	setRole("reader")
	c.want(hungUp)
}

func TestARoleThatIsGivenBackReachesOpenConnections(t *testing.T) {
	r, _, setRole := startWithUsers(t)
	setRole("reader")
	c := r.dial()
	c.script("AUTH ann ann -> OK\nSET a 1 -> -NOPERM…")
	setRole("writer")
	c.script("SET a 1 -> OK\nRESET -> RESET\nSET a 2 -> -NOAUTH…\nAUTH ann ann -> OK")
	setRole("reader")
	c.want(hungUp)
}

func TestARevocationAnswersTheRestOfAPipeline(t *testing.T) {
	r, _, setRole := startWithUsers(t)
	c := r.dial()
	began := time.Now()
	c.script("AUTH ann ann -> OK\nINCR a -> 1")
	setRole("")
	for _, command := range []string{"INCR a", "INCR a", "MULTI", "INCR a", "EXEC"} {
		if reply := c.do(command); reply != "-"+string(front.ErrRevoked) && time.Since(began) < revokedLinger/2 {
			t.Fatalf("the rest got %q, so a library would send all again", reply)
		}
	}
	r.dial().script("AUTH bob bob -> OK\nGET a -> 1")
}
