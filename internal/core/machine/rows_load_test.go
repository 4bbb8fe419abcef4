package machine

import (
	"strconv"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// Each change of a row takes a version. A replica applies about 10,000 in a quarter of an election timeout.
func TestALeaderBoundsTheMembersThatShortWritesChange(t *testing.T) {
	const fields, most = 1000, 10_000
	fill := func(key string) command.Write {
		words := []string{"hset", key}
		for i := range 2 * fields {
			words = append(words, strconv.Itoa(i))
		}
		return parsed(words...)
	}
	unapplied := func(write func(key string) command.Write) int {
		s := newSolo(cluster.NewestLevel)
		s.do(fill("source"))
		var writes []command.Write
		for i := range 3 * most / fields {
			writes = append(writes, write(strconv.Itoa(i)))
		}
		version := s.KV.Version()
		s.propose(s.entry(writes...))
		s.commit()
		return int(s.KV.Version() - version)
	}
	if n := unapplied(func(key string) command.Write { return parsed("copy", "source", key) }); n < fields || n > most {
		t.Errorf("one entry of copies changed %d rows", n)
	}
	if n := unapplied(fill); n < 3*most {
		t.Errorf("writes that name their members were held back after %d", n)
	}
}
