package wal

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

func replaced(nodes int) (list cluster.Incarnations) {
	for i := range nodes {
		list = append(list, cluster.Incarnation{Node: cluster.NodeID(i + 1), Number: 1 << 62})
	}
	return list
}

func TestRecordsAreNoLargerAfterAThousandReplacements(t *testing.T) {
	size := func(list cluster.Incarnations) int {
		w := writer{groups: groups{}, counted: map[cluster.GroupID]bool{}}
		w.current.size = 1 // past the segment's first batch
		var before int
		for index := range uint64(100) {
			s := step{Record: entryAt(index+1, text(index))}
			s.State.Incarnations = list
			w.addStep(&s)
			if index == 0 {
				before = len(w.batch)
			}
		}
		return len(w.batch) - before
	}
	if fresh, aged := size(nil), size(replaced(1000)); aged > fresh+99 { // a flag may take a byte
		t.Errorf("the records after the first take %d bytes, and took %d", aged, fresh)
	}
}

func TestIncarnationsThatRecordsLeaveOutAreRecovered(t *testing.T) {
	mem := crashfs.New()
	l := start(t, mem)
	var list cluster.Incarnations
	for i := range 60 {
		if i%17 == 0 {
			list = append(replaced(i), cluster.Incarnation{Node: 99, Number: cluster.Removed, Below: 9})
		}
		r := entryAt(1, nil)
		r.Entries = nil // so that old segments are dropped
		r.State.Replica, r.State.Incarnations = cluster.ReplicaID(1+i/25), list
		l.Append(r)
		must(t, l.Sync())
		if i%7 != 6 {
			continue
		}
		mem = mem.Kill()
		if got := read(t, mem).Groups()[0].Head.State.Incarnations; !slices.Equal(got, list) {
			t.Fatalf("after record %d: got %v", i, got)
		}
		l = start(t, mem)
	}
}
