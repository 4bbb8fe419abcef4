package server

import (
	"context"
	"encoding/json"
	"sync"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A folder that is pinned to a level refuses every release that lacks the level. A release judges a
// folder by the level of its stored map. So that holds the pin, and the cluster's level is stored beside it.
type storedRecord struct {
	record
	ClusterLevel cluster.Level `json:"cluster_level,omitempty"` // if it is below the pin
}

func encodeRecord(r record) ([]byte, error) {
	stored := storedRecord{record: r}
	if r.Map != nil && r.pin > r.Map.CurrentLevel() {
		stored.ClusterLevel, stored.Map = r.Map.CurrentLevel(), r.Map.Clone()
		stored.Map.Level = r.pin
	}
	return json.Marshal(stored)
}

func decodeRecord(text []byte) (record, error) {
	var stored storedRecord
	if err := json.Unmarshal(text, &stored); err != nil {
		return record{}, err
	}
	if stored.Map != nil && stored.ClusterLevel != 0 {
		stored.pin, stored.Map.Level = stored.Map.Level, stored.ClusterLevel
	}
	return stored.record, nil
}

// A recordWriter writes a record's files one at a time, so that a late write cannot undo a pin.
type recordWriter struct {
	mu  sync.Mutex
	pin cluster.Level // the highest yet
}

// write stores what load returns once it is this write's turn.
func (w *recordWriter) write(writeFile func(string, []byte) error, file string, load func() *record) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := *load()
	w.pin = max(w.pin, r.pin)
	r.pin = w.pin
	text, err := encodeRecord(r)
	if err != nil {
		return err
	}
	return writeFile(file, text)
}

// pinLevel returns once the node's folder is durably pinned to level.
func (k *recordKeeper) pinLevel(_ context.Context, level cluster.Level) (folderID, error) {
	if err := level.Check(); err != nil {
		return folderID{}, err
	}
	k.mu.Lock()
	r := *k.record.Load()
	r.pin = max(r.pin, level)
	k.record.Store(&r)
	k.mu.Unlock()
	for _, file := range []string{mapFile, identityFile} {
		if err := k.records.write(k.store.WriteFile, file, k.record.Load); err != nil {
			return folderID{}, err
		}
	}
	k.log.Info("an upgrade is being finalized; this folder now refuses releases that lack its level", "cluster_level", level)
	return folderID{r.Self, r.Incarnation}, nil
}
