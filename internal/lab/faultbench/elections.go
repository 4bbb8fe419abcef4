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

// An election is a winner's line in its log.
type election struct {
	Time        time.Time
	Msg         string
	Group       cluster.GroupID
	Predecessor string // how the last leader was lost
	winner      string
}

// readElections returns all that the nodes have logged, in order.
func readElections(nodes []*local.Node) (all []election, err error) {
	for _, n := range nodes {
		text, err := os.ReadFile(n.Log)
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(text) {
			if e := (election{winner: n.Name}); json.Unmarshal(line, &e) == nil && e.Msg == "elected leader" {
				all = append(all, e)
			}
		}
	}
	slices.SortFunc(all, func(a, b election) int { return a.Time.Compare(b.Time) })
	return all, nil
}

// electionsSince returns when each group has elected a leader, and counts those times.
func electionsSince(nodes []*local.Node, since time.Time) (elections impact.Elections, count int, err error) {
	all, err := readElections(nodes)
	elections = impact.Elections{}
	for _, e := range all {
		if !e.Time.Before(since) {
			elections[e.Group] = append(elections[e.Group], e.Time)
			count++
		}
	}
	return elections, count, err
}

// deposedSince counts the leaders that were replaced, though they had neither handed over nor been struck.
func deposedSince(all []election, since time.Time, victim string, struck time.Time) (count int) {
	leaders := map[cluster.GroupID]string{}
	for _, e := range all {
		failed := victim != "" && leaders[e.Group] == victim && e.Time.After(struck)
		if !e.Time.Before(since) && e.Predecessor != "handed-over" && !failed {
			count++
		}
		leaders[e.Group] = e.winner
	}
	return count
}
