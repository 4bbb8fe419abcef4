package main

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/server"
)

func TestRecoverAdvisesOnlyTheFlagsThatWouldHelp(t *testing.T) {
	stalled := server.Recovery{Outcome: "failed", Reason: "the disk of n3 has failed or stalled"}
	planned := server.Recovery{Node: "n1", Outcome: "planned"}
	refused := server.Recovery{Node: "n1", Outcome: "failed", Reason: server.ErrLossNotAccepted.Error()}
	for _, c := range []struct {
		yes        bool
		recoveries []server.Recovery
		want       bool
	}{
		{false, []server.Recovery{stalled}, false},
		{true, []server.Recovery{stalled}, false},
		{false, []server.Recovery{stalled, planned}, true},
		{true, []server.Recovery{stalled, refused}, true},
	} {
		err := recoveryError(server.RecoverRequest{Yes: c.yes}, c.recoveries)
		if err == nil || strings.Contains(err.Error(), "--accept-data-loss") != c.want {
			t.Errorf("with %+v, it says %v", c, err)
		}
	}
}
