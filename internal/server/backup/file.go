// Package backup copies a serving cluster to a file, and founds a new cluster
// from one. It is a client of the nodes, and holds a few megabytes at a time for each.
//
// A file is a run of streams in the format of package snapshot, which checksums them:
//
//	file = snapshot(one chunk: the Header, in JSON)  snapshot(group 0)  snapshot(group 1)...
package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
)

// A Header describes a backup.
type Header struct {
	Cluster string    `json:"cluster"`
	Began   time.Time `json:"began"` // every write acknowledged before this is in it, but for the groups in Lost
	Groups  int       `json:"groups"`

	Settings cluster.Settings `json:"settings,omitzero"`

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
	Header
	Bytes int64 `json:"bytes"`

	file   *os.File
	starts []int64 // of each group
}

// Open reads a backup from end to end, and fails if any byte is wrong, missing or extra, or if its format is too new.
func Open(path string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{file: file}
	if err := f.verify(); err != nil {
		file.Close()
		return nil, fmt.Errorf("%s is not a usable backup: %w", path, err)
	}
	return f, nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

func (f *File) verify() error {
	err := f.verifyNext(headerMeta.Group, func(text []byte) error { return json.Unmarshal(text, &f.Header) })
	if err != nil {
		return err
	}
	for g := range f.Groups {
		f.starts = append(f.starts, f.Bytes)
		if err := f.verifyNext(cluster.GroupID(g), checkFormat); err != nil {
			return fmt.Errorf("group %d: %w", g, err)
		}
	}
	if n, _ := f.from(f.Bytes).Read(make([]byte, 1)); n > 0 {
		return errors.New("it goes on after its last group")
	}
	return nil
}

func checkFormat(chunk []byte) error {
	if err := kv.CheckFormat(chunk); err != nil {
		return fmt.Errorf("%w; use a newer release", err)
	}
	return nil
}

// verifyNext reads the snapshot that starts at f.Bytes, and moves that to its end.
func (f *File) verifyNext(g cluster.GroupID, use func(chunk []byte) error) error {
	section := f.from(f.Bytes)
	r, err := snapshot.NewReader(section)
	if err != nil {
		return err
	} else if r.Meta.Group != g {
		return fmt.Errorf("group %d is out of place", r.Meta.Group)
	}
	for err == nil {
		var chunk []byte
		if chunk, err = r.Next(); err == nil {
			err = use(chunk)
		}
	}
	if err != io.EOF {
		return err
	}
	size, err := section.Seek(0, io.SeekCurrent)
	f.Bytes += size
	return err
}

func (f *File) from(offset int64) *io.SectionReader {
	return io.NewSectionReader(f.file, offset, math.MaxInt64)
}
