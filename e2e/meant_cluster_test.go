package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestAnAddressThatIsDownLeadsNoCommandToAnotherCluster(t *testing.T) {
	t.Parallel()
	staging, live := operate(t, local.Config{Nodes: 3, Groups: 1}), operate(t, local.Config{Nodes: 1, Groups: 1})
	ours, stray := staging.Addrs(), live.Addrs()[0]
	dial(t, stray).store("{gig}:A1", "sold")
	staging.Nodes()[0].Kill()
	file := filepath.Join(t.TempDir(), "seats.jsonl")
	must(t, os.WriteFile(file, []byte(`{"key":"{gig}:A2","value":"free"}`+"\n"), 0o600))
	for _, args := range [][]string{{"del", "{gig}:A1"}, {"load", file, "--again"}, {"delete", "--match", "{gig}:*", "--yes"}, {"pause"}} {
		at := func(addrs ...string) []string {
			return append(args, "--timeout", "1m", "--addr", strings.Join(addrs, ","))
		}
		exitsWith(t, "different clusters", at(ours[0], stray)...)
		mustRun(t, at(ours[0], stray, ours[1], ours[2])...)
		mustRun(t, at(stray, ours[1], ours[2])...)
	}
	same(t, []any{live.status().Paused, dial(t, stray).served("MGET", "{gig}:A1", "{gig}:A2")}, "[false [sold <nil>]]")
}

func TestAnAddressThatIsDownLeadsNoProxyToAnotherCluster(t *testing.T) {
	t.Parallel()
	staging, live := operate(t, local.Config{Nodes: 3, Groups: 1}), operate(t, local.Config{Nodes: 1, Groups: 1})
	ours, stray := staging.Addrs(), live.Addrs()[0]
	dial(t, stray).store("seat", "sold")
	staging.Nodes()[0].Kill()
	p := newSidecar(t)
	p.start([]string{ours[0], stray, ours[1], ours[2]})
	p.awaitPage("/readyz", "ok\n")
	same(t, dial(t, p.addr).served("GET", "seat"), nil)
}
