package store

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/syncmark"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// This file ties the folder to its sync mark. The mark covers the log by its end, and the data folder by its
// small files. It covers the snapshots through the log, which makes a replica blank if its snapshot is too old.
//
// The data folder and the log's each have an empty file that names the mark's chain. A start that does not
// go on with the mark removes those before it writes to the log, which could then come to end as the mark says.

const (
	chainPrefix = "chain-"
	chainName   = chainPrefix + "%016x"
)

// SetProof implements [disk.Disk].
func (s *Store) SetProof(g cluster.GroupID, p disk.Proof) { s.mark.SetProof(g, p) }

// KeepsMark reports whether the next start on this boot can prove that the folder is current.
func (s *Store) KeepsMark() bool { return s.mark.Kept() }

// openMark goes on with the sync mark, or begins another. It must come before any change to the log or the snapshots.
func (r *recovery) openMark() error {
	machine := r.loadMark()
	files, err := r.fs.List(r.dir)
	if err != nil {
		return err
	}
	logFiles, err := r.fs.List(r.logDir())
	if err != nil {
		return err
	}
	own, logs := chainsAmong(files), chainsAmong(logFiles)
	folder := syncmark.Folder{Ends: r.found.Ends(), Files: files, Read: r.ReadFile}
	if len(own) == 1 && slices.Equal(own, logs) {
		_, _ = fmt.Sscanf(own[0], chainName, &folder.Chain) // otherwise it has none
	}
	whyNot := r.mark.Resume(machine, folder)
	if whyNot == "" {
		r.opts.Logger.Info("the data folder holds all that its sync mark names")
		return nil
	}
	if r.mark.Kept() && !r.found.Empty {
		r.opts.Logger.Info("cannot prove that the data folder is current", "because", whyNot)
	}
	if r.opts.Marks != "" && folder.Chain != 0 {
		syncmark.Revoke(r.opts.Marks, folder.Chain)
	}
	if err := r.removeChains(r.logDir(), logs); err != nil {
		return err
	}
	if err := r.removeChains(r.dir, own); err != nil {
		return err
	}
	return r.beginChain(machine)
}

func (s *Store) loadMark() syncmark.Machine {
	if s.opts.Marks == "" {
		return syncmark.Machine{}
	}
	mark, machine, err := syncmark.Open(s.opts.Marks, s.dir)
	if err != nil {
		s.markFailed(err)
		return machine
	}
	mark.Failed = s.markFailed
	s.mark = mark
	return machine
}

func (s *Store) markFailed(err error) {
	s.opts.Logger.Warn("cannot keep a sync mark, so a restart of this process will count as one of its machine; see --marks", "err", err)
}

func chainsAmong(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, chainPrefix) })
}

func (f *folder) removeChains(dir string, names []string) error {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		if err := f.fs.Remove(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return f.fs.SyncDir(dir)
}

// beginChain syncs nothing, since the mark ends with the boot.
func (s *Store) beginChain(machine syncmark.Machine) error {
	if !s.mark.Kept() {
		return nil
	}
	chain := rand.Uint64() | 1
	for _, dir := range []string{s.dir, s.logDir()} {
		err := s.createEmpty(filepath.Join(dir, fmt.Sprintf(chainName, chain)))
		if vfs.NoRoom(err) {
			s.mark.Drop()
			s.markFailed(err)
			return nil
		} else if err != nil {
			return err
		}
	}
	s.mark.Begin(machine, chain)
	return nil
}
