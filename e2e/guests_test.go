package e2e

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// Each unfinished handshake takes about 70 KB, so a node with 128 MiB may keep only about a hundred.
func TestStrangersAreBoundedByTheProcessMemory(t *testing.T) {
	t.Parallel()
	n := startCluster(t, local.Config{Nodes: 1, Groups: 1, Secure: true, ServeFlags: []string{"--process-memory", "128MiB"}}).Nodes()[0]
	halfAHandshake := "\x16\x03\x01\x40\x00\x01\x00\xff\x00" + strings.Repeat("\x00", 16000)
	for addr, input := range map[string]string{n.Addr: halfAHandshake, n.Admin: halfAHandshake, n.Peer: ""} {
		// A stranger that has been pushed out is closed long before the newest, whom only its timeout ends.
		const strangers = 200
		var closed atomic.Int64
		var newest net.Conn
		for i := range strangers + 1 {
			c := dial(t, addr)
			io.WriteString(c, input)
			newest = c
			if i < strangers {
				go func() { io.Copy(io.Discard, c); closed.Add(1) }()
			}
		}
		eventually(t, "half of the strangers are closed", func() bool { return closed.Load() >= strangers/2 })
		newest.SetReadDeadline(time.Now().Add(time.Second / 2))
		if _, err := io.Copy(io.Discard, newest); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s kept its strangers until their time was up", addr)
		}
	}
}
