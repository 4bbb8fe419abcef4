package admin

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func TestALookupClaimsNoMoreThanIsCertain(t *testing.T) {
	is := func(s outcome.Status) Answer { return Answer{Outcome: outcome.Outcome{Status: s}} }
	refused := func(why outcome.Reason) Answer { return Answer{Outcome: outcome.Refusal(why)} }
	for _, c := range []struct {
		answers []Answer
		want    string
	}{
		{[]Answer{is(outcome.Open), is(outcome.Ahead)}, "open"},
		{[]Answer{is(outcome.Open), is(outcome.Expired)}, "expired"},
		{[]Answer{is(outcome.Open), is(outcome.Unknown)}, "unknown"},
		{[]Answer{is(outcome.Open), {}}, "unknown"},
		{[]Answer{is(outcome.Expired), is(outcome.Committed)}, "committed"},
		{[]Answer{refused(outcome.TermClosed)}, "unknown"}, // a later attempt may be open
		{[]Answer{refused(outcome.Cancelled), is(outcome.Open)}, "not-applied"},
		{[]Answer{refused(outcome.Cancelled), is(outcome.Committed), is(outcome.Unknown)}, "not-applied committed unknown"},
	} {
		var got []string
		for _, f := range findings(c.answers) {
			got = append(got, f.Outcome)
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%+v: got %v, want %s", c.answers, got, c.want)
		}
	}
}

func TestALookupGoesByWhoWonAndGivesNoReason(t *testing.T) {
	for want, result := range map[string]value.Head{
		"Result: nil. Won: true.":  {Kind: value.Nil, Misleads: true},
		"Result: nil. Won: false.": {Kind: value.NilArray},
		"its reply. Won: false.":   {Kind: value.Bytes, N: 3, Misleads: true},
	} {
		found := findings([]Answer{{Outcome: outcome.Outcome{Status: outcome.Committed, Result: result}}})
		if !strings.HasSuffix(found[0].Detail, want) {
			t.Errorf("got %q, want %q", found[0].Detail, want)
		}
	}
}
