package front

import (
	"github.com/tallyhoe/verdict/internal/model/value"
)

// needsCollections reports whether v holds a kind that came with collections. A proxy
// from before them would take the first such element for the end of its array.
func needsCollections(v value.Value) bool {
	if v.Kind != value.Array {
		return v.Kind >= value.Map
	}
	for e := range v.Elements() {
		if needsCollections(e) {
			return true
		}
	}
	return false
}
