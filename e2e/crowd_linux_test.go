package e2e

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/certs"
	"github.com/tallyhoe/verdict/internal/network/connlimit"
)

// Gateways return all at once to a node with TLS, whose limit on open files is the kernel's default. It has a place for each.
func TestACrowdGetsInUnderALowLimitOnFiles(t *testing.T) {
	mark.Large(t)
	crowdGetsIn(t)
}

// This node has room for only 84 of them at a time before they log in.
func TestACrowdGetsInAtANodeWithLittleMemory(t *testing.T) {
	mark.Large(t)
	crowdGetsIn(t, "--process-memory", "128MiB")
}

func crowdGetsIn(t *testing.T, flags ...string) {
	const limit = 4096
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1, Secure: true, ServeFlags: flags})
	n, access := c.Nodes()[0], c.Access(auth.Writer)
	trust, err := certs.Trust(access.TLSCA)
	must(t, err)
	secret, err := auth.ReadSecret(access.SecretFile)
	must(t, err)
	n.Kill()
	limited := exec.Command("sh", append([]string{"-c", fmt.Sprint("ulimit -n ", limit, ` && exec "$@"`), "sh"}, n.Argv()...)...)
	limited.Env, limited.SysProcAttr = append(os.Environ(), "GOMAXPROCS=1"), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, limited.Start())
	defer limited.Wait()
	defer limited.Process.Kill()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	logIn := func() bool {
		sock, err := (&tls.Dialer{Config: trust}).DialContext(ctx, "tcp", n.Addr)
		if err != nil {
			return false
		}
		fmt.Fprintln(sock, "AUTH", access.User, secret)
		reply, _ := bufio.NewReader(sock).ReadString('\n')
		if reply != "+OK\r\n" {
			sock.Close() // or the retries could use up this process's files
			return false
		}
		t.Cleanup(func() { sock.Close() })
		return true
	}
	eventually(t, "the node is up", logIn)

	gateways := connlimit.Share(limit).Clients - 1
	var in atomic.Int64
	var wg sync.WaitGroup
	for range gateways {
		wg.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) { // as the Go client does
				if logIn() {
					in.Add(1)
					return
				}
			}
		})
	}
	wg.Wait()
	if int(in.Load()) < gateways {
		t.Errorf("after a minute, %d of %d gateways are in", in.Load(), gateways)
	}
}
