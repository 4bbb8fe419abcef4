// Package backup copies a serving cluster to a file, and founds a new cluster
// from one. It is a client of the nodes, and holds a few megabytes at a time for each,
// or a few whole groups if the backup is in a pipe.
//
// A file is a run of streams in the format of package snapshot, which checksums them:
//
//	file = snapshot(one chunk: the Header, in JSON)  snapshot(group 0)  snapshot(group 1)...
package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/node"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
)

// A Header describes a backup.
type Header struct {
	Cluster string    `json:"cluster"`
	Began   time.Time `json:"began"` // every write acknowledged before this is in it, but for the groups in Lost
	Groups  int       `json:"groups"`

	// Tie is a random number that each group's stream has in the place of a replica's ID. Earlier releases wrote 0, and ignore it.
	Tie cluster.ReplicaID `json:"tie,omitempty"`

	Settings cluster.Settings `json:"settings,omitzero"`
	server.Layout

	// Addrs are those of the nodes, for clients, so that a restore can see whether they still serve. Earlier releases wrote none, and ignore them.
	Addrs []string `json:"addrs,omitempty"`

	// Apart says why the groups are from different instants. The file has it only if that was known before the first was copied.
	// Otherwise a reader notices that some group is not at its entry in Cut.
	Apart string     `json:"apart,omitempty"`
	Cut   node.Tails `json:"cut,omitempty"`

	// Only a salvage sets these.
	Lost []placement.LostGroup `json:"lost,omitempty"`
	Ends []string              `json:"ends,omitempty"` // the clusters that one restored from it succeeds: Cluster, and those that Cluster did
}

// headerMeta marks the header. The placement group itself is never backed up.
var headerMeta = disk.SnapshotMeta{Group: cluster.PlacementGroup}

func writeHeader(w io.Writer, h Header) error {
	text, err := json.Marshal(h)
	if err != nil {
		return err
	}
	s := snapshot.NewWriter(w, headerMeta)
	s.Write(text)
	return s.Close()
}

// A File is a backup that has been found whole.
type File struct {
	Summary

	file   *os.File
	starts []int64 // of each group
}

// Open checks a backup as [Verify] does, and keeps it open.
func Open(path string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{file: file}
	s, err := newScanner(file)
	for err == nil && s.next < s.Groups {
		f.starts = append(f.starts, s.Bytes)
		err = s.group(io.Discard)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s is not a usable backup: %w", path, err)
	}
	f.Summary = s.Summary
	return f, nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// Restore founds a cluster as req asks, with f's groups.
func (f *File) Restore(ctx context.Context, ask Ask, req server.InitRequest, progress Progress) (*server.FoundingPlan, error) {
	read := func(g cluster.GroupID) (io.ReaderAt, error) {
		return io.NewSectionReader(f.file, f.starts[g], f.Bytes), nil
	}
	return restore(ctx, ask, f.Header, req, read, progress)
}
