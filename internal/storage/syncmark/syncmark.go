// Package syncmark keeps a node's sync mark: what its data folder must hold to be the one that it last synced.
//
// The mark is a file in memory, outside the folder. So no copy of a disk has it, it outlasts
// the process, and it ends with the boot. It is made of records, each written whole by one call.
//
//	mark    = origin  end  (replica | file | fence)...
//	origin  = chain  machine  booted
//	end     = salt  segment  offset  sum
//	replica = 1  group  replica  fence:2  trusted:2  withheld
//	file    = 2  sum(name)  sum(contents)  sum(next contents)
//	fence   = 3  group<<32|place  replica  fence:2
//
// Invariants:
//  1. The mark has each sync before anything that rests on it leaves the node. So a crash
//     leaves the folder at the mark, or one step ahead of it.
//  2. A start that finds the folder anywhere else empties the mark before it changes the folder.
//     It then begins a new chain, which is a random number that the folder has too.
//  3. A mark that cannot be written is emptied.
//
// Whether a copy of the folder has run without this mark is for its peers to say: see rejoin.Proof.
package syncmark

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A File holds a mark.
type File interface {
	io.WriterAt
	io.Closer
	Truncate(size int64) error
}

// An End names a log and its last batch.
type End struct{ Salt, Segment, Offset, Sum uint64 }

// A Machine names one boot of a machine, and the mark's file on it.
type Machine struct {
	ID     uint64
	Booted int64 // by the wall clock, in Unix milliseconds
}

// maxStep is how far Machine.Booted may move, in milliseconds. It moves when the clock is set,
// as it is in a machine that was resumed from a snapshot of its memory, old mark and all.
const maxStep = 500

// A Folder is what a start has found.
type Folder struct {
	Chain uint64   // zero if it has none
	Ends  []End    // of its log, and of the same without the last batch; none if that is damaged
	Files []string // the names in it
	Read  func(name string) ([]byte, error)
}

type record [8]uint64

const recordSize = 64

// The places of the first records.
const (
	originAt = iota
	endAt
	fixedRecords
)

// A key is the first two words of a later record.
type key [2]uint64

const (
	replicaKind = iota + 1
	fileKind
	fenceKind
)

func fenceKey(g cluster.GroupID, place int) key { return key{fenceKind, uint64(g)<<32 | uint64(place)} }

func fileKey(name string) key { return key{fileKind, xxh3.HashString(name)} }

// A Mark is safe for use by several goroutines. The zero value keeps nothing.
type Mark struct {
	// Failed, if set, is told why the mark has been given up.
	Failed func(error)

	mu      sync.Mutex
	file    File
	records []record
	places  map[key]int
	buf     [recordSize]byte
}

// Load returns the mark in file, whose contents are data. Call Resume next, and Begin if that fails.
func Load(file File, data []byte) *Mark {
	m := &Mark{file: file, records: make([]record, len(data)/recordSize), places: map[key]int{}}
	_, _ = binary.Decode(data, binary.LittleEndian, m.records) // data is long enough
	for at := fixedRecords; at < len(m.records); at++ {
		m.places[key(m.records[at][:2])] = at
	}
	return m
}

// Kept reports whether the mark has a file.
func (m *Mark) Kept() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.file != nil
}

// Resume goes on with the mark if the folder holds all that it names. Otherwise it empties the mark, and says why.
func (m *Mark) Resume(machine Machine, f Folder) (whyNot string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	whyNot = m.compare(machine, f)
	if whyNot != "" {
		m.empty()
		return whyNot
	}
	m.put(endAt, f.Ends[0].record())
	return ""
}

func (m *Mark) compare(machine Machine, f Folder) (difference string) {
	if len(m.records) < fixedRecords || m.records[originAt][1] != machine.ID {
		return "it has no sync mark from this boot"
	}
	chain, step := m.records[originAt][0], machine.Booted-int64(m.records[originAt][2])
	switch {
	case max(step, -step) > maxStep:
		return "the machine's clock has been set since the node stopped"
	case f.Chain != chain:
		return "it is not the folder that last ran here"
	case !slices.ContainsFunc(f.Ends, func(e End) bool { return e.record() == m.records[endAt] }):
		return "its log does not end with the last sync"
	case !m.settleFiles(f):
		return "one of its files is not as it was last written"
	}
	return ""
}

// settleFiles reports whether each marked file has one of its two contents, which is then the only one allowed.
func (m *Mark) settleFiles(f Folder) bool {
	names := map[key]string{}
	for _, name := range f.Files {
		names[fileKey(name)] = name
	}
	for k, at := range m.places {
		if k[0] != fileKind {
			continue
		}
		data, err := f.Read(names[k])
		sum := xxh3.Hash(data)
		if err != nil || !slices.Contains(m.records[at][2:4], sum) {
			return false
		}
		m.put(at, record{k[0], k[1], sum, sum})
	}
	return true
}

