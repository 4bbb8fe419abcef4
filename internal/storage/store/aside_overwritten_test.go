package store

import (
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/core/disk"
)

// A new leader has replaced an entry with one of a lower term, as Raft allows. A start then reads only
// the part of the log before that, which looks more up to date than the whole.
func TestALogComesBackThoughItsReadablePartHadALaterTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // failed reads are tried again after a wait
		mem, s, state := bootstrapped(t)
		state.Term, state.Commit = 3, 11
		write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 3, 13, 1)})
		for range 8 { // to a later segment
			write(t, s, disk.Record{Group: 7, State: state})
		}
		state.Term = 4
		write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 2, 13, 2)})
		must(t, s.Close())

		for _, segment := range files(mem, "log", ".wal")[:len(files(mem, "log", ".wal"))-1] {
			mem, s := startBlank(t, mem, segment)
			must(t, s.Close())
			expect(t, reopen(t, mem), state, "1/9 1 1 1 2 2")
		}
	})
}
