package server

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A rig runs servers in this process, and speaks to them as a peer would.
type rig struct {
	t     *testing.T
	ctx   context.Context
	peer  *transport.Transport
	cfgs  []Config
	stops []func()
}

func newRig(t *testing.T, nodes int) *rig {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	r := &rig{t: t, ctx: ctx, stops: make([]func(), nodes)}
	var err error
	r.peer, err = transport.Listen(transport.Config{Listen: "127.0.0.1:0"})
	r.must(err)
	t.Cleanup(r.peer.Close)
	name := "rig-" + rand.Text()
	for i := range nodes {
		addrs, claim, err := local.ClaimPorts()
		r.must(err)
		t.Cleanup(func() { claim.Close() })
		r.cfgs = append(r.cfgs, Config{
			Name: fmt.Sprint("n", i), Data: t.TempDir(), Addr: addrs[0], Peer: addrs[1], Admin: addrs[2], Cluster: name,
			Settings: cluster.Choices{"grace": time.Second, "retention": time.Minute}, Logger: slog.New(slog.DiscardHandler),
		})
		r.start(i)
	}
	return r
}

func (r *rig) must(err error) {
	if r.t.Helper(); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) start(i int) {
	ctx, cancel := context.WithCancel(r.ctx)
	done := make(chan error)
	cfg := r.cfgs[i]
	go func() { done <- Run(ctx, cfg) }()
	r.stops[i] = sync.OnceFunc(func() { cancel(); r.must(<-done) })
	r.t.Cleanup(r.stops[i])
	r.until(func() bool { _, err := r.peer.Call(r.ctx, r.cfgs[i].Peer, "describe", nil); return err == nil })
}

func (r *rig) until(happened func() bool) {
	for r.t.Helper(); !happened(); sleep.For(r.ctx, 5*time.Millisecond) {
		r.must(r.ctx.Err())
	}
}

func ask[Reply any](r *rig, i int, verb string, arg any) (reply Reply) {
	r.t.Helper()
	text, _ := json.Marshal(arg)
	text, err := r.peer.Call(r.ctx, r.cfgs[i].Peer, verb, text)
	r.must(err)
	r.must(json.Unmarshal(text, &reply))
	return reply
}

func (r *rig) initRequest() InitRequest {
	req := InitRequest{Groups: 2}
	for _, cfg := range r.cfgs {
		req.Nodes = append(req.Nodes, cfg.Peer)
	}
	return req
}

func (r *rig) init(via int) error {
	arg, _ := json.Marshal(r.initRequest())
	_, err := client.Admin(r.ctx, r.cfgs[via].Addr, client.Options{}, "init", arg)
	return err
}

// foundOnly does what an init does that dies after reaching some nodes.
func (r *rig) foundOnly(reached ...int) *FoundingPlan {
	var nodes []description
	for i := range r.cfgs {
		nodes = append(nodes, ask[description](r, i, "describe", nil))
	}
	c, err := newFoundingPlan(nodes, r.initRequest())
	r.must(err)
	for _, i := range reached {
		ask[none](r, i, "found", c)
	}
	return c
}

func TestInitFinishesWhatItBeganButFoundsNothingTwice(t *testing.T) {
	for _, how := range []string{"init", "join"} {
		t.Run(how, func(t *testing.T) {
			const founded, wiped, missed = 0, 1, 2
			r := newRig(t, 3)
			c := r.foundOnly(founded, wiped)
			r.stops[wiped]()
			r.must(os.RemoveAll(r.cfgs[wiped].Data))
			r.stops[missed]()
			for _, i := range []int{wiped, missed} {
				if how == "join" {
					r.cfgs[i].Join = []string{r.cfgs[founded].Peer}
				}
				r.start(i)
			}
			if how == "init" {
				if err := r.init(wiped); err == nil || !strings.Contains(err.Error(), "--join and --cluster") {
					t.Fatalf("init says %v", err)
				}
				r.cfgs[wiped].Join = []string{r.cfgs[founded].Peer}
				r.restart(wiped)
			}
			r.awaitMember(missed)
			r.vouchUntilReady(founded, missed) // two of three are a bare majority

			for i := range r.cfgs {
				r.until(func() bool { return ask[description](r, i, "describe", nil).Cluster == c.Map.Cluster })
				if founder := ask[*FoundingPlan](r, i, "charter", nil) != nil; founder != (i != wiped) {
					t.Errorf("node %d: founder is %v", i, founder)
				}
			}
			r.until(func() bool { // it describes its cluster a moment before it runs as a member
				_, err := r.peer.Call(r.ctx, r.cfgs[wiped].Peer, "report", nil)
				return err == nil || err.Error() != errStarting.Error()
			})
			r.until(func() bool { // the wiped node has got the state from the others
				own := ask[report](r, wiped, "report", nil).Replicas
				return len(own) == 3 && own[0].Applied > 0
			})
		})
	}
}

func TestInitsAtOnceFoundOneCluster(t *testing.T) {
	r := newRig(t, 3)
	each([]int{0, 1, 2}, func(via int) (none, error) { return none{}, r.init(via) })
	want := ask[description](r, 0, "describe", nil).Cluster
	for i := range r.cfgs {
		if got := ask[description](r, i, "describe", nil).Cluster; got == "" || got != want {
			t.Errorf("node %d is in cluster %q, and node 0 in %q", i, got, want)
		}
	}
}

func TestMalformedCallsAreHarmless(t *testing.T) {
	r := newRig(t, 1)
	for range 2 { // before the founding, and after
		for verb := range new(server).peerVerbs() {
			for _, arg := range []string{"", "null", "[", `{"map":{}}`, `{"Group":9}`, `{"version":99}`} {
				if verb != "recover" || arg == `{"Group":9}` {
					r.peer.Call(r.ctx, r.cfgs[0].Peer, verb, []byte(arg))
				}
			}
		}
		r.init(0)
	}
	if own := ask[report](r, 0, "report", nil); own.Version != 1 || len(own.Replicas) != 3 {
		t.Errorf("got %+v", own)
	}
}
