package e2e

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hibiken/asynq"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// asynqBuyers has one task run at once and one after a delay, in each round. It cancels the second, which goes by pub/sub.
func asynqBuyers(t *testing.T, addr string) buyerGroup {
	to := asynq.RedisClientOpt{Addr: addr, ReadTimeout: testTimeout}
	client, inspector := asynq.NewClient(to), asynq.NewInspector(to)
	const often = 20 * time.Millisecond
	server := asynq.NewServer(to, asynq.Config{Concurrency: 2, TaskCheckInterval: often, DelayedTaskCheckInterval: often, LogLevel: asynq.FatalLevel, ShutdownTimeout: often})
	ran, ctx := make(chan string), t.Context()
	tell := func(what string) {
		select {
		case ran <- what:
		case <-ctx.Done():
		}
	}
	must(t, server.Start(asynq.HandlerFunc(func(own context.Context, task *asynq.Task) error {
		tell(string(task.Payload()))
		if task.Type() == "hold" {
			<-own.Done()
			tell("cancelled")
		}
		return nil
	})))
	// expect repeats nudge until the server says something, which must be that.
	expect := func(want string, err error, nudge func() error) bool {
		for err == nil {
			select {
			case got := <-ran:
				if got == want {
					return true
				}
				err = fmt.Errorf("got %q, want %q", got, want)
			case <-ctx.Done():
				return false
			case <-time.After(often):
				err = nudge()
			}
		}
		if ctx.Err() == nil {
			t.Errorf("asynq: %v", err)
		}
		return false
	}
	var rounds atomic.Int64
	var buying sync.WaitGroup
	buying.Go(func() {
		for idle := func() error { return nil }; ; rounds.Add(1) {
			sale, hold := fmt.Sprint("sale", rounds.Load()), fmt.Sprint("hold", rounds.Load())
			_, err := client.Enqueue(asynq.NewTask("sale", []byte(sale)))
			if !expect(sale, err, idle) {
				return
			}
			_, err = client.Enqueue(asynq.NewTask("hold", []byte(hold)), asynq.TaskID(hold), asynq.ProcessIn(often), asynq.MaxRetry(0))
			if !expect(hold, err, idle) || !expect("cancelled", nil, func() error { return inspector.CancelProcessing(hold) }) {
				return
			}
		}
	})
	t.Cleanup(func() {
		buying.Wait()
		server.Shutdown()
		client.Close()
		inspector.Close()
	})
	return func() (int, int) { return int(rounds.Load()), 0 }
}

// The libraries are unchanged, and have their default settings but for timeouts and how often asynq looks.
// No write may be refused. The lease is long, since a stall of the machine rightly makes a write late.
func TestQueuesAndAdaptersOutliveTheirLeader(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	untimed(t)
	needNodeModules(t, "e2e/testdata/jobs")
	cluster := startCluster(t, local.Config{Groups: 2, ElectionTimeout: 200 * time.Millisecond})
	addr := startSidecar(t, cluster, "--tag", "shop").addr
	host, port, _ := net.SplitHostPort(addr)
	outliveLeaders(t, cluster, 1,
		scriptedBuyers(t, "node", "testdata/jobs/bullmq.mjs", host, port),
		scriptedBuyers(t, "node", "testdata/jobs/socket-io.mjs", host, port),
		asynqBuyers(t, addr))
}
