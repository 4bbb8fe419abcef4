package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/node"
	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// Both files hold a whole record, so either can stand in for the other. Only
// mapFile is rewritten for each new map.
const (
	identityFile = "identity"
	mapFile      = "map"
)

// A record is what a data folder says about its node. It is immutable once shared.
type record struct {
	// Folder is random, and made when the folder is first used. A charter names
	// its founders by it, so a node that was wiped is a founder no longer. The map names
	// the others by it, so a repeated application is no replacement.
	Folder string `json:"folder"`

	// Restoring says that the node has had all its part of a backup, and was about to write it.
	// The mark outlasts a restart, which the backup does not.
	Restoring bool `json:"restoring,omitempty"`

	// The rest is zero until the node is admitted to a cluster.
	Name     string         `json:"name,omitempty"`
	Self     cluster.NodeID `json:"self,omitempty"`
	Map      *cluster.Map   `json:"map,omitempty"`      // the newest seen
	Charter  *Charter       `json:"charter,omitempty"`  // if it is a founder
	Planting bool           `json:"planting,omitempty"` // its founding replicas are not all on disk, and none has run

	Incarnation  uint64         `json:"incarnation,omitempty"`  // zero unless the folder has replaced another
	Replacements []cluster.Node `json:"replacements,omitempty"` // that Map lacks; see [server.publishReplacements]

	current *cluster.Map // Map with Replacements in it; see [record.setMap]

	pin cluster.Level // see [storedRecord]

	moves map[cluster.NodeID]move // never stored; see [server.noteAddress]
}

// published returns the newest of the placement group's maps that a member has
// seen. It is the one to edit, and to pass on.
func (s *server) published() *cluster.Map { return s.record.Load().Map }

// cached returns that map, with the replacements that it does not list yet.
func (s *server) cached() *cluster.Map { return s.record.Load().current }

// acceptFolder is [store.Options.Accept]. It refuses what loadRecord would, before the folder is changed.
func (s *server) acceptFolder(readFile func(string) ([]byte, error), used bool) error {
	if err := s.checkNotSucceeded(readFile); err != nil {
		return err
	}
	_, _, _, refusal := s.findRecord(readFile, used)
	return refusal
}

// mayBeReadLater reports whether err is about a small file that is neither missing nor known to be damaged.
func mayBeReadLater(err error) bool {
	return err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, store.ErrDamaged)
}

// findRecord returns the folder's record and the errors of its two files, or why the node must not start on it.
func (s *server) findRecord(readFile func(string) ([]byte, error), used bool) (r record, mapErr, spareErr, refusal error) {
	r, mapErr = readRecord(readFile, mapFile)
	spare, spareErr := readRecord(readFile, identityFile)
	switch {
	case errors.Is(mapErr, fs.ErrNotExist) && errors.Is(spareErr, fs.ErrNotExist):
		r = record{Folder: rand.Text()}
	case mapErr != nil && spareErr != nil:
		return r, mapErr, spareErr, fmt.Errorf("%s does not say whose it is (%w); move it aside, and start the node with --join and --cluster", s.cfg.Data, mapErr)
	case mapErr != nil:
		r = spare
	}
	switch {
	case r.Map == nil && used:
		refusal = fmt.Errorf("%s holds replicas but does not say whose; if all of it is mounted, move it aside, its snapshots too, and start the node with --join and --cluster", s.cfg.Data)
	case r.Map != nil && r.Name != s.cfg.Name:
		refusal = fmt.Errorf("%s belongs to node %s of cluster %s, not to %s; correct --name or --data", s.cfg.Data, r.Name, r.Map.Cluster, s.cfg.Name)
	case r.Map != nil:
		refusal = s.whyStop(&r)
	}
	return r, mapErr, spareErr, refusal
}

func (s *server) loadRecord() error {
	r, mapErr, spareErr, refusal := s.findRecord(s.store.ReadFile, len(s.saved)+len(s.store.Retired()) > 0)
	if refusal != nil {
		return refusal
	}
	if mapErr != nil && spareErr == nil {
		s.log.Warn("starting from an older map", "err", mapErr)
	}
	switch {
	case mayBeReadLater(mapErr):
		// It stays until a newer map than the spare's comes.
	case mapErr != nil || spareErr != nil:
		return s.setRecord(r)
	}
	s.record.Store(&r)
	return nil
}

func readRecord(readFile func(string) ([]byte, error), file string) (r record, err error) {
	text, err := readFile(file)
	if err == nil {
		r, err = decodeRecord(text)
	}
	if err == nil && r.Map != nil {
		r.setMap(r.Map, r.Replacements)
	}
	return r, err
}

func (s *server) writeRecord(r *record, file string) error {
	return s.records.write(s.store.WriteFile, file, func() *record { return r })
}

// setRecord makes r the record, once it is durable in both files.
func (s *server) setRecord(r record) error {
	for _, file := range []string{identityFile, mapFile} {
		if err := s.writeRecord(&r, file); err != nil {
			return err
		}
	}
	s.record.Store(&r)
	return nil
}

func (r *record) removed() bool {
	n, _ := r.Map.Node(r.Self)
	return n.Name != r.Name
}

// ErrRemoved is why [Run] ends, and will end every time, on a node that was removed.
var ErrRemoved = errors.New("has been removed from its cluster")

