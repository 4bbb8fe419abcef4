package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// listsACollection reports whether a proxy that greets as 1b9dac7c and b01ab46a both do is given a hash's key.
func listsACollection(t *testing.T, level cluster.Level) bool {
	r, m := start(t), testMap()
	m.Level = level
	r.with(func() { r.m = m })
	c := r.dial()
	c.expect("HSET seats f v", "1")
	c.do("ENCODED CLOCK 5")
	group := cluster.GroupOf(cluster.Slot([]byte("seats")), testGroups)
	c.Write(resp.AppendBulks(nil, []string{"ENCODED", "READ", fmt.Sprint(group), string(command.NewScan(nil, 0, 100))}))
	return strings.Contains(c.receive(), "seats")
}

func TestAProxyOfTheLastReleaseListsCollectionsUntilFinalize(t *testing.T) {
	t.Parallel()
	if !listsACollection(t, cluster.CollectionLevel) || listsACollection(t, cluster.KnownProxyLevel) {
		t.Error("want the key at level 11, and a refusal at 12")
	}
}

func TestAtLevel11AnOldProxyIsGivenNoCollection(t *testing.T) {
	t.Parallel()
	if open := mark.OpenBug(t, "suspect-11", "was given a collection"); listsACollection(t, cluster.CollectionLevel) {
		open.Errorf("a proxy of 1b9dac7c was given a collection")
	}
}
