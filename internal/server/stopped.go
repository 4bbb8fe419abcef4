package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file makes the stop of a replica with another history outlast the process. An operator undoes it by removing its file.

func stopFile(g cluster.GroupID) string {
	if g == cluster.PlacementGroup {
		return "stopped-placement"
	}
	return fmt.Sprintf("stopped-%d", g)
}

// storedStops returns the groups whose replicas an earlier run has stopped.
func storedStops(readFile func(string) ([]byte, error), m *cluster.Map) []cluster.GroupID {
	return slices.DeleteFunc(m.GroupIDs(), func(g cluster.GroupID) bool {
		_, err := readFile(stopFile(g))
		return err != nil && !errors.Is(err, store.ErrDamaged)
	})
}

// storeStops may miss a stop just before a crash. That replica is then shunned, and stopped again.
func (s *server) storeStops(ctx context.Context) {
	stored := map[cluster.GroupID]bool{}
	for sleep.For(ctx, s.electionTimeout()) {
		for g, why := range s.node.Stopped() {
			if why == host.OtherHistory && !stored[g] {
				stored[g] = s.store.WriteFile(stopFile(g), []byte(why)) == nil
			}
		}
	}
}
