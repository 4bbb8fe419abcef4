package admin

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A voter whose disk has failed still answers, but takes no more entries.
func TestAVoterThatDoesNotKeepUpIsNotSpare(t *testing.T) {
	r := replica.Report{Leading: true, Commit: 1000, Members: cluster.Founders([]cluster.NodeID{1, 2, 3})}
	for _, m := range r.Members.List {
		r.Peers = append(r.Peers, replica.PeerReport{Member: m, Match: 1000, Active: true, Trusted: true})
	}
	r.Replica, r.Peers[2].Match = r.Peers[0].Replica, 10
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(c chan<- prometheus.Metric) { sheet(c).replica(r) }))
	families, err := registry.Gather()
	for _, f := range families {
		if strings.HasSuffix(f.GetName(), "spare_voters") && f.Metric[0].Gauge.GetValue() == 0 {
			return
		}
	}
	t.Errorf("got %v, %v", families, err)
}
