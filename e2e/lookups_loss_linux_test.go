package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/names"
)

// keepsOnly reports whether ip is the only address that n has saved for the node other.
func keepsOnly(n, other *local.Node, ip string) bool {
	var kept map[string][]string
	text, _ := os.ReadFile(filepath.Join(n.Data, names.File))
	return json.Unmarshal(text, &kept) == nil && slices.Equal(kept[other.Name+".verdict.test"], []string{ip})
}

// The kept addresses between n1 and the others are out of date, both ways. So it hears nobody, and each dial
// is refused as by a dead node. Only the failed look-ups say that the others may serve, as they do.
func TestOldAddressesAndFailedLookupsAllowNoLoss(t *testing.T) {
	heavy(t)
	t.Parallel()
	for name, fault := range map[string]func(*nameServer){
		"silent":     func(s *nameServer) { s.down = true },
		"no address": func(s *nameServer) { s.records = nil },
	} {
		t.Run(name, func(t *testing.T) {
			const old = "127.0.0.2"
			o, s := startNamed(t)
			n1, n2, n3 := o.Node("n1"), o.Node("n2"), o.Node("n3")
			n1.Kill()
			s.change(func() { s.records["n1"] = []string{old} })
			eventually(t, "the others have an old address", func() bool { return keepsOnly(n2, n1, old) && keepsOnly(n3, n1, old) })
			kept, _ := json.Marshal(map[string][]string{"n2.verdict.test": {old}, "n3.verdict.test": {old}})
			must(t, os.WriteFile(filepath.Join(n1.Data, names.File), kept, 0o600))
			s.change(func() { fault(s) })
			dial(t, n2.Addr).commit(newID(), "SET", "seat", "ann", "NX")
			must(t, n1.Start())
			o.awaitListening(n1)

			status := statusAt(t, n1)
			if !strings.Contains(status, "Mend the name service") || strings.Contains(status, "--gone") {
				t.Errorf("n1 says:\n%s", status)
			}
			const why = "look-up"
			o.refuses(why, "backup", "--salvage", "--gone", "n2,n3", filepath.Join(t.TempDir(), "salvaged"))
			o.refuses(why, "recover", "--yes", "--accept-data-loss", "--gone", "n2,n3")
			if log := n1.Tail(1000); strings.Contains(log, "--gone") {
				t.Errorf("n1 advises a loss in its log:\n%s", log)
			}

			s.change(func() {
				s.down, s.records = false, map[string][]string{"n1": {"127.0.0.1"}, "n2": {"127.0.0.1"}, "n3": {"127.0.0.1"}}
			})
			must(t, n1.WaitReady(bounded(t)))
			same(t, dial(t, n1.Addr).served("GET", "seat"), "ann")
		})
	}
}
