package front

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

func TestAClientIsToldOfACrowdAndItsRepliesThenGather(t *testing.T) {
	p := &Pipeline{env: new(Shared), tagged: true, calls: 40}
	p.env.SetUp(Options{}, 0)
	p.env.Gate.SetUp(flow.Trust)
	p.Account.budget, p.intake.gate = &p.env.Budget, &p.env.Gate
	p.KeepCredit(true)

	now := time.Hour
	told := func(clients int) string {
		now += 3 * senderPeriod
		for range clients {
			var served flow.Sample
			served.Add(1, time.Millisecond, false)
			p.env.Gate.observe(now, served, new(int64), false)
		}
		before := len(p.buffer())
		p.pushClients()
		return string(p.buffer()[before:])
	}
	for _, step := range []struct {
		clients int
		push    []byte
		gathers bool
	}{
		{fewClients - 1, nil, false},
		{100, appendPush(nil, "clients", 64, 0), true},
		{127, nil, true},
		{1, appendPush(nil, "clients", 32, 0), true}, // the crowd fades
	} {
		if got := told(step.clients); got != string(step.push) || p.GathersReplies() != step.gathers {
			t.Errorf("among %d clients, the push is %q, and replies gather: %v", step.clients, got, p.GathersReplies())
		}
	}
	if p.calls = 1; p.GathersReplies() {
		t.Error("a lone reply waits")
	}
}

func TestOnlyAFewOrdinaryRepliesWaitForTheGap(t *testing.T) {
	const gap = 10 * time.Millisecond
	read := request.Request{Kind: request.Read}
	for name, c := range map[string]struct {
		request       request.Request
		replies, owed int
		size          int
		waits         bool
	}{
		"reads":          {read, 3, 1, 100, true},
		"the last":       {read, 3, 0, 100, false},
		"a full packet":  {read, flow.FullPacket, 1, 100, false},
		"a large one":    {read, 1, 1, fullPacketBytes, false},
		"a pong":         {request.Request{}, 1, 1, 7, false},
		"a fate":         {request.Request{Kind: request.Fate}, 1, 1, 100, false},
		"a cancellation": {request.Request{Kind: request.Write, Write: command.NewVoid(outcome.Cancelled)}, 1, 1, 100, false},
	} {
		p := &Pipeline{env: new(Shared), driver: idleDriver{}, toldGap: gap}
		p.env.SetUp(Options{}, 0)
		p.Account.budget, p.Now = &p.env.Budget, time.Hour
		emit := func(r request.Request, size int) {
			k := &Call{pipeline: p, form: func(dst []byte, _ *Call) []byte { return append(dst, make([]byte, size)...) }}
			k.one[0] = r
			k.Reqs = k.one[:]
			p.calls++
			p.emit(k)
		}
		emit(request.Request{}, 7)
		p.TakeOutput()
		p.OutputSent()
		for range c.replies {
			emit(c.request, c.size)
		}
		p.calls = c.owed
		if due := p.RepliesDue(); c.waits && due != p.Now+gap || !c.waits && due > p.Now {
			t.Errorf("%s: due in %v", name, due-p.Now)
		}
	}
}

// An idleDriver has no socket.
type idleDriver struct{ Driver }

func (idleDriver) Work(int) bool               { return false }
func (idleDriver) Grow(b []byte, n int) []byte { return slices.Grow(b, n) }
