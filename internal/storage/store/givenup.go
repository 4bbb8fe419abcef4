package store

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// This file lets the data folder say which log is the current one of each group. Any other has been given up:
// a volume that was not mounted, the folder beneath one, or a copy from before the last start.
//
// The data folder names a random token for each group. The current log has a file named for that
// token. A start on a log without it makes the group's replica blank, and only then adds the file.
// So each log is affected once. The one that was used last is not: an old copy of the data folder is
// refused instead; see starts.go. All these files are empty: they need room only for their names and
// inodes, and have nothing that could be damaged or fail to be read.
//
// A group gets this run's token before its replica counts in this run, which it does unless it is blank or removed.
// Until then the other log is still good. Older releases also gave tokens to blank replicas, in a recovery that accepted loss.
//
// A log keeps its tokens for good. No start can know that one is obsolete, since it sees only one
// copy of the data folder, and another may lie beneath that or be mounted over it. Old ones share a file; see tokens.go.

const (
	currentName = "current-%d-%s" // in the data folder, with a group and its token
	tokenPrefix = "knows-"        // in the log's folder
	runPrefix   = "run-"          // there too; see [Store.CheckMounts]

	// givenUpFile is where older releases named the tokens, of recovered groups only.
	givenUpFile = "given-up"
)

// everyGroup is no group's ID. Its token stands for all that a damaged givenUpFile may have named.
const everyGroup = cluster.PlacementGroup - 1

var (
	errNoRoomForName  = errors.New("the data folder has no room for a file's name")
	errNoRoomForToken = errors.New("the log's folder has no room for a file's name")
)

// logTokens names the present log as the current one of its groups.
type logTokens struct {
	*folder
	token string            // of this run
	whole []cluster.GroupID // whose replicas counted at the start

	opened        atomic.Bool
	bootstrapping atomic.Int32 // calls of Bootstrap and MarkCurrent

	mu      sync.Mutex
	known   bool                       // the log durably has token
	tokens  map[cluster.GroupID]string // as the data folder names them
	changes uint64                     // to tokens

	saving sync.Mutex // held while the data folder is synced
	saved  uint64     // the changes that are durable
	starts starts
}

// MarkCurrent gives up the other logs of all replicas that were whole at the start, which otherwise
// waits for each one's first record. A node calls it once nothing can refuse its start.
func (s *Store) MarkCurrent() error {
	s.logTokens.bootstrapping.Add(1)
	defer s.logTokens.bootstrapping.Add(-1)
	err := s.logTokens.makeOwn(s.logTokens.whole)
	if errors.Is(err, errNoRoomForName) || errors.Is(err, errNoRoomForToken) { // but a failed sync ends the start
		s.opts.Logger.Warn("the disk has no room even for an empty file", "err", err)
		return nil
	}
	return err
}

// makeOwnOrWait is makeOwn for the log's writer. While a name finds no room, the log stores
// nothing, as on a disk that has stalled.
func (s *Store) makeOwnOrWait(groups []cluster.GroupID) error {
	for {
		err := s.logTokens.makeOwn(groups)
		noRoom := errors.Is(err, errNoRoomForName) || errors.Is(err, errNoRoomForToken)
		if !noRoom || !s.awaitRoom(err) {
			return err
		}
	}
}

// makeOwn durably makes the present log the current one of groups.
func (u *logTokens) makeOwn(groups []cluster.GroupID) error {
	if len(groups) == 0 {
		return nil
	}
	if err := u.numberStart(); err != nil {
		return err
	}
	for _, g := range groups {
		if err := u.nameOwnToken(g); err != nil {
			return err
		}
	}
	u.saving.Lock()
	defer u.saving.Unlock()
	u.mu.Lock()
	changes := u.changes
	u.mu.Unlock()
	if changes == u.saved {
		return nil
	}
	if err := u.fs.SyncDir(u.dir); err != nil {
		return err
	}
	u.saved = changes
	return nil
}

func (u *logTokens) nameOwnToken(g cluster.GroupID) (err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	old := u.tokens[g]
	if old == u.token {
		return nil
	}
	if !u.known {
		if err := u.addToken(u.token); err != nil {
			return err
		}
		u.known = true
	}
	if old != "" {
		err = u.fs.Rename(u.currentPath(g, old), u.currentPath(g, u.token))
	}
	if old == "" || errors.Is(err, fs.ErrNotExist) {
		err = u.createEmpty(u.currentPath(g, u.token))
	}
	if vfs.NoRoom(err) {
		return fmt.Errorf("%w: %w", errNoRoomForName, err)
	}
	if err == nil {
		u.tokens[g] = u.token
		u.changes++
	}
	return err
}

