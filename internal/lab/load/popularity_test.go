package load

import (
	"fmt"
	"math"
	"testing"
)

func TestPopularityKeepsToItsWeights(t *testing.T) {
	const draws = 2_000_000
	for _, skew := range []float64{0, 0.99, 3} {
		weights, total := make([]float64, 1000), 0.0
		for i := range weights {
			weights[i] = math.Pow(float64(i+1), -skew)
			total += weights[i]
		}
		p, d, drawn := newPopularity(weights), dice{1}, make([]float64, len(weights))
		for range draws {
			drawn[p.draw(d.Uint64())]++
		}
		for i, w := range weights {
			want := draws * w / total
			margin := 5*math.Sqrt(want) + 2
			within(t, fmt.Sprintf("at skew %g, the count of %d", skew, i), drawn[i], want-margin, want+margin)
		}
	}
}
