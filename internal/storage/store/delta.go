package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// This file adds deltas to the end of a replica's snapshot file, so that unchanged data is not written again.
// A replica still has one file. It is replaced by a whole snapshot once too much of it is out of date.

const (
	// maxParts bounds the reads with which a start finds the end of a file.
	maxParts = 64

	// A file may be larger than a whole snapshot by one in staleShare. That bounds the
	// disk space and the time of a start. A smaller share has data rewritten more often; see journal 107.
	staleShare = 2
)

// BeginDelta implements [disk.Disk]. Near the limit of its disk it takes none, since that limit leaves no room for stale data.
func (s *Store) BeginDelta(meta disk.SnapshotMeta, delta disk.Delta) disk.SnapshotWriter {
	base := s.snapshotSet.claim(owner{meta.Group, meta.Replica})
	if base == nil || base.index != delta.Since || base.chain.Parts >= maxParts {
		return nil
	}
	growth := 2*snapshot.HeadSize + delta.Bytes
	if base.size+growth > delta.WholeBytes+delta.WholeBytes/staleShare || s.snapshotSet.bytes.Load()+growth > s.space.Load().Limit() {
		return nil
	}
	return s.beginDraft(meta, base, growth, (*draft).save)
}

// claim returns o's file if it can take a delta. It can take no other until that one has been added.
func (s *snapshotSet) claim(o owner) *snapshotFile {
	f, _ := s.extensible.LoadAndDelete(o)
	base, _ := f.(*snapshotFile)
	return base
}

// saveDelta writes the delta behind its base, syncs it, and only then gives it the head that makes it count.
// So a crash leaves no head, or a whole part.
func (d *draft) saveDelta() error {
	snapshotSet := d.store.snapshotSet
	file, err := snapshotSet.openBase(d.owner(), d.base)
	if err != nil {
		return err
	}
	defer file.Close()
	chain, err := d.writePart(file, d.base.chain)
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		_ = file.Truncate(d.base.size) // or else the next snapshot frees the room
		return abortIfNoRoom(err)
	}
	return d.install(chain, func() error {
		if snapshotSet.files[d.owner()] != d.base {
			return errSuperseded
		}
		return abortIfNoRoom(cmp.Or(writeHead(file, chain), file.Sync()))
	})
}

// openBase opens o's file, and checks that it still is base. A volume may have been mounted over it.
func (s *snapshotSet) openBase(o owner, base *snapshotFile) (vfs.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files[o] != base {
		return nil, errSuperseded
	}
	file, err := s.fs.Open(s.path(o))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errAborted, err)
	}
	if err := checkEnd(file, base.chain); err != nil {
		file.Close()
		return nil, fmt.Errorf("%w: %s: %w", errAborted, s.path(o), err)
	}
	return file, nil
}

func checkEnd(file vfs.File, chain snapshot.Chain) error {
	offset, want := chain.Head()
	head := vfs.Buffer(snapshot.HeadSize)
	if _, err := file.ReadAt(head, offset); err != nil && err != io.EOF {
		return err
	}
	size, err := file.Size()
	if err == nil && (size < chain.Size || !bytes.HasPrefix(head, want)) {
		return errors.New("it is not the file that was written")
	}
	return err
}

func writeHead(file vfs.File, chain snapshot.Chain) error {
	offset, head := chain.Head()
	block := vfs.Buffer(snapshot.HeadSize)
	copy(block, head)
	_, err := file.WriteAt(block, offset)
	return err
}