// Begin starts a mark that Resume has emptied, for a folder that has been given chain.
func (m *Mark) Begin(machine Machine, chain uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.put(originAt, record{chain, machine.ID, uint64(machine.Booted)})
	m.put(endAt, record{})
}

// SetBooted notes that the clock may have been set while the process ran, which does no harm.
func (m *Mark) SetBooted(booted int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.records) > 0 {
		origin := m.records[originAt]
		m.put(originAt, record{origin[0], origin[1], uint64(booted)})
	}
}

func (e End) record() record { return record{e.Salt, e.Segment, e.Offset, e.Sum} }

// Synced notes that the log is durable up to end.
func (m *Mark) Synced(end End) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.put(endAt, end.record())
}

// Replacing notes that a small file is about to get new contents.
func (m *Mark) Replacing(name string, data []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if at, ok := m.places[fileKey(name)]; ok {
		r := m.records[at]
		m.put(at, record{r[0], r[1], r[2], xxh3.Hash(data)})
	}
}

// Replaced notes that it has them.
func (m *Mark) Replaced(name string, data []byte) {
	k, sum := fileKey(name), xxh3.Hash(data)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.set(record{k[0], k[1], sum, sum})
}

// SetProof keeps p for g's replica. A crash between its writes loses no fence, since one that leaves
// its place has moved to an earlier one, or is covered by p.Fence.
func (m *Mark) SetProof(g cluster.GroupID, p disk.Proof) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.set(record{replicaKind, uint64(g), uint64(disguised(p)), p.Fence.Term, p.Fence.Index, p.Trusted.Term, p.Trusted.Index, uint64(p.Withheld)})
	for place, own := range p.Own {
		k := fenceKey(g, place)
		if _, used := m.places[k]; used || own.Replica != 0 {
			m.set(record{k[0], k[1], uint64(own.Replica), own.At.Term, own.At.Index})
		}
	}
}

// disguised turns p's replica into the one that is stored, and back. A release that
// knows of no withheld proofs must take such a proof for another replica's, or it would believe it.
func disguised(p disk.Proof) cluster.ReplicaID {
	if p.Withheld != 0 {
		return ^p.Replica
	}
	return p.Replica
}

// Proof returns what SetProof was last given for g, or zero.
func (m *Mark) Proof(g cluster.GroupID) disk.Proof {
	m.mu.Lock()
	defer m.mu.Unlock()
	at, ok := m.places[key{replicaKind, uint64(g)}]
	if !ok {
		return disk.Proof{}
	}
	r := m.records[at]
	p := disk.Proof{Replica: cluster.ReplicaID(r[2]), Fence: disk.Position{Term: r[3], Index: r[4]}, Trusted: disk.Position{Term: r[5], Index: r[6]}, Withheld: int64(r[7])}
	p.Replica = disguised(p)
	for place := range p.Own {
		if at, ok := m.places[fenceKey(g, place)]; ok {
			r := m.records[at]
			p.Own[place] = disk.OwnFence{Replica: cluster.ReplicaID(r[2]), At: disk.Position{Term: r[3], Index: r[4]}}
		}
	}
	return p
}

// Drop empties the mark for the rest of this run.
func (m *Mark) Drop() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.empty()
	m.release()
}

// Close leaves the mark for the next start. Nothing may be synced after it.
func (m *Mark) Close() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.release()
	return nil
}

func (m *Mark) release() {
	if m.file != nil {
		m.file.Close()
		m.file = nil
	}
}

// set writes a record that begins with its key.
func (m *Mark) set(r record) {
	at, ok := m.places[key(r[:2])]
	if !ok && m.file != nil {
		at = len(m.records)
		m.places[key(r[:2])] = at
	}
	m.put(at, r)
}

func (m *Mark) put(at int, r record) {
	if m.file == nil {
		return
	}
	if at == len(m.records) {
		m.records = append(m.records, r)
	}
	m.records[at] = r
	for i, word := range r {
		binary.LittleEndian.PutUint64(m.buf[8*i:], word)
	}
	if _, err := m.file.WriteAt(m.buf[:], int64(at)*recordSize); err != nil {
		m.empty()
		m.release()
		if m.Failed != nil {
			m.Failed(err)
		}
	}
}

func (m *Mark) empty() {
	m.records = nil
	clear(m.places)
	if m.file == nil {
		return
	}
	if err := m.file.Truncate(0); err != nil { // going on would leave a mark that an old copy could match
		panic(fmt.Sprintf("cannot empty the sync mark: %v", err))
	}
}
