package accept

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// burstTime is how long a leader is frozen before it is killed, so that the holds sent to it stay pending.
const burstTime = 100 * time.Millisecond

// inject does the run's fault of that index to this server's node, if it is a victim, and undoes it.
func inject(ctx context.Context, p *part, me int, n *node, index int) (err error) {
	f := &p.run.Faults[index]
	led, err := keysLed(ctx, p, me, p.run.workload().HottestKeys(p.run.Groups, f.Leaders))
	if err != nil || len(led) == 0 && !slices.Contains(f.named(p.fleet), me) {
		return err
	}
	start := p.due(f)
	end, peers, clients := start.Add(f.For), p.fleet.port(p.run, peerPort), p.fleet.port(p.run, clientPort)
	if f.Kind == Cut || f.Kind == Silence || f.Kind == Crash {
		if err := nft(filterTable); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, nft("delete table inet verdict_accept")) }()
	}
	if f.Kind == Cut && len(led) > 0 {
		done := make(chan error, 1)
		go func() { done <- attachReaders(ctx, p, me, index, led[0], end) }()
		defer func() { err = errors.Join(err, <-done) }()
	}

	sleepUntil(ctx, start)
	defer p.note(event{Injected: &index}) // a write to a busy disk could let the pending holds arrive first
	if f.Kind == Freeze || f.Kind == Crash || f.Kind == Kill && f.Pending > 0 {
		n.signal(syscall.SIGSTOP)
		stopThreads(n.pid())
	}
	switch f.Kind {
	case Cut:
		err = dropPackets(f.For, peers)
	case Silence, Crash:
		err = dropPackets(f.For, peers, clients)
	case Slow:
		throttle(ctx, n, end)
	}
	if f.Kind != Kill && f.Kind != Crash {
		sleepUntil(ctx, end)
		n.signal(syscall.SIGCONT)
		return err
	}
	if f.Pending > 0 {
		sleepUntil(ctx, start.Add(burstTime))
	}
	n.kill()
	sleepUntil(ctx, end)
	return errors.Join(err, n.start())
}

func throttle(ctx context.Context, n *node, end time.Time) {
	for time.Now().Before(end) && ctx.Err() == nil {
		n.signal(syscall.SIGSTOP)
		sleep.For(ctx, 70*time.Millisecond)
		n.signal(syscall.SIGCONT)
		sleep.For(ctx, 30*time.Millisecond)
	}
}

// filterTable drops the TCP packets from and to a set of ports, which is empty at first.
const filterTable = `table inet verdict_accept {
	set ports { type inet_service; flags timeout; }
	chain in { type filter hook input priority 0; tcp dport @ports drop; tcp sport @ports drop; }
	chain out { type filter hook output priority 0; tcp dport @ports drop; tcp sport @ports drop; }
}`

// dropPackets puts ports in that set. The kernel takes them out after d, even if this process has died.
func dropPackets(d time.Duration, ports ...int) error {
	var script strings.Builder
	for _, port := range ports {
		fmt.Fprintf(&script, "add element inet verdict_accept ports { %d timeout %dms }\n", port, d.Milliseconds())
	}
	return nft(script.String())
}

func nft(script string) error {
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(script + "\n")
	if text, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("dropping packets needs root and nft: %w: %s", err, text)
	}
	return nil
}
