package faultbench

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/audit/load"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	stormOutage   = time.Second
	stormRecovery = 5 * time.Second // after which the calls are judged
	leastPrompt   = 95              // percent
)

// storm returns the kind in which gateways that resend load one group to 80% of its capacity, and its failover is slow.
func storm(name string, tagged bool, help string) *scenario {
	measure := func(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
		t, err := startTrial(ctx, cfg, k)
		if err != nil {
			return nil, err
		}
		defer t.close()
		return t.measureStorm(tagged)
	}
	return &scenario{name: name, length: 3 * time.Second, measure: measure, loopback: true, help: help}
}

func (t *trial) measureStorm(tagged bool) (*impact.Row, error) {
	if _, err := t.settle(); err != nil {
		return nil, err
	}
	leader, _, err := t.cluster.Leader(t.ctx, t.cluster.GroupOf(load.StormTag))
	if err != nil {
		return nil, err
	}
	var others []*local.Node
	var addrs []string
	for _, n := range t.cluster.Nodes() {
		if n != leader {
			others, addrs = append(others, n), append(addrs, n.Addr)
		}
	}
	s, err := load.StartStorm(addrs, tagged)
	if err != nil {
		return nil, err
	}
	defer s.Stop()
	rate := s.NearLimit()
	before := s.PromptShare(t.Usual)

	for _, n := range others {
		n.Pause()
	}
	leader.Kill()
	sleep.For(t.ctx, stormOutage)
	for _, n := range others {
		n.Resume()
	}
	sleep.For(t.ctx, stormRecovery)
	after := s.PromptShare(t.kind.length)
	row := &impact.Row{Count: 1, Note: fmt.Sprintf("of %d calls a second, %d%% needed no resend before, and %d%% from the sixth second", rate, before, after)}
	row.Require("prompt", after >= leastPrompt)
	return row, t.ctx.Err()
}
