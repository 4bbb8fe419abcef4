package load

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// HottestKeys returns a key in each of the n groups that will get the most traffic, in a store of so many groups.
func (w Workload) HottestKeys(groups, n int) (keys []string) {
	weights := map[cluster.GroupID]float64{}
	var firsts []section // of each group
	for i, s := range newVenue(w, groups).sections {
		if weights[s.group] == 0 {
			firsts = append(firsts, s)
		}
		weights[s.group] += math.Pow(float64(i+1), -w.Skew)
	}
	slices.SortStableFunc(firsts, func(a, b section) int { return cmp.Compare(weights[b.group], weights[a.group]) })
	for _, s := range firsts[:min(n, len(firsts))] {
		keys = append(keys, s.prefix+"0")
	}
	return keys
}
