package kv

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

func stillAbsent(s *State, key []byte, read command.Item) bool {
	test := command.NewTxn(nil, command.ReplyFlag).With(command.Step{Op: command.IfVersion, Key: key, N: read.SignedVersion()})
	return HoldsIn(s, test)
}

func TestAnAbsentKeysVersionNeverHoldsWronglyAndSeldomFailsNeedlessly(t *testing.T) {
	const keys = 200
	d := newDriver(Heap)
	d.do(set([]byte("first"), nil, 0))
	beforeUpgrade := get(d.State, seat(0))
	d.do(set(seat(0), nil, 0))
	d.do(del(seat(0)))

	d.begin(Stamp{Time: d.Time(), Level: cluster.NewestLevel})
	equal(t, "a version from before an old entry's write holds", stillAbsent(d.State, seat(0), beforeUpgrade), false)
	read := get(d.State, seat(0))
	for i := range keys {
		d.do(set(seat(i), nil, 1))
	}
	d.begin(Stamp{Time: d.Time() + 2, Level: cluster.NewestLevel})

	for _, size := range []int{1, 100, ChunkSize} {
		s, err := load(Heap, chunksOf(d.State, size))
		must(t, err)
		needless := 0
		for i := range keys {
			equal(t, "the version of a key that has come and expired holds", stillAbsent(s, seat(i), read), false)
			equal(t, "its new version holds", stillAbsent(s, seat(i), get(s, seat(i))), true)
			holds := stillAbsent(s, seat(keys+i), read)
			equal(t, "the copy agrees", holds, stillAbsent(d.State, seat(keys+i), read))
			if !holds {
				needless++
			}
		}
		if needless > keys/8 {
			t.Errorf("%d of %d tests of untouched keys fail", needless, keys)
		}

		last := get(s, seat(0))
		s.Reopen(s.Time(), 1<<10)
		equal(t, "a version from before a loss of writes holds", stillAbsent(s, seat(0), last), false)
	}
}
