// Package snapshot is the format of one replica's state at one position: its
// meta, and then the chunks that package kv made. It works on any stream, and
// snapshots can follow one another there.
//
//	snapshot = preamble  frame(meta)  frame(chunk)...  frame()
//	preamble = "VSNP"  version:4  sum:8
//	frame    = length:4  bytes  sum:8
//	meta     = group:2  replica:8  term:8  index:8  epoch:8  epoch-term:8  member...
//	member   = replica:8  node:4  role:1
//	role     = 0 voter | 1 learner | 2 voter that is swapped in | 3 voter that is swapped out
//	           | from level 10: 4, 5 of a pair that joins | 6, 7 of a pair that leaves
//
// Integers are little-endian. A sum is XXH3, seeded with the sum before it, so
// frames cannot be dropped, reordered or taken from another snapshot. The
// preamble is the same in every version, and has a sum of its own so that a
// flipped bit is not taken for a newer format. Version 1 had no epoch-term.
//
// From version 8 a replica's file is a chain: a whole snapshot, and then any deltas.
//
//	chain = part...
//	part  = head  snapshot  padding
//	head  = preamble  0xffffffff:4  length(snapshot):8  last-sum(snapshot):8  sum:8  padding
//
// Heads start on multiples of [HeadSize], so a torn write cannot harm the part before. A head's sum is seeded with that of
// the head before. A chain ends where no such head follows, and what lies beyond is ignored. Only
// the log can tell that from a chain that has lost its end.
package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const (
	magic = "VSNP"

	// Version is the format that is written, and the newest that can be read.
	// After 2 comes 8, from which on it is a level.
	Version = uint32(cluster.SnapshotLevel)

	metaSize   = 42
	memberSize = 13

	// MaxChunk is the size of the largest chunk.
	MaxChunk = 16 << 20
)

var (
	// ErrDamaged means that the bytes are not those that were written.
	ErrDamaged = errors.New("snapshot is damaged")

	// ErrTooNew means that the snapshot is intact, but in a later format.
	ErrTooNew = errors.New("snapshot was written by a newer release of Verdict: upgrade to read it")
)

var le = binary.LittleEndian

func appendMeta(b []byte, m disk.SnapshotMeta) []byte {
	b = le.AppendUint16(b, uint16(m.Group))
	b = le.AppendUint64(b, uint64(m.Replica))
	b = le.AppendUint64(b, m.Term)
	b = le.AppendUint64(b, m.Index)
	b = le.AppendUint64(b, m.Members.Epoch)
	b = le.AppendUint64(b, m.Members.Term)
	for _, x := range m.Members.List {
		b = le.AppendUint64(b, uint64(x.Replica))
		b = le.AppendUint32(b, uint32(x.Node))
		b = append(b, byte(m.Members.RoleOf(x)))
	}
	return b
}

func parseMeta(b []byte, version uint32) (disk.SnapshotMeta, error) {
	if version == 1 && len(b) >= metaSize-8 {
		b = slices.Concat(b[:metaSize-8], make([]byte, 8), b[metaSize-8:])
	}
	if len(b) < metaSize || (len(b)-metaSize)%memberSize != 0 {
		return disk.SnapshotMeta{}, fmt.Errorf("%w: its meta is %d bytes long", ErrDamaged, len(b))
	}
	m := disk.SnapshotMeta{
		Group:   cluster.GroupID(le.Uint16(b)),
		Replica: cluster.ReplicaID(le.Uint64(b[2:])),
		Term:    le.Uint64(b[10:]),
		Index:   le.Uint64(b[18:]),
		Members: cluster.Members{Epoch: le.Uint64(b[26:]), Term: le.Uint64(b[34:])},
	}
	for b = b[metaSize:]; len(b) > 0; b = b[memberSize:] {
		x := cluster.Member{Replica: cluster.ReplicaID(le.Uint64(b)), Node: cluster.NodeID(le.Uint32(b[8:]))}
		m.Members.SetRole(&x, cluster.Role(b[12]))
		m.Members.List = append(m.Members.List, x)
	}
	return m, nil
}
