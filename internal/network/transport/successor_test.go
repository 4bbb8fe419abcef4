package transport

import (
	"crypto/tls"
	"testing"
)

func TestOnlyATrustedSuccessorOfItsOwnClusterStopsANode(t *testing.T) {
	fixed := func(cfg *tls.Config) func() *tls.Config { return func() *tls.Config { return cfg } }
	ours, theirs := fixed(mutualTLS(t)), fixed(mutualTLS(t))
	for name, c := range map[string]struct {
		oldTLS, newTLS func() *tls.Config
		succeeds       []string
		stops          bool
	}{
		"a successor":                      {nil, nil, []string{"c"}, true},
		"a successor's successor":          {nil, nil, []string{"c", "d"}, true},
		"a successor, with TLS":            {ours, ours, []string{"c"}, true},
		"an ordinary restore":              {nil, nil, nil, false},
		"another cluster's successor":      {ours, ours, []string{"b"}, false},
		"one under another authority":      {ours, theirs, []string{"c"}, false},
		"one without TLS, where it is due": {ours, nil, []string{"c"}, false},
	} {
		stopped := false
		old := start(t, 1, Config{TLS: c.oldTLS, Succeeded: func(string) { stopped = true }}) // of cluster "c"
		later := start(t, 0, Config{TLS: c.newTLS})
		later.SetPredecessors(c.succeeds)
		later.Join("e", 2, 0, later)
		if _, err := old.Call(t.Context(), later.Addr(), "echo", nil); err == nil || stopped != c.stops {
			t.Errorf("%s: the call ends with %v, and stopped is %v", name, err, stopped)
		}
	}
}
