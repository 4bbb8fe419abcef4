package engine

import (
	"bytes"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/settle"
)

func TestQuestionsAndTermsNameTheirGroupOnceTheClusterTakesThat(t *testing.T) {
	id := outcome.NewID(1, 2, 3)
	for level, group := range map[cluster.Level][]string{cluster.OldestLevel: nil, cluster.NamedGroupLevel: {"GROUP", "12"}} {
		d := &driver{client: new(Client), name: nameOf(12)}
		d.client.directory.Store(&directory{level: level})
		expect := func(got []byte, before []string, after ...string) {
			if want := appendCommand(nil, append(append(before, group...), after...)...); !bytes.Equal(got, want) {
				t.Errorf("level %d: got %q, want %q", level, got, want)
			}
		}
		expect(appendCancel(nil, "k", id, d.named()), []string{"CANCEL", "k", id.String()})
		expect(appendFate(nil, "k", 7, d.named(), []outcome.ID{id}), []string{"FATE", "k", "TERM", "7"}, id.String())
		expect(appendRequest(nil, &Request{Kind: settle.Write, ID: id}, 7, d.named()), []string{"REQ", id.String(), "FAILFAST", "TERM", "7"})
	}
}
