package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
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
	// Folder is random, and made when the folder is first used. A founding plan names
	// its founders by it, so a node that was wiped is a founder no longer. The map names
	// the others by it, so a repeated application is no replacement.
	Folder string `json:"folder"`

	// Restoring says that the node has had all its part of a backup, and was about to write it.
	// The mark outlasts a restart, which the backup does not.
	Restoring bool `json:"restoring,omitempty"`

	// The rest is zero until the node is admitted to a cluster.
	Name          string         `json:"name,omitempty"`
	Self          cluster.NodeID `json:"self,omitempty"`
	Map           *cluster.Map   `json:"map,omitempty"`      // the newest seen
	FoundingPlan  *FoundingPlan  `json:"charter,omitempty"`  // if it is a founder
	Bootstrapping bool           `json:"planting,omitempty"` // its founding replicas are not all on disk, and none has run

	Incarnation  uint64         `json:"incarnation,omitempty"`  // zero unless the folder has replaced another
	Replacements []cluster.Node `json:"replacements,omitempty"` // that Map lacks; see [admitter.publishReplacements]

	// LeastLevel is in force whatever Map says, until the controller has stored it there; see outdated.go.
	LeastLevel cluster.Level `json:"least_level,omitempty"`

	current *cluster.Map // Map with Replacements and LeastLevel in it; see [record.setMap]

	pin cluster.Level // see [storedRecord]

	moves map[cluster.NodeID]move // never stored; see [recordKeeper.noteAddress]
}

// acceptFolder is [store.Options.Accept]. It refuses what loadRecord would, before the folder is changed.
func (me *identity) acceptFolder(readFile func(string) ([]byte, error), used bool) error {
	if err := me.checkNotSucceeded(readFile); err != nil {
		return err
	}
	_, _, _, refusal := me.findRecord(readFile, used)
	return refusal
}

// mayBeReadLater reports whether err is about a small file that is neither missing nor known to be damaged.
func mayBeReadLater(err error) bool {
	return err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, store.ErrDamaged)
}

// findRecord returns the folder's record and the errors of its two files, or why the node must not start on it.
func (me *identity) findRecord(readFile func(string) ([]byte, error), used bool) (r record, mapErr, spareErr, refusal error) {
	r, mapErr = readRecord(readFile, mapFile)
	spare, spareErr := readRecord(readFile, identityFile)
	switch {
	case errors.Is(mapErr, fs.ErrNotExist) && errors.Is(spareErr, fs.ErrNotExist):
		r = record{Folder: rand.Text()}
	case mapErr != nil && spareErr != nil:
		return r, mapErr, spareErr, fmt.Errorf("%s does not say whose it is (%w); move it aside, and start the node with --join and --cluster", me.cfg.Data, mapErr)
	case mapErr != nil:
		r = spare
	}
	switch {
	case r.Map == nil && used:
		refusal = fmt.Errorf("%s holds replicas but does not say whose; if all of it is mounted, move it aside, its snapshots too, and start the node with --join and --cluster", me.cfg.Data)
	case r.Map != nil && r.Name != me.cfg.Name:
		refusal = fmt.Errorf("%s belongs to node %s of cluster %s, not to %s; correct --name or --data", me.cfg.Data, r.Name, r.Map.Cluster, me.cfg.Name)
	case r.Map != nil:
		refusal = me.whyStop(&r)
	}
	return r, mapErr, spareErr, refusal
}

// A recordKeeper changes the node's record, and keeps it on disk.
type recordKeeper struct {
	*identity
	store interface {
		ReadFile(name string) ([]byte, error)
		WriteFile(name string, data []byte) error
	}
	fail   func(error)        // stops the process
	setMap func(*cluster.Map) // of the node, once that runs

	mu       sync.Mutex // held while the record changes
	records  recordWriter
	recent   recentMaps
	savedMap atomic.Pointer[cluster.Map] // the last that keepMap has made durable
	unsaved  chan struct{}               // for keepMap: a new map
	news     chan struct{}               // for the controller: a new map
}

