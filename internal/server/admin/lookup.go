package admin

import (
	"fmt"
	"strings"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// An Answer is what one group's log says of a request ID.
type Answer struct {
	Group   cluster.GroupID
	Outcome outcome.Outcome
}

type finding struct {
	Outcome string `json:"outcome"`
	Detail  string `json:"detail"`
}

// findings puts answers into words. An ID is scoped to its key's slot, which is
// not known here, so what one group has on record speaks for that group only.
// And absence is never not-applied: an attempt may be on its way.
func findings(answers []Answer) (found []finding) {
	add := func(s outcome.Status, format string, args ...any) {
		found = append(found, finding{s.String(), fmt.Sprintf(format, args...)})
	}
	var silent []string
	forgotten := false
	for _, a := range answers {
		switch o, group := a.Outcome, placement.GroupName(a.Group); {
		case o.Status == outcome.Committed:
			add(o.Status, "At %v. Result: %s. Won: %t.", o.Position, describe(o.Result), o.Result.Won())
		case o.Status == outcome.NotApplied && o.Reason >= outcome.Cancelled:
			add(o.Status, "The ID is void in %s (%v): no attempt under it has taken effect there, or ever will.", group, o.Reason)
		case o.Status == outcome.Expired:
			forgotten = true
		case o.Status != outcome.Open && o.Status != outcome.Ahead:
			silent = append(silent, group)
		}
	}
	if n := len(silent); n > 0 {
		if n > 3 {
			silent = append(silent[:3], fmt.Sprintf("and %d more", n-3))
		}
		add(outcome.Unknown, "This node got no answer from %s. If the key is there, ask another node.", strings.Join(silent, ", "))
	}
	if len(found) == 0 && forgotten {
		add(outcome.Expired, "The ID is below the ID floor, where outcomes are forgotten. The write may or may not have committed.")
	} else if len(found) == 0 {
		add(outcome.Open, "No group has this ID in its log. An attempt may still be on its way; 'verdict cancel KEY ID' settles it for good.")
	}
	return found
}

func describe(r value.Head) string {
	switch r.Kind {
	case value.OK:
		return "OK"
	case value.Nil, value.NilArray:
		return "nil"
	case value.Integer:
		return fmt.Sprint(r.N)
	case value.Array, value.OldArray, value.Bytes, value.Status, value.Map, value.Set, value.Pairs, value.Double, value.Keyed:
		return "it was executed, and FATE shows its reply"
	}
	return "an error; nothing changed"
}
