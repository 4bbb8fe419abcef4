package api

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

func TestAWriteThatCommittedWithoutItsResultSaysSo(t *testing.T) {
	r := request.Request{Outcome: outcome.Outcome{Status: outcome.Committed}}
	if reply := string(wording.AppendOutcomeResult(nil, resp.V2, &r)); !strings.HasPrefix(reply, "-COMMITTED ") {
		t.Errorf("got %q", reply)
	}
}