func (k *recordKeeper) loadRecord(used bool) error {
	r, mapErr, spareErr, refusal := k.findRecord(k.store.ReadFile, used)
	if refusal != nil {
		return refusal
	}
	if mapErr != nil && spareErr == nil {
		k.log.Warn("starting from an older map", "err", mapErr)
	}
	outdated := r.outdated()
	if outdated {
		known := k.record.Load() // see [server.openOutdated]
		if known == nil {
			return errors.New("the folder's level could not be read at first; start the node again")
		}
		r.raise(known.LeastLevel)
	}
	switch {
	case mayBeReadLater(mapErr): // it stays until a newer map than the spare's comes
		if outdated {
			if err := k.writeRecord(&r, identityFile); err != nil {
				return err
			}
		}
	case mapErr != nil || spareErr != nil || outdated:
		return k.setRecord(r)
	}
	k.record.Store(&r)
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

func (k *recordKeeper) writeRecord(r *record, file string) error {
	return k.records.write(k.store.WriteFile, file, func() *record { return r })
}

// setRecord makes r the record, once it is durable in both files.
func (k *recordKeeper) setRecord(r record) error {
	for _, file := range []string{identityFile, mapFile} {
		if err := k.writeRecord(&r, file); err != nil {
			return err
		}
	}
	k.record.Store(&r)
	return nil
}

func (r *record) removed() bool {
	n, _ := r.Map.Node(r.Self)
	return n.Name != r.Name
}

// ErrRemoved is why [Run] ends, and will end every time, on a node that was removed.
var ErrRemoved = errors.New("has been removed from its cluster")

func (me *identity) errRemoved() error {
	return fmt.Errorf("%s %w; to add it again, empty %s and start it with --join and --cluster", me.cfg.Name, ErrRemoved, me.cfg.Data)
}

// adopt takes m as the node's map, if it is the newest yet.
func (k *recordKeeper) adopt(m *cluster.Map) {
	k.mu.Lock()
	defer k.mu.Unlock()
	r := *k.record.Load()
	if m.Version <= r.Map.Version || m.Cluster != r.Map.Cluster || len(m.Groups) != len(r.Map.Groups) {
		return
	}
	changed := m.Settings != r.Map.Settings
	k.recent.add(r.Map)
	if m.CurrentLevel() < cluster.OldestLevel { // as from a recovery of the placement group
		r.LeastLevel = r.current.Level
	}
	r.setMap(m, r.current.Nodes) // a map that lacks a replacement does not undo it
	k.useRecord(&r)
	if changed {
		k.log.Info("the cluster's settings have changed", "settings", m.Settings.Choices())
		k.warnOfIgnoredFlags()
	}
}

// useRecord makes r the record of a running node, and has it saved. The caller holds mu.
func (k *recordKeeper) useRecord(r *record) {
	k.record.Store(r)
	k.setMap(r.withMoves())
	offer(k.news, none{})
	offer(k.unsaved, none{})
	if err := k.whyStop(r); err != nil {
		time.AfterFunc(lastSaveTimeout, func() { k.fail(err) })
	}
}

// lastSaveTimeout is how long a node that must stop waits for its disk to store why.
const lastSaveTimeout = 2 * time.Second

// whyStop returns an error if r says that the node is a member no longer, or cannot be one with this release.
func (me *identity) whyStop(r *record) error {
	if r.removed() {
		return me.errRemoved()
	} else if r.replaced() {
		return me.errReplaced()
	}
	return r.checkLevel()
}

// checkLevel fails if r is too new for this release. For one that is too old, see outdated.go.
func (r *record) checkLevel() error { return max(r.Map.Level, r.pin, cluster.OldestLevel).Check() }

// keepMap saves each new map, apart from [recordKeeper.adopt] so that a stalled disk
// holds up nobody. An older map on disk is merely out of date.
func (k *recordKeeper) keepMap(ctx context.Context) {
	for {
		select {
		case <-k.unsaved:
		case <-ctx.Done():
			return
		}
		r := k.record.Load()
		if err := k.writeRecord(r, mapFile); err != nil {
			k.log.Warn("cannot save the map", "err", err)
			if vfs.NoRoom(err) {
				time.AfterFunc(roomRetry, func() { offer(k.unsaved, struct{}{}) })
			}
		} else {
			k.savedMap.Store(r.Map)
		}
		if err := k.whyStop(r); err != nil {
			k.fail(err)
		}
	}
}
