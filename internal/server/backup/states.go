package backup

import (
	"bufio"
	"context"
	"fmt"
	"io"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
)

// This file has what an archive needs of the format: to take a base, to load it, and to make a backup of what it has replayed.

// TakeBase is [TakeStream] without a cut, and with each group's members. It does not disturb another backup.
func TakeBase(ctx context.Context, ask Ask, out io.Writer) (Header, error) {
	h, t, err := beginBase(ctx, ask)
	if err != nil {
		return h, err
	}
	if err := writeHeader(out, h); err != nil {
		return h, err
	}
	return h, copyGroups(ctx, out, h.Groups, copiesAtOnce, t.follow, func(int, int) {})
}

// TakePatch copies g alone, as it would be in a base, and without a header. It returns the header that a base would have.
func TakePatch(ctx context.Context, ask Ask, g cluster.GroupID, out io.Writer) (Header, error) {
	h, t, err := beginBase(ctx, ask)
	if err != nil {
		return h, err
	}
	if int(g) >= h.Groups {
		return h, fmt.Errorf("the cluster has no group %d", g)
	}
	copied, err := t.follow(ctx, int(g))
	if err != nil {
		return h, fmt.Errorf("group %d: %w", g, err)
	}
	defer copied.Close()
	_, err = copied.WriteTo(out)
	return h, err
}

func beginBase(ctx context.Context, ask Ask) (Header, *taker, error) {
	var status server.Status
	if err := ask(ctx, "", "status", nil, &status); err != nil {
		return Header{}, nil, err
	}
	h := headerOf(status)
	h.Apart = "it is the base of an archive; restore the whole archive"
	t := newTaker(ask, status, newMemorySpool)
	t.tie, t.base = h.Tie, true
	return h, t, nil
}

// LoadPatch reads what [TakePatch] has written.
func LoadPatch(in io.Reader, g cluster.GroupID, tie cluster.ReplicaID) (*machine.Machine, error) {
	s := &scanner{Summary: Summary{Header: Header{Groups: int(g) + 1, Tie: tie}}, in: bufio.NewReader(in), next: int(g)}
	return s.loadMachine()
}

func (s *scanner) loadMachine() (*machine.Machine, error) {
	state, err := s.load()
	return &machine.Machine{KV: state, Members: s.meta.Members, Applied: message.EntryID{Term: s.meta.Term, Index: s.meta.Index}}, err
}

// Load reads all of a backup's groups into memory.
func Load(in io.Reader) (h Header, groups []*machine.Machine, err error) {
	s, err := newScanner(in)
	for err == nil && s.next < s.Groups {
		var m *machine.Machine
		m, err = s.loadMachine()
		groups = append(groups, m)
	}
	if err != nil {
		return s.Header, nil, err
	}
	return s.Header, groups, nil
}

// EachGroup is Load for one group at a time. The backup is whole only if it returns no error.
func EachGroup(in io.Reader, use func(*kv.State) error) (Header, error) {
	s, err := newScanner(in)
	for err == nil && s.next < s.Groups {
		var state *kv.State
		state, err = s.load()
		if err == nil {
			err = use(state)
			state.Close()
		}
	}
	return s.Header, err
}

// Write makes a backup of groups, which h describes.
func Write(out io.Writer, h Header, groups []*machine.Machine) error {
	if err := writeHeader(out, h); err != nil {
		return err
	}
	for _, m := range groups {
		if err := writeState(out, m.SnapshotMeta(h.Tie), m.KV); err != nil {
			return err
		}
	}
	return nil
}

func writeState(out io.Writer, meta disk.SnapshotMeta, state *kv.State) error {
	w, source := snapshot.NewWriter(out, meta), state.Snapshot()
	var chunk []byte
	for last := false; !last; {
		chunk, last = source.Next(chunk[:0])
		if err := w.Write(chunk); err != nil {
			source.Close()
			return fmt.Errorf("group %d: %w", meta.Group, err)
		}
	}
	return w.Close()
}
