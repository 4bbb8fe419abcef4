package e2e

import (
	"bufio"
	"crypto/tls"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/network/auth"
)

// Readers ask for the status, many times at once. Every node is up throughout.
func TestReadersCannotMakeTheStatusCallHealthyNodesDown(t *testing.T) {
	mark.Large(t)
	const readers, lasting = 8, 6 * time.Second
	v := startVault(t)
	gateway := v.dial(t, auth.Writer)
	t.Log("before:", writeFor(gateway, time.Second))
	var conns []*conn
	for _, v.node = range v.Nodes() {
		for range readers {
			r := v.dial(t, auth.Reader)
			r.do("HELLO", 3)
			r.expect("OK", "CLIENT", "TAGGED")
			conns = append(conns, r)
		}
	}
	var answers, wrong atomic.Int64
	var wg sync.WaitGroup
	for _, r := range conns {
		r.SetDeadline(time.Now().Add(lasting))
		go io.WriteString(r, strings.Repeat("VERDICT status\r\n", 1000))
		wg.Go(func() {
			defer r.Conn.(*tls.Conn).NetConn().Close()
			for lines := bufio.NewScanner(r.in); lines.Scan(); {
				if line := lines.Text(); strings.HasPrefix(line, "{") {
					if answers.Add(1); strings.Contains(line, `"up":false`) {
						wrong.Add(1)
					}
				}
			}
		})
	}
	t.Log("with readers:", writeFor(gateway, lasting))
	if wg.Wait(); wrong.Load() > 0 {
		t.Errorf("%d of %d answers say that a node is down", wrong.Load(), answers.Load())
	}
}
