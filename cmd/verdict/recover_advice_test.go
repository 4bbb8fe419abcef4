package main

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/server"
)

func TestRecoverAdvisesOnlyTheFlagsThatWouldHelp(t *testing.T) {
	claimed := server.Recovery{Outcome: "failed", Reason: "add '--abandon n3' to 'verdict recover'"}
	planned := server.Recovery{Node: "n1", Outcome: "planned"}
	refused := server.Recovery{Node: "n1", Outcome: "failed", Reason: server.ErrLossNotAccepted.Error()}
	for _, c := range []struct {
		yes        bool
		recoveries []server.Recovery
		want       bool
	}{
		{false, []server.Recovery{claimed}, false},
		{true, []server.Recovery{claimed}, false},
		{false, []server.Recovery{claimed, planned}, true},
		{true, []server.Recovery{claimed, refused}, true},
	} {
		err := recoveryError(server.RecoverRequest{Yes: c.yes}, c.recoveries)
		if err == nil || strings.Contains(err.Error(), "--accept-data-loss") != c.want {
			t.Errorf("with %+v, it says %v", c, err)
		}
	}
}
