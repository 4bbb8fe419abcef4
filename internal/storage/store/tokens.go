package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// This file keeps a log's old tokens from taking an inode each. It moves them to one file, a token a line.
// The log knows the same tokens before and after, and at any crash between.
//
// Tokens that the data folder names are not moved, so only a start beside another copy of it depends on the file.
// The file needs no checksum. Damage cannot make a token, since they are random, and a log that
// lacks a token only counts for less.

const (
	oldTokensFile = "old-tokens" // in the log's folder
	maxUnnamed    = 32           // files of tokens that the data folder does not name
)

func (f *folder) oldTokensPath() string { return filepath.Join(f.logDir(), oldTokensFile) }

func (f *folder) readOldTokens() ([]string, error) {
	text, err := vfs.ReadFile(f.fs, f.oldTokensPath(), nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("the log's old tokens cannot be read; mend the disk, or else remove %s: %w", f.oldTokensPath(), err)
	}
	return strings.Split(string(text), "\n"), nil
}

// compareTokens is given the tokens that the data folder names, with their groups.
// It returns those that the log lacks, and sets r.unnamed.
func (r *recovery) compareTokens(named map[string][]cluster.GroupID) (lacking map[string][]cluster.GroupID, err error) {
	names, err := r.fs.List(r.logDir())
	if err != nil {
		return nil, err
	}
	known, used := map[string]bool{}, map[string]bool{}
	compare := func() {
		lacking = map[string][]cluster.GroupID{}
		for token, groups := range named {
			for _, g := range groups {
				used[token], used[tokenFor(g, token)] = true, true
				if !known[token] && !known[tokenFor(g, token)] {
					lacking[token] = append(lacking[token], g)
				}
			}
		}
	}
	for _, name := range names {
		if token, ok := strings.CutPrefix(name, tokenPrefix); ok {
			known[token] = true
		}
	}
	compare()
	r.unnamed = slices.DeleteFunc(slices.Sorted(maps.Keys(known)), func(token string) bool { return used[token] })
	if len(lacking) == 0 {
		return nil, nil
	}
	old, err := r.readOldTokens()
	for _, token := range old {
		known[token] = true
	}
	compare()
	return lacking, err
}

// packTokens moves the unnamed tokens to oldTokensFile, if there are many.
// If that file cannot be read, or finds no room, they stay for a later start.
func (r *recovery) packTokens() error {
	if len(r.unnamed) <= maxUnnamed {
		return nil
	}
	const postponed = "each start leaves one more file in the log's folder, until this is mended"
	old, err := r.readOldTokens()
	if err != nil {
		r.opts.Logger.Warn(postponed, "err", err)
		return nil
	}
	all := slices.Concat(old, r.unnamed)
	slices.Sort(all)
	err = r.replace(r.oldTokensPath(), []byte(strings.Join(slices.Compact(all), "\n")))
	if vfs.NoRoom(err) {
		r.opts.Logger.Warn(postponed, "err", err)
		r.fs.Remove(r.oldTokensPath() + draftSuffix) // it may not be there
		return nil
	} else if err != nil {
		return err
	}
	for _, token := range r.unnamed {
		if err := r.fs.Remove(filepath.Join(r.logDir(), tokenPrefix+token)); err != nil {
			return err
		}
	}
	return nil
}
