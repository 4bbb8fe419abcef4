// Package archive makes the decisions of the continuous backup: where each group's entries are read, when
// they have a gap, and which cuts hold. It also replays them. Package archiver gives it a cluster and a store.
//
// A cut names, for each group, the entry at which its log ended at one and the same instant. It is found so:
//
//  1. Every leader says where its log ends.
//  2. Once all have answered, each says so again, and then appends an entry.
//  3. If no log has grown, each ended there at an instant between the two rounds.
//  4. If each group commits a later entry in the same term, its leader was the true one at that instant.
//
// So a cut has every write that was acknowledged or read before that instant, and none that was sent after it.
// No clock is trusted. The leaders pause between the rounds only so that step 3 succeeds under load.
package archive

import (
	"maps"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Tails names one entry in each of some groups.
type Tails map[cluster.GroupID]message.EntryID

// Latest returns what the latest of each group's leaders has said.
func Latest(answers []Tails) Tails {
	latest := Tails{}
	for _, tails := range answers {
		for g, tail := range tails {
			if tail.Term > latest[g].Term {
				latest[g] = tail
			}
		}
	}
	return latest
}

// Unmoved is step 3, given the answers in both rounds. It returns nil if some log has grown, or some group has not answered.
func Unmoved(groups int, first, second []Tails) Tails {
	tails := Latest(first)
	if len(tails) < groups || !maps.Equal(tails, Latest(second)) {
		return nil
	}
	return tails
}

// judge is step 4, given the latest entries that are known to be committed.
// A group that has gone on to another term refutes the cut, since it is not known when that began.
func judge(cut, committed Tails) (holds, refuted bool) {
	holds = true
	for g, at := range cut {
		if committed[g].Term > at.Term {
			return false, true
		}
		holds = holds && committed[g].Term == at.Term && committed[g].Index > at.Index
	}
	return holds, false
}
