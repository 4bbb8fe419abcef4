package store

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// This file keeps a start from using the log or the snapshots of another data folder, such as another
// node's, or one from before a restore. Their entries and replica IDs would pass for this folder's own.
//
// The data folder has an empty file with a random name, its label. The two folders in it have the same.

const labelPrefix = "folder-"

// checkLabels fails if the log or the snapshots are another folder's.
// Otherwise it returns the labels of the three folders, or nil if they must stay as they are.
func (s *Store) checkLabels() (map[string]string, error) {
	own, _, err := s.labelOf(s.dir)
	if err != nil {
		return nil, err
	}
	found := map[string]string{s.dir: own}
	for _, dir := range []string{s.logDir(), s.snapshotDir()} {
		label, used, err := s.labelOf(dir)
		switch {
		case err != nil:
			return nil, err
		case label == "" || label == own || !used:
			found[dir] = label
		case own == "":
			return nil, nil // the folder has been emptied around it, or has lost its label; its identity tells which
		default:
			return nil, fmt.Errorf("%s belongs to another data folder, since it has the file %s and not %s. "+
				"Mount this node's own volume there, or else an empty one", dir, label, own)
		}
	}
	return found, nil
}

// addLabels gives one label to the folders that checkLabels has found.
func (s *Store) addLabels(found map[string]string) error {
	if found == nil {
		return nil
	}
	own := found[s.dir]
	if own == "" {
		own = labelPrefix + rand.Text()
		if err := s.addEmptyFile(s.dir, own); err != nil {
			return err
		}
	}
	for _, dir := range []string{s.logDir(), s.snapshotDir()} {
		if found[dir] != own {
			if err := s.relabel(dir, found[dir], own); err != nil {
				return err
			}
		}
	}
	return nil
}

// labelOf returns dir's label, if it has one, and whether it holds any segment or snapshot.
func (s *Store) labelOf(dir string) (label string, used bool, err error) {
	names, err := s.opts.FS.List(dir)
	if i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, labelPrefix) }); i >= 0 {
		label = names[i]
	}
	used = slices.ContainsFunc(names, func(name string) bool { return filepath.Ext(name) == ".wal" || filepath.Ext(name) == ".snap" })
	return label, used, err
}

// relabel gives dir the label own, in place of old if that is not empty.
func (s *Store) relabel(dir, old, own string) error {
	if err := s.opts.FS.SyncDir(s.dir); err != nil { // an earlier start may have died before its label was durable
		return err
	}
	if old != "" {
		if err := s.opts.FS.Remove(filepath.Join(dir, old)); err != nil {
			return err
		}
	}
	return s.addEmptyFile(dir, own)
}

func (s *Store) addEmptyFile(dir, name string) error {
	if err := s.createEmpty(filepath.Join(dir, name)); err != nil {
		return err
	}
	return s.opts.FS.SyncDir(dir)
}

// createEmpty makes a file that is durable once its folder is synced.
func (s *Store) createEmpty(path string) error {
	file, err := s.opts.FS.Create(path)
	if err != nil {
		return err
	}
	return file.Close()
}
