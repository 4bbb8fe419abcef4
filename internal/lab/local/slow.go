package local

import (
	"context"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// throttlePeriod is Linux's default period for a cgroup's CPU quota.
const throttlePeriod = 100 * time.Millisecond

// Throttle lets the node run for only a share of every 100 ms, as a CPU quota
// would, until release is called. It must not overlap with [Node.Pause].
func (n *Node) Throttle(share float64) (release func()) {
	n.mu.Lock()
	process := n.process
	n.mu.Unlock()
	awake := time.Duration(share * float64(throttlePeriod))
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for process.Signal(syscall.SIGSTOP) == nil {
			sleep.For(ctx, throttlePeriod-awake)
			process.Signal(syscall.SIGCONT)
			if !sleep.For(ctx, awake) {
				return
			}
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

// SlowDisk makes each sync of the node take d longer, until
// release is called. It needs Config.SlowDisks.
func (n *Node) SlowDisk(d time.Duration) (release func()) {
	n.syncDelay.Add(int64(d))
	return func() { n.syncDelay.Add(-int64(d)) }
}

// CanSlowDisks reports whether Config.SlowDisks works on this machine.
func CanSlowDisks() bool {
	return onOwnThread(func() error { return delaySyncs(func() time.Duration { return 0 }) }) == nil
}

// startProcess starts cmd from a thread whose namespace and filters it inherits.
func (n *Node) startProcess(cmd *exec.Cmd) error {
	cfg := &n.cluster.cfg
	return onOwnThread(func() error {
		if cfg.PrepareThread != nil {
			if err := cfg.PrepareThread(n); err != nil {
				return err
			}
		}
		if cfg.crowded() && !cfg.ExactTimers {
			coarsenTimers()
		}
		if cfg.SlowDisks {
			if err := delaySyncs(func() time.Duration { return time.Duration(n.syncDelay.Load()) }); err != nil {
				return err
			}
		}
		return cmd.Start()
	})
}

// onOwnThread calls f on a thread that ends afterwards, so that f may change it.
func onOwnThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- f()
	}()
	return <-done
}
