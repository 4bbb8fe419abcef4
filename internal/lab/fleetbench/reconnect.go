package fleetbench

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/certs"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	crowds       = 4 // processes, since one may not open so many files
	connectLimit = 5 * time.Second
	meanRetry    = 100 * time.Millisecond
)

func reconnect(t *trial) error {
	if err := t.start(local.Config{Nodes: 5, Groups: t.scaled(64, 1), Secure: true}); err != nil {
		return err
	}
	if err := t.awaitSteadyLeaders(); err != nil {
		return err
	}
	each, retries := t.scaled(30_000/crowds, 1), 0
	err := t.phase("connecting", func() error {
		var reports []*bufio.Reader
		for range crowds {
			report, err := t.startCrowd(each)
			if err != nil {
				return err
			}
			reports = append(reports, report)
		}
		for _, report := range reports {
			var n int
			if _, err := fmt.Fscanln(report, &n); err != nil {
				return fmt.Errorf("a process of clients has ended: %w", err)
			}
			retries += n
		}
		return nil
	})
	if err == nil {
		t.printf("%d connections have written, after %d failed attempts", crowds*each, retries)
	}
	return err
}

// startCrowd runs [Crowd] in a process that ends with the trial. All such processes together get half of the cores.
func (t *trial) startCrowd(connections int) (*bufio.Reader, error) {
	cmd := exec.CommandContext(t.ctx, t.Self, "bench", "fleet", "crowd", t.dir, strconv.Itoa(connections))
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(runtime.NumCPU()/2/crowds, 1)))
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	context.AfterFunc(t.ctx, func() { cmd.Wait() })
	return bufio.NewReader(out), nil
}

// Crowd opens connections to the secure cluster in dir, all at once, and keeps them until ctx ends.
// It returns when each has written, with the number of attempts that failed.
func Crowd(ctx context.Context, dir string, connections int) (failed int64, err error) {
	m, err := local.ReadManifest(dir)
	if err != nil {
		return 0, err
	}
	trust, trustErr := certs.Trust(m.TLSCA)
	secret, secretErr := auth.ReadSecret(m.SecretFile)
	if err := errors.Join(trustErr, secretErr); err != nil {
		return 0, err
	}
	var wg sync.WaitGroup
	var failures atomic.Int64
	for i := range connections {
		wg.Go(func() {
			commands := []string{fmt.Sprintf("AUTH %s %s", m.User, secret), fmt.Sprintf("SET gateway:%d back", rand.Int())}
			for !connect(ctx, m.Nodes[i%len(m.Nodes)].Addr, trust, commands) && sleep.For(ctx, rand.N(2*meanRetry)) {
				failures.Add(1)
			}
		})
	}
	wg.Wait()
	return failures.Load(), ctx.Err()
}

// connect reports whether a new connection got OK for each command. If so, it stays open until ctx ends.
func connect(ctx context.Context, addr string, trust *tls.Config, commands []string) bool {
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: connectLimit}, "tcp", addr, trust)
	if err != nil {
		return false
	}
	conn.SetDeadline(time.Now().Add(connectLimit))
	in := bufio.NewReaderSize(conn, 64)
	for _, command := range commands {
		fmt.Fprint(conn, command, "\r\n")
		if reply, _ := in.ReadString('\n'); reply != "+OK\r\n" {
			conn.Close()
			return false
		}
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return true
}
