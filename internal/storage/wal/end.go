package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// This file notes how far the log has been durable, in a file of its own. Zeros over the
// last batches can leave the very bytes of a shorter log, so the log alone cannot show them.
//
//	note = salt:8  oldest:8  segment:8  offset:8  sum:8
//
// A note is written only after the batches that it names are durable, so no crash can make it false.
// One that is old, torn, missing or of another log says less, or nothing.

const (
	endFile = "end"
	endSize = 32 // without the sum
)

// An endNote says that a log has been durable up to a position. The zero value says nothing.
type endNote struct {
	salt   uint64
	oldest uint64 // as in the last batch's header
	position
}

func (f folder) endPath() string { return filepath.Join(f.dir, endFile) }

func (f folder) readEnd(path string) (endNote, error) {
	b, err := vfs.ReadFile(f.fs, path, nil)
	if errors.Is(err, fs.ErrNotExist) || vfs.Unreadable(err) {
		return endNote{}, nil
	} else if err != nil || len(b) < endSize+8 || xxh3.Hash(b[:endSize]) != le.Uint64(b[endSize:]) {
		return endNote{}, err
	}
	return endNote{le.Uint64(b), le.Uint64(b[8:]), position{le.Uint64(b[16:]), int64(le.Uint64(b[24:]))}}, nil
}

// writeEnd overwrites the note in place. It fits in one sector.
func (f folder) writeEnd(e endNote) error {
	file, err := f.fs.Open(f.endPath())
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		file, err = f.fs.Create(f.endPath())
	}
	if err != nil {
		return err
	}
	defer file.Close()
	b := vfs.Buffer(vfs.Block)[:0]
	for _, field := range []uint64{e.salt, e.oldest, e.segment, uint64(e.offset)} {
		b = le.AppendUint64(b, field)
	}
	if _, err := file.WriteAt(vfs.Pad(le.AppendUint64(b, xxh3.Hash(b))), 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil || !isNew {
		return err
	}
	return f.fs.SyncDir(f.dir)
}

// checkEnd finds damage if the log ends before its note says. A release that keeps no note
// may have begun another log since. That has another salt, or begins later than the noted one.
func (r *Recovery) checkEnd() {
	e := r.noted
	sameLog := !r.Empty && e.salt == r.salt && r.oldest <= e.oldest
	short := r.end.segment < e.segment || r.end.segment == e.segment && r.end.offset < e.offset
	if sameLog && short {
		r.damaged(fmt.Sprintf("has lost what was synced from byte %d on", r.end.offset), r.end.segment)
	}
}

// NoteEnd durably notes how far the log is durable, so that a later start notices if any of that
// is gone. It waits for the disk, but no record waits for it, and the log goes on if it fails.
func (l *Log) NoteEnd() error {
	if l.Err() != nil {
		return nil
	}
	return l.noteEnd()
}

func (l *Log) noteEnd() error {
	l.noting.Lock()
	defer l.noting.Unlock()
	l.mu.Lock()
	end := l.end
	l.mu.Unlock()
	if end == l.noted {
		return nil
	}
	err := l.folder.writeEnd(end)
	if err == nil {
		l.noted = end
	}
	return err
}
