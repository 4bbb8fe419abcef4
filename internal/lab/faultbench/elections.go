package faultbench

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// electionsSince reads from the nodes' logs when each group has elected a leader, and counts those times.
func electionsSince(nodes []*local.Node, since time.Time) (elections impact.Elections, count int, err error) {
	elections = impact.Elections{}
	for _, n := range nodes {
		text, err := os.ReadFile(n.Log)
		if err != nil {
			return nil, 0, err
		}
		for line := range bytes.Lines(text) {
			var entry struct {
				Time  time.Time
				Msg   string
				Group cluster.GroupID
			}
			if json.Unmarshal(line, &entry) == nil && entry.Msg == "elected leader" && !entry.Time.Before(since) {
				elections[entry.Group] = append(elections[entry.Group], entry.Time)
				count++
			}
		}
	}
	for _, times := range elections {
		slices.SortFunc(times, time.Time.Compare)
	}
	return elections, count, nil
}
