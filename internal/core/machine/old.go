package machine

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file serves only the replay of old entries; see cluster.Level.Old.

// awaitOld takes in an old entry as a full load. The leader then proposes no write until it has applied
// that entry, so the forecast needs none of the old rules.
func (f *Forecast) awaitOld() {
	f.overlay.GiveUp()
	f.charge(maxLoad + 1)
}

// errMisjudged is for a write that an old leader has decided on a wrong forecast, so that its effects
// cannot be applied. The replicas of that release stop at it, so nobody has been given the reply that the log holds.
var errMisjudged = value.ErrorOf("ERR the leader misjudged this write, and nothing was changed; send it again under a new ID")

// onlyVersions turns effects into ones that take the same versions, on which later decided writes count, and change no key.
func onlyVersions(effects effect.List) effect.List {
	effects = slices.DeleteFunc(effects, func(e effect.Effect) bool { return !e.Kind.TakesVersion() })
	for i := range effects {
		effects[i] = effect.Effect{Kind: effect.TakeToken}
	}
	return effects
}
