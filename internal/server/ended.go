package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/store"
)

// This file keeps the two marks by which a folder knows that its cluster has been salvaged.
const (
	frozenFile    = "frozen"    // lists groups, in JSON
	succeededFile = "succeeded" // holds the address at which a successor was met
)

// frozenGroups are the groups in which this node never takes part again. The list only grows.
type frozenGroups struct {
	writing sync.Mutex
	groups  atomic.Pointer[[]cluster.GroupID] // in order; nil until a salvage comes. A stalled disk holds up no reader
}

// load reads the list. If that is damaged, it may have named any group, so it counts as all of m's.
func (f *frozenGroups) load(readFile func(string) ([]byte, error), m *cluster.Map) error {
	var groups []cluster.GroupID
	text, err := readFile(frozenFile)
	switch {
	case m == nil || errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, store.ErrDamaged):
		groups, err = m.GroupIDs(), nil
	case err == nil:
		err = json.Unmarshal(text, &groups)
	}
	f.groups.Store(&groups)
	return err
}

// list returns the groups. The caller must not change them.
func (f *frozenGroups) list() []cluster.GroupID {
	if groups := f.groups.Load(); groups != nil {
		return *groups
	}
	return nil
}

func (f *frozenGroups) add(groups []cluster.GroupID, writeFile func(string, []byte) error) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	all := slices.Concat(f.list(), groups)
	slices.Sort(all)
	all = slices.Compact(all)
	if f.groups.Load() != nil && len(all) == len(f.list()) {
		return nil
	}
	text, _ := json.Marshal(all) // numbers cannot fail
	if err := writeFile(frozenFile, text); err != nil {
		return err
	}
	f.groups.Store(&all)
	return nil
}

// salvageBegun reports whether a salvage has reached this node. It reaches every survivor before it seals a group.
func (f *frozenGroups) salvageBegun() bool { return f.groups.Load() != nil }

// ErrSucceeded is why [Run] ends, and will end every time, on a node that has met its cluster's successor.
var ErrSucceeded = errors.New("belongs to a cluster that has been salvaged and restored as a new one")

func (me *identity) errSucceeded() error {
	return fmt.Errorf("%s %w, so it never serves again. Its data is unchanged. To add %s to the new cluster, "+
		"start it on an empty folder, with --join and the new --cluster", me.cfg.Data, ErrSucceeded, me.cfg.Name)
}

// stopForSuccessor stops the process once its folder says why, or the disk has had its time.
func (s *server) stopForSuccessor(addr string) {
	s.metSuccessor.Store(true)
	s.succeeded.Do(func() {
		s.log.Warn("this node has met its cluster's successor", "at", addr)
		stop := func() { s.fail(s.errSucceeded()) }
		time.AfterFunc(lastSaveTimeout, stop)
		if err := s.store.WriteFile(succeededFile, []byte(addr)); err != nil {
			s.log.Warn("cannot record that, so keep this node from starting again", "err", err)
		}
		stop()
	})
}

// checkNotSucceeded says why the node must not start, if it has met a successor or cannot tell.
func (me *identity) checkNotSucceeded(readFile func(string) ([]byte, error)) error {
	_, err := readFile(succeededFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if mayBeReadLater(err) {
		return err
	}
	return me.errSucceeded()
}
