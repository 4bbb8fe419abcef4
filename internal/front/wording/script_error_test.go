package wording

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/refusal"
)

func TestNoScriptCanGiveAnErrorThatSpeaksForTheServer(t *testing.T) {
	for _, r := range refusal.All {
		ownFailure := r.Code == "ERR" || r.Code == "WRONGTYPE" || r.Code == "BADCART" || r.Code == "TORN"
		if text := r.Code + " x"; (shownError(text) == text) != ownFailure {
			t.Errorf("%q is shown as %q", text, shownError(text))
		}
	}
}
