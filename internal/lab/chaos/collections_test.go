package chaos

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/family"
	"github.com/tallyhoe/verdict/internal/lab/history"
)

func TestTheModelKnowsEveryLastReadOfACollection(t *testing.T) {
	for _, op := range tag("{t}").readCollections() {
		if words := history.Queued(op.Args[1:])[0]; family.Lookup(words[0]).Run == nil {
			t.Errorf("the checker cannot judge %q", words)
		}
	}
}
