package load

import (
	"encoding/json"
	"testing"
	"time"
)

func TestQuantilesSurviveJSON(t *testing.T) {
	var l, read Latencies
	for i := range 995 {
		l.Record(time.Duration(i+1) * ms)
	}
	for range 5 {
		l.Record(Never)
	}
	text, err := json.Marshal(l)
	must(t, err)
	must(t, json.Unmarshal(text, &read))
	for _, l := range []*Latencies{&l, &read} {
		within(t, "p50", l.Quantile(0.5), 500*ms, 505*ms)
		within(t, "p99", l.Quantile(0.99), 990*ms, 995*ms)
		within(t, "p99.5", l.Quantile(0.995), 995*ms, 995*ms)
		within(t, "p99.6", l.Quantile(0.996), Never, Never)
	}
}