func (f *folder) currentPath(g cluster.GroupID, token string) string {
	return filepath.Join(f.dir, fmt.Sprintf(currentName, g, token))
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

// CheckMounts returns an error if the next start would find another log than this one did.
func (s *Store) CheckMounts() error {
	names, err := s.byPath.List(s.logDir())
	if err == nil && !slices.Contains(names, runPrefix+s.logTokens.token) {
		return fmt.Errorf("%s or its log has been mounted or replaced since the node started", s.dir)
	}
	return err
}

func (f *folder) addToken(token string) error {
	if err := f.createEmpty(filepath.Join(f.logDir(), tokenPrefix+token)); vfs.NoRoom(err) {
		return fmt.Errorf("%w: %w", errNoRoomForToken, err)
	} else if err != nil {
		return err
	}
	return f.fs.SyncDir(f.logDir())
}

// loadGivenUp finds the groups that were given up while another log was in use.
// If a group has several tokens, as when one folder was copied onto another, the log must have them all.
func (r *recovery) loadGivenUp() error {
	r.logTokens.tokens, r.unheard = map[cluster.GroupID]string{}, map[cluster.GroupID][]string{}
	if err := r.loadOlderTokens(); err != nil {
		return err
	}
	names, err := r.fs.List(r.dir)
	if err != nil {
		return err
	}
	named := map[string][]cluster.GroupID{}
	for g, token := range r.olderTokens {
		named[token] = append(named[token], g)
	}
	for _, name := range names {
		var g cluster.GroupID
		var token string
		if _, bad := fmt.Sscanf(name, currentName, &g, &token); bad == nil && filepath.Base(r.currentPath(g, token)) == name {
			r.logTokens.tokens[g] = token
			named[token] = append(named[token], g)
		}
	}
	lacking, err := r.compareTokens(named)
	for token, groups := range lacking {
		for _, g := range groups {
			r.unheard[g] = append(r.unheard[g], token)
		}
	}
	return err
}

// loadOlderTokens reads givenUpFile, if there is one.
// If it is damaged, it may have named any group in any log, so the whole disk counts as lost.
func (r *recovery) loadOlderTokens() error {
	text, err := r.ReadFile(givenUpFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, ErrDamaged):
		r.olderTokens = map[cluster.GroupID]string{everyGroup: rand.Text()}
		return nil
	case err != nil:
		return recoveriesUnreadable(err)
	}
	return json.Unmarshal(text, &r.olderTokens)
}

// recoveriesUnreadable explains why a node does not start without a file that records its part in recoveries.
func recoveriesUnreadable(err error) error {
	return fmt.Errorf("a record of recoveries cannot be read, and without it this node could revive an old group; "+
		"mend the disk, or else put an empty file in its place; do not just remove it, and do not empty the folder, which may hold the last copy of a group: %w", err)
}

func (r *recovery) isGivenUp(g cluster.GroupID) bool {
	return r.unheard[g] != nil || r.unheard[everyGroup] != nil
}

// applyGivenUp makes replica and f blank, if their group was given up while another log was in use.
func (r *recovery) applyGivenUp(replica *Replica, f *wal.Found) {
	if !r.isGivenUp(replica.Group) || f.Head.State.Removed {
		return
	}
	log := r.opts.Logger.With("group", replica.Group, "log", r.logDir())
	switch {
	case f.Head.State.Blank:
	case r.unheard[replica.Group] == nil:
		log.Error("a record of recoveries was damaged, so this replica counts as empty. It keeps its data. " +
			"If its group does not mend it, see 'verdict status'")
	default:
		log.Warn("the node has used another log since this one, so this replica counts as empty. If its group does not mend it, " +
			"stop the node and give it that log, which may be beneath this volume, or on one that is not mounted")
	}
	f.Head.State.Blank = true
	if f.Head.Aside != 0 {
		f.Head.State.Stale = true // it may get its entries back, but stays blank
	}
	replica.State = f.Head.State
}

// addUnheardTokens must wait until the log durably holds what applyGivenUp has done.
func (r *recovery) addUnheardTokens() error {
	if len(r.unheard) == 0 {
		return nil
	}
	for g, tokens := range r.unheard {
		for _, token := range tokens {
			if err := r.createEmpty(filepath.Join(r.logDir(), tokenPrefix+tokenFor(g, token))); err != nil {
				return err
			}
		}
	}
	return r.fs.SyncDir(r.logDir())
}

// tokenFor is how a log knows another log's token: only for a group that it has given up for it.
// The data folder may be a copy from the middle of that run, and more groups may have got the token since.
func tokenFor(g cluster.GroupID, token string) string { return fmt.Sprintf("%s-%d", token, g) }

// replaceGivenUpFile names the tokens of that file as all others are named, and then removes it.
func (r *recovery) replaceGivenUpFile() error {
	if r.olderTokens == nil {
		return nil
	}
	for g, token := range r.olderTokens {
		if err := r.createEmpty(r.currentPath(g, token)); err != nil {
			return err
		}
		r.logTokens.tokens[g] = token
	}
	if err := r.fs.SyncDir(r.dir); err != nil {
		return err
	}
	if err := r.fs.Remove(filepath.Join(r.dir, givenUpFile)); err != nil {
		return err
	}
	return r.fs.SyncDir(r.dir)
}

// markRun gives this run a token, and marks the log's folder with it in place of the last run's.
func (r *recovery) markRun() error {
	names, err := r.fs.List(r.logDir())
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, runPrefix) {
			if err := r.fs.Remove(filepath.Join(r.logDir(), name)); err != nil {
				return err
			}
		}
	}
	r.logTokens.token = rand.Text()
	return r.createEmpty(filepath.Join(r.logDir(), runPrefix+r.logTokens.token))
}
