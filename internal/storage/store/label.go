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

// checkLabels fails if the log or the snapshots are another folder'f.
// Otherwise it returns the labels of the three folders, or nil if they must stay as they are.
func (f *folder) checkLabels() (map[string]string, error) {
	own, _, err := f.labelOf(f.dir)
	if err != nil {
		return nil, err
	}
	found := map[string]string{f.dir: own}
	for _, dir := range []string{f.logDir(), f.snapshotDir()} {
		label, used, err := f.labelOf(dir)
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
func (f *folder) addLabels(found map[string]string) error {
	if found == nil {
		return nil
	}
	own := found[f.dir]
	if own == "" {
		own = labelPrefix + rand.Text()
		if err := f.addEmptyFile(f.dir, own); err != nil {
			return err
		}
	}
	for _, dir := range []string{f.logDir(), f.snapshotDir()} {
		if found[dir] != own {
			if err := f.relabel(dir, found[dir], own); err != nil {
				return err
			}
		}
	}
	return nil
}

// labelOf returns dir's label, if it has one, and whether it holds any segment or snapshot.
func (f *folder) labelOf(dir string) (label string, used bool, err error) {
	names, err := f.fs.List(dir)
	if i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, labelPrefix) }); i >= 0 {
		label = names[i]
	}
	used = slices.ContainsFunc(names, func(name string) bool { return filepath.Ext(name) == ".wal" || filepath.Ext(name) == ".snap" })
	return label, used, err
}

// relabel gives dir the label own, in place of old if that is not empty.
func (f *folder) relabel(dir, old, own string) error {
	if err := f.fs.SyncDir(f.dir); err != nil { // an earlier start may have died before its label was durable
		return err
	}
	if old != "" {
		if err := f.fs.Remove(filepath.Join(dir, old)); err != nil {
			return err
		}
	}
	return f.addEmptyFile(dir, own)
}
