package server

import (
	"encoding/json"
	"io/fs"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

func TestAFolderIsAcceptedOnlyAtALevelThatTheReleaseSupports(t *testing.T) {
	for level, refused := range map[cluster.Level]bool{0: false, cluster.NewestLevel: false, cluster.NewestLevel + 1: true} {
		m := &cluster.Map{Cluster: "c", Level: level, Nodes: []cluster.Node{{ID: 1, Name: "n1"}}}
		text, err := json.Marshal(record{Name: "n1", Self: 1, Map: m})
		if err != nil {
			t.Fatal(err)
		}
		s := &identity{cfg: Config{Name: "n1"}}
		err = s.acceptFolder(func(name string) ([]byte, error) {
			if name == mapFile || name == identityFile {
				return text, nil
			}
			return nil, fs.ErrNotExist
		}, true)
		if refused != (err != nil) || refused && !strings.Contains(err.Error(), "run a newer release") {
			t.Errorf("at level %d the start says %v", level, err)
		}
	}
}

func TestAPinShutsOutEarlierReleasesAndLeavesTheLevel(t *testing.T) {
	var w recordWriter
	var stored []byte
	before := record{Map: &cluster.Map{Cluster: "c", Level: cluster.OldestLevel}}
	pinned := before
	pinned.pin = cluster.NewestLevel
	for _, r := range []record{pinned, before} { // a save of the map may come late
		if err := w.write(func(_ string, text []byte) error { stored = text; return nil }, mapFile, func() *record { return &r }); err != nil {
			t.Fatal(err)
		}
		var byEarlier record
		if err := json.Unmarshal(stored, &byEarlier); err != nil || byEarlier.Map.Level != cluster.NewestLevel {
			t.Errorf("a release that knows of no pins would start on %s: %v", stored, err)
		}
		got, err := decodeRecord(stored)
		if err != nil || got.Map.Level != cluster.OldestLevel || got.pin != cluster.NewestLevel {
			t.Errorf("%s reads as %+v, %v", stored, got, err)
		}
	}
}

func TestTheLevelRisesOnlyIfEveryListedFolderIsPinned(t *testing.T) {
	pinned := []folderID{{1, 0}, {2, 5}}
	for n, rises := range map[cluster.Node]bool{{ID: 2, Incarnation: 5}: true, {ID: 2, Incarnation: 6}: false, {ID: 3}: false} {
		m, err := withLevel(&cluster.Map{Nodes: []cluster.Node{{ID: 1}, n}}, cluster.NewestLevel, pinned)
		if rises != (err == nil) || rises && m.Level != cluster.NewestLevel {
			t.Errorf("with %+v: %+v, %v", n, m, err)
		}
	}
}

func TestAClusterIsNotFoundedOnMixedReleases(t *testing.T) {
	nodes := []description{{Node: cluster.Node{Name: "new"}, Levels: cluster.OwnLevels()}, {Node: cluster.Node{Name: "old"}}}
	if _, err := newFoundingPlan(nodes, InitRequest{Groups: 1}); err == nil || !strings.Contains(err.Error(), "release of old") {
		t.Errorf("got %v", err)
	}
}

func TestAnOutdatedClusterIsFinalizedOnlyIfMostNodesAnswerAndNoneIsOlder(t *testing.T) {
	m := &cluster.Map{Nodes: []cluster.Node{{Name: "a", Peer: "a:1"}, {Name: "b", Peer: "b:1"}, {Name: "c", Peer: "c:1"}}}
	own, earlier := cluster.OwnLevels(), cluster.Levels{Oldest: 8, Newest: cluster.OldestLevel}
	type releases = map[string]cluster.Levels
	for i, c := range []struct {
		found   census
		gone    []string
		refusal string
	}{
		{census{releases: releases{"a": own, "b": own}}, nil, ""},
		{census{releases: releases{"a": own}}, nil, "start b, c"},
		{census{releases: releases{"a": own}}, []string{"b"}, "start c"},
		{census{releases: releases{"a": own}}, []string{"b", "c"}, ""},
		{census{releases: releases{"a": own, "b": own, "c": earlier}}, []string{"c"}, "c supports only"},
		{census{releases: releases{"a": own, "b": own}, refusals: map[string]error{"c:1": transport.ErrRefused}}, nil, "c may run an earlier release"},
	} {
		err := c.found.upgrade(m, c.gone).Refusal()
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("case %d: got %v, want %q", i, err, c.refusal)
		}
	}
}