func (s *server) errRemoved() error {
	return fmt.Errorf("%s %w; to add it again, empty %s and start it with --join and --cluster", s.cfg.Name, ErrRemoved, s.cfg.Data)
}

// admit makes an empty node the member that the map lists under its name. If the
// charter names its folder, it founds its replicas. Otherwise the
// map must name its folder, and any replicas that it has start blank, and rejoin.
func (s *server) admit(a admission) error {
	m, c := a.Map, a.Charter
	s.mu.Lock()
	defer s.mu.Unlock()
	r := *s.record.Load()
	self, listed := m.Named(s.cfg.Name)
	founder := c != nil && c.Folders[s.cfg.Name] == r.Folder
	switch {
	case r.Map != nil && r.Map.Cluster == m.Cluster:
		return nil
	case r.Map != nil:
		return fmt.Errorf("%s already belongs to cluster %s", r.Name, r.Map.Cluster)
	case !listed:
		return fmt.Errorf("%s is not a founder of this cluster; start it with --join and --cluster instead", s.cfg.Name)
	case !founder && self.Folder != r.Folder:
		return fmt.Errorf("cluster %s lists another folder as %s, so this one is no founder; with --join and --cluster, it joins once its groups serve without it", m.Cluster, s.cfg.Name)
	case s.stopping.Load():
		return fmt.Errorf("%s is stopping", s.cfg.Name)
	}
	if err := m.CurrentLevel().Check(); err != nil {
		return err
	}
	if err := s.store.CheckMounts(); err != nil { // the folder that is there now may not be empty
		err = fmt.Errorf("%s has stopped, so start it again: %w", s.cfg.Name, err)
		s.fail(err)
		return err
	}
	r.Name, r.Self, r.Restoring = self.Name, self.ID, false
	r.setMap(m, nil)
	if founder {
		r.Charter, r.Planting = c, true
	} else {
		r.Incarnation = self.Incarnation
	}
	err := s.setRecord(r)
	if err == nil {
		err = s.resume()
	}
	if err != nil {
		s.fail(err)
	}
	return err
}

// resume starts the node that the record describes. The caller holds mu.
func (s *server) resume() error {
	if r := *s.record.Load(); r.Planting {
		if err := s.plant(r.Charter, r.Self); err != nil {
			return fmt.Errorf("founding replicas: %w", err)
		}
		r.Planting = false
		if err := s.setRecord(r); err != nil {
			return err
		}
	}
	s.intake.discard()
	s.startNode()
	return nil
}

// plant makes the node's founding replicas, over any that an earlier try made.
func (s *server) plant(c *Charter, self cluster.NodeID) error {
	empty := c.Map.GroupIDs()
	if c.Restored != 0 {
		empty = []cluster.GroupID{cluster.PlacementGroup}
		if err := s.plantRestored(c, self); err != nil {
			return err
		}
	}
	replicas, err := node.Found(s.store, c.Map, empty, self, s.memory)
	s.saved = slices.DeleteFunc(s.saved, func(r store.Replica) bool { return slices.Contains(empty, r.Group) })
	s.saved = append(s.saved, replicas...)
	return err
}

// adopt takes m as the node's map, if it is the newest yet.
func (s *server) adopt(m *cluster.Map) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := *s.record.Load()
	if m.Version <= r.Map.Version || m.Cluster != r.Map.Cluster || len(m.Groups) != len(r.Map.Groups) {
		return
	}
	changed := m.Settings != r.Map.Settings
	s.recent.add(r.Map)
	r.setMap(m, r.current.Nodes) // a map that lacks a replacement does not undo it
	s.useRecord(&r)
	if changed {
		s.log.Info("the cluster's settings have changed", "settings", m.Settings.Choices())
		s.warnOfIgnoredFlags()
	}
}

// useRecord makes r the record of a running node, and has it saved. The caller holds mu.
func (s *server) useRecord(r *record) {
	s.record.Store(r)
	s.node.SetMap(r.withMoves())
	offer(s.news, none{})
	offer(s.unsaved, none{})
	if err := s.whyStop(r); err != nil {
		time.AfterFunc(lastSaveTimeout, func() { s.fail(err) })
	}
}

// lastSaveTimeout is how long a node that must stop waits for its disk to store why.
const lastSaveTimeout = 2 * time.Second

// whyStop returns an error if r says that the node is a member no longer, or cannot be one with this release.
func (s *server) whyStop(r *record) error {
	if r.removed() {
		return s.errRemoved()
	} else if r.replaced() {
		return s.errReplaced()
	}
	return cmp.Or(r.Map.CurrentLevel().Check(), max(r.Map.CurrentLevel(), r.pin).Check())
}

// keepMap saves each new map, apart from [server.adopt] so that a stalled disk
// holds up nobody. An older map on disk is merely out of date.
func (s *server) keepMap(ctx context.Context) {
	for {
		select {
		case <-s.unsaved:
		case <-ctx.Done():
			return
		}
		r := s.record.Load()
		if err := s.writeRecord(r, mapFile); err != nil {
			s.log.Warn("cannot save the map", "err", err)
			if vfs.NoRoom(err) {
				time.AfterFunc(roomRetry, func() { offer(s.unsaved, struct{}{}) })
			}
		} else {
			s.savedMap.Store(r.Map)
		}
		if err := s.whyStop(r); err != nil {
			s.fail(err)
		}
	}
}
