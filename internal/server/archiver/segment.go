// Package archiver keeps a continuous backup of a cluster in a folder or a bucket, and restores from one.
// It is a client of the nodes. Package archive makes its decisions.
//
// An archive has three kinds of file. None is ever changed, and each is created only if its name is free.
//
//	segment-000000000007        what the groups have applied since segment 6
//	base-000000000007-RANDOM    a backup without a cut, which needs no segment before 7; see package backup
//	                            or a patch: one group of such a backup, without the header
//	reach-000000000007-MILLIS   empty; it says that segment 7 was stored, and when
//
//	segment = "VARC"  version:4  zstd(body, in any number of frames)  sum:32
//	body    = length:4  header  run...
//	run     = group:2  after-term:8  after-index:8  last-term:8  last-index:8  length:4  entry...
//	entry   = term:8  type:1  length:4  bytes
//
// Integers are little-endian. The sum is SHA-256 of all before it, in every version. An entry's type and bytes
// are Raft's. The header is JSON. It has the sum of the segment before, and the archive's whole state,
// so the last segment alone says how to go on and what can be restored. Every later release reads every version.
// A segment is of version 2 only if its header has patches, which an earlier archiver would drop.
package archiver

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

const (
	magic   = "VARC"
	version = 1

	patchedVersion = 2
)

var le = binary.LittleEndian

// A header describes a segment.
type header struct {
	Archive  uint64           `json:"archive"` // a random number
	Cluster  string           `json:"cluster"`
	Groups   int              `json:"groups"`
	Previous []byte           `json:"previous,omitempty"` // the sum of the segment before
	Level    cluster.Level    `json:"level"`
	Settings cluster.Settings `json:"settings,omitzero"`
	Addrs    []string         `json:"addrs,omitempty"` // of the nodes, for clients
	archive.Head

	// Earlier releases wrote none of these, and ignore them.
	Layout *server.Layout `json:"layout,omitempty"`
	Sealed int64          `json:"sealed_ms,omitempty"` // when its last entries had been read
	Every  time.Duration  `json:"every_ns,omitempty"`
	Keep   time.Duration  `json:"keep_ns,omitempty"`
	Fell   uint64         `json:"fell,omitempty"` // the latest segment with whose cut some date went back
}

func (h *header) version() uint32 {
	if len(h.Base.Patches)+len(h.Cut.Base.Patches) > 0 {
		return patchedVersion
	}
	return version
}

// slack is the most by which a sound archive's last cut is behind: it allows for one failed attempt, and for an election.
func (h *header) slack() time.Duration { return 2*cmp.Or(h.Every, time.Second) + 3*time.Second }

type segment struct {
	header
	runs []archive.Run
	sum  []byte
}

type runHead struct {
	Group       cluster.GroupID
	After, Last message.EntryID
	Length      uint32
}

// Without options that are out of range, these cannot fail.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
)

// encode returns the segment's file, and sets its sum.
func (s *segment) encode() ([]byte, error) {
	text, err := json.Marshal(s.header)
	if err != nil {
		return nil, err
	}
	size := 4 + len(text)
	for _, r := range s.runs {
		size += binary.Size(runHead{}) + len(r.Data)
	}
	body := append(le.AppendUint32(make([]byte, 0, size), uint32(len(text))), text...)
	for _, r := range s.runs {
		body, err = binary.Append(body, le, runHead{r.Group, r.After, r.Last, uint32(len(r.Data))})
		if err != nil {
			return nil, err
		}
		body = append(body, r.Data...)
	}
	file := slices.Concat(le.AppendUint32([]byte(magic), s.version()), compress(body))
	sum := sha256.Sum256(file)
	s.sum = sum[:]
	return append(file, s.sum...), nil
}

// frameBytes is how much one processor compresses at a time. One alone would hardly keep up with a sale.
const frameBytes = 4 << 20

func compress(body []byte) []byte {
	frames := slices.Collect(slices.Chunk(body, frameBytes))
	var work sync.WaitGroup
	for i := range frames {
		work.Go(func() { frames[i] = compressor.EncodeAll(frames[i], nil) })
	}
	work.Wait()
	return slices.Concat(frames...)
}

var errDamaged = errors.New("it is damaged")

func decodeSegment(file []byte) (*segment, error) {
	const preamble = len(magic) + 4
	end := len(file) - sha256.Size
	if end < preamble || !bytes.HasPrefix(file, []byte(magic)) || sha256.Sum256(file[:end]) != [sha256.Size]byte(file[end:]) {
		return nil, errDamaged
	}
	if le.Uint32(file[len(magic):]) > patchedVersion {
		return nil, errors.New("a newer release has written it; use that")
	}
	body, err := decompressor.DecodeAll(file[preamble:end], nil)
	if err != nil || len(body) < 4 || uint64(len(body)-4) < uint64(le.Uint32(body)) {
		return nil, errDamaged
	}
	s, length := &segment{sum: slices.Clone(file[end:])}, 4+int(le.Uint32(body))
	if err := json.Unmarshal(body[4:length], &s.header); err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	for body = body[length:]; len(body) > 0; {
		var r runHead
		n, err := binary.Decode(body, le, &r)
		if err != nil || uint64(len(body)-n) < uint64(r.Length) || int(r.Group) >= s.Groups {
			return nil, errDamaged
		}
		s.runs = append(s.runs, archive.Run{Group: r.Group, After: r.After, Last: r.Last, Data: body[n : n+int(r.Length)]})
		body = body[n+int(r.Length):]
	}
	return s, nil
}
