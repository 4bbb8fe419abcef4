package store

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// This file lets the data folder say which log is the current one of each group. Any other has been given up:
// a volume that was not mounted, the folder beneath one, or a copy from before the last start.
//
// A small file beside the log's folder names a random token for each group. The current log has
// an empty file named for that token. A start on a log without it makes the group's replica
// blank, and only then adds the file. So each log is affected once, and the current one never.
//
// A group gets this run's token before its replica counts in this run, which it does unless it is blank or removed.
// Until then the other log is still good. A recovery that accepts loss gives the token to blank replicas too.
//
// A run's token gets its file at the start. Later the folder may be another, if a volume is mounted over it.

const (
	givenUpFile = "given-up"
	tokenPrefix = "knows-"
)

// everyGroup is no group's ID. Its token stands for all that a damaged file may have named.
const everyGroup = cluster.PlacementGroup - 1

type givenUp struct {
	mu      sync.Mutex
	token   string // of this run
	tokens  map[cluster.GroupID]string
	changes uint64 // to tokens

	saving sync.Mutex // held while givenUpFile changes
	saved  uint64     // the changes that it holds
}

// GiveUpOtherLogs sees to it that g's replica is blank in any log but the present one,
// such as one whose volume is not mounted. It waits for the disk. Many groups share one write.
func (s *Store) GiveUpOtherLogs(g cluster.GroupID) error {
	if err := s.CheckMounts(); err != nil {
		return err
	}
	return s.makeOwn([]cluster.GroupID{g})
}

// makeOwn durably makes the present log the current one of groups.
func (s *Store) makeOwn(groups []cluster.GroupID) error {
	u := &s.givenUp
	u.mu.Lock()
	for _, g := range groups {
		if u.tokens[g] != u.token {
			u.tokens[g] = u.token
			u.changes++
		}
	}
	u.mu.Unlock()
	return s.saveGivenUp()
}

// counting returns the groups of the replicas that are neither blank nor removed.
func counting(replicas []Replica) (groups []cluster.GroupID) {
	for _, r := range replicas {
		if !r.State.Blank && !r.State.Removed {
			groups = append(groups, r.Group)
		}
	}
	return groups
}

func (s *Store) saveGivenUp() error {
	u := &s.givenUp
	u.saving.Lock()
	defer u.saving.Unlock()
	u.mu.Lock()
	text, err := json.Marshal(u.tokens)
	changes := u.changes
	u.mu.Unlock()
	if err != nil || changes == u.saved {
		return err
	}
	if err := s.WriteFile(givenUpFile, text); err != nil {
		return err
	}
	u.saved = changes
	return nil
}

// CheckMounts returns an error if the next start would find another log than this one did.
func (s *Store) CheckMounts() error {
	names, err := s.byPath.List(s.logDir())
	if err == nil && !slices.Contains(names, tokenPrefix+s.givenUp.token) {
		return fmt.Errorf("%s or its log has been mounted or replaced since the node started", s.dir)
	}
	return err
}

func (s *Store) addToken(token string) error { return s.addEmptyFile(s.logDir(), tokenPrefix+token) }

// loadGivenUp finds the groups that were given up while another log was in use.
// If the file is damaged, that may be any group in any log, so the whole disk counts as lost.
func (r *recovery) loadGivenUp() error {
	r.givenUp.tokens, r.unheard = map[cluster.GroupID]string{}, map[cluster.GroupID]string{}
	text, err := r.ReadFile(givenUpFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if errors.Is(err, ErrDamaged) {
		r.opts.Logger.Error("a record of recoveries is damaged; every replica here keeps its data, and will be mended from its peers", "err", err)
		token := rand.Text()
		r.givenUp.tokens[everyGroup], r.unheard[everyGroup] = token, token
		r.givenUp.changes++
		return nil
	} else if err != nil {
		return RecoveriesUnreadable(err)
	}
	if err := json.Unmarshal(text, &r.givenUp.tokens); err != nil {
		return err
	}
	names, err := r.opts.FS.List(r.logDir())
	for g, token := range r.givenUp.tokens {
		if !slices.Contains(names, tokenPrefix+token) {
			r.unheard[g] = token
		}
	}
	return err
}

// RecoveriesUnreadable explains why a node does not start without a file that records its part in recoveries.
func RecoveriesUnreadable(err error) error {
	return fmt.Errorf("a record of recoveries cannot be read, and without it this node could revive an old group; "+
		"mend the disk, or else put an empty file in its place; do not just remove it, and do not empty the folder, which may hold the last copy of a group: %w", err)
}

// applyGivenUp makes replica and f blank, if their group was given up while another log was in use.
func (r *recovery) applyGivenUp(replica *Replica, f *wal.Found) {
	if r.unheard[replica.Group] == "" && r.unheard[everyGroup] == "" || f.Head.State.Removed {
		return
	}
	if !f.Head.State.Blank {
		r.opts.Logger.Warn("the node has used another log since this one, so this replica counts as empty. If its group does not mend it, "+
			"stop the node and give it that log, which may be beneath this volume, or on one that is not mounted", "group", replica.Group, "log", r.logDir())
	}
	f.Head.State.Blank = true
	if f.Head.Aside != 0 {
		f.Head.State.Stale = true // it may get its entries back, but stays blank
	}
	replica.State = f.Head.State
}

// addUnheardTokens must wait until the log durably holds what applyGivenUp has done.
func (r *recovery) addUnheardTokens() error {
	added := map[string]bool{}
	for _, token := range r.unheard {
		if !added[token] {
			if err := r.addToken(token); err != nil {
				return err
			}
		}
		added[token] = true
	}
	return r.saveGivenUp() // if it was damaged
}

// addOwnToken gives this run a token, and removes the files of those that no group has.
func (r *recovery) addOwnToken() error {
	if err := r.opts.FS.SyncDir(r.dir); err != nil { // or a power cut could bring back a givenUpFile that has them
		return err
	}
	names, err := r.opts.FS.List(r.logDir())
	if err != nil {
		return err
	}
	used := slices.Collect(maps.Values(r.givenUp.tokens))
	for _, name := range names {
		if token, ok := strings.CutPrefix(name, tokenPrefix); ok && !slices.Contains(used, token) {
			if err := r.opts.FS.Remove(filepath.Join(r.logDir(), name)); err != nil {
				return err
			}
		}
	}
	r.givenUp.token = rand.Text()
	return r.addToken(r.givenUp.token)
}
