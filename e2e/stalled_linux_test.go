package e2e

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// The manual asks for 1 GiB for connections. That must cover the process, with the collector's garbage.
func TestStalledClientsGrowANodeByLessThanTheManualAsksFor(t *testing.T) {
	mark.Large(t)
	if raceDetector() {
		t.Skip("the race detector multiplies a process's size")
	}
	const conns, allowed = 400, 1 << 30
	value := strings.Repeat("v", 1_000_000)
	set, mset := wireOf("SET", "a", value), wireOf("MSET", "a", value, "a", value, "a", value, "a", value)
	for name, wire := range map[string][]byte{
		"MGET":                           slices.Repeat(wireOf("MGET", "a", "a", "a"), 3),
		"COMMAND INFO":                   wireOf(append([]string{"COMMAND", "INFO"}, slices.Repeat([]string{"client"}, 10_000)...)...),
		"a MULTI without EXEC":           slices.Concat(wireOf("MULTI"), set, set, set, set),
		"a command that is not complete": mset[:len(mset)-10],
	} {
		t.Run(name, func(t *testing.T) {
			n := startCluster(t, local.Config{Nodes: 1}).Nodes()[0]
			dial := func() *net.TCPConn {
				sock, err := net.Dial("tcp", n.Addr)
				must(t, err)
				t.Cleanup(func() { sock.Close() })
				return sock.(*net.TCPConn)
			}
			writer, reply := dial(), ""
			must(t, writer.SetDeadline(time.Now().Add(testTimeout)))
			writer.Write(set)
			if fmt.Fscanln(writer, &reply); reply != "+OK" {
				t.Fatalf("SET got %q", reply)
			}

			before, most := n.Usage().RSS, int64(0)
			for range conns {
				sock := dial()
				must(t, sock.SetReadBuffer(16<<10))
				must(t, sock.SetWriteBuffer(64<<10))
				go sock.Write(wire)
			}
			// By then the first have been closed, and others have taken their room.
			for began := time.Now(); time.Since(began) < 8*time.Second; time.Sleep(10 * time.Millisecond) {
				if most = max(most, n.Usage().RSS-before); most > allowed {
					t.Fatalf("the node grew by %d MiB", most>>20)
				}
			}
			t.Logf("the node grew by %d MiB", most>>20)
		})
	}
}
