package docs

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/refusal"
)

func TestTheTableOfErrorsIsThatOfTheCode(t *testing.T) {
	table := "\n\n| Code | Meaning | Did it run? | Send it again? |\n|---|---|---|---|\n"
	for _, r := range refusal.All {
		table += fmt.Sprintf("| `%s` | %s | %s | %s |\n", r.Code, r.Cause, r.Effect, r.Resend)
	}
	if !strings.Contains(read(t, "protocol.md"), table+"\n") {
		t.Errorf("protocol.md should have this table:%s", table)
	}
}
