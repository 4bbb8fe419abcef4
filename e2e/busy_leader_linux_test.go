package e2e

import (
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// A reader keeps the leader's node, which has two cores, busy with large replies.
func TestALeaderIsNotDeposedForMakingManyLargeReplies(t *testing.T) {
	mark.Large(t)
	for name, flood := range map[string]struct {
		conns   int
		command []byte
	}{
		"MGET of 24 MB": {16, wireOf(append([]string{"MGET"}, slices.Repeat([]string{"a"}, 24)...)...)},
		"COMMAND INFO":  {400, wireOf(append([]string{"COMMAND", "INFO"}, slices.Repeat([]string{"client"}, 10_000)...)...)},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, local.Config{Groups: 1, PrepareThread: onWitnessedCores, Env: []string{"GOMAXPROCS=2"}})
			dial(t, c.Addrs()[0]).commit(newID(), "SET", "a", strings.Repeat("v", 1_000_000))
			settle := func() { time.Sleep(time.Second) } // in which the nodes learn how quick their links are
			expectNoLoss(t, c, depositionLine, settle, func() {
				leader, _ := roles(t, c, "a")
				for range flood.conns {
					sock, err := net.Dial("tcp", leader.Addr)
					must(t, err)
					defer sock.Close()
					go sock.Write(slices.Repeat(flood.command, 4))
					go io.Copy(io.Discard, sock)
				}
				time.Sleep(3 * time.Second)
			})
		})
	}
}

func wireOf(words ...string) []byte {
	wire := resp.AppendArray(nil, len(words))
	for _, word := range words {
		wire = resp.AppendBulk(wire, word)
	}
	return wire
}
