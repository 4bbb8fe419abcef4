package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const modelGroups = 4

// A driver uses a Store at random, as a node's replicas might, and remembers
// every state that each group has been in.
type driver struct {
	t     *testing.T
	rng   *rand.Rand
	store *Store

	mu     sync.Mutex // guards saved, which is read at the moment of a crash
	groups [modelGroups]model
}

type model struct {
	versions []version         // the last is the present
	saved    disk.SnapshotMeta // the last snapshot known to be durable
	taking   disk.SnapshotMeta
	writer   disk.SnapshotWriter
}

// A version is a replica after one record.
type version struct {
	ticket disk.Ticket
	state  disk.State
	terms  []uint64 // by index; zero where unknown
}

func (v version) last() uint64 { return uint64(max(len(v.terms), 1) - 1) }

// after is what describe should say of v, had it the given snapshot.
func (v version) after(snap disk.SnapshotMeta) string {
	text := fmt.Sprintf("%d/%d", snap.Term, snap.Index)
	if snap.Index > 0 && snap.Index < v.last() && v.terms[snap.Index] == snap.Term {
		for _, term := range v.terms[snap.Index+1:] {
			text += fmt.Sprintf(" %d", term)
		}
	}
	return text
}

func (m *model) now() version { return m.versions[len(m.versions)-1] }

func newDriver(t *testing.T, rng *rand.Rand, replicas []Replica, s *Store) *driver {
	d := &driver{t: t, rng: rng, store: s}
	for g := range d.groups {
		r := replicaOf(replicas, g)
		v := version{state: r.State}
		if r.Snapshot.Index > 0 {
			v.terms = append(make([]uint64, r.Snapshot.Index), r.Snapshot.Term)
		}
		for _, e := range r.Entries {
			v.terms = append(v.terms, e.GetTerm())
		}
		d.groups[g] = model{versions: []version{v}, saved: r.Snapshot}
	}
	return d
}

func replicaOf(replicas []Replica, g int) Replica {
	if i := slices.IndexFunc(replicas, func(r Replica) bool { return int(r.Group) == g }); i >= 0 {
		return replicas[i]
	}
	return Replica{}
}

func (d *driver) run(steps int) {
	for range steps {
		d.step(cluster.GroupID(d.rng.IntN(modelGroups)))
		switch d.rng.IntN(8) {
		case 0:
			d.store.Kick()
		case 1:
			must(d.t, d.store.log.Sync())
		}
	}
}

// settle waits for every snapshot and record.
func (d *driver) settle() {
	for g := range d.groups {
		d.finishSnapshot(&d.groups[g])
	}
	must(d.t, d.store.log.Sync())
}

func (d *driver) step(g cluster.GroupID) {
	m := &d.groups[g]
	v := m.now()
	if d.rng.IntN(3) == 0 || m.taking.Index > v.state.Commit {
		d.finishSnapshot(m)
		v = m.now()
	}
	v.state.Term = max(v.state.Term, m.saved.Term)
	commit := v.state.Commit
	if m.saved.Replica == v.state.Replica {
		commit = max(commit, m.saved.Index)
	}
	switch roll := d.rng.IntN(100); {
	case v.state.Replica == 0 || v.state.Removed || roll == 0:
		d.append(g, version{state: disk.State{Replica: v.state.Replica + 1, Term: v.state.Term}}, 0)
	case roll == 1:
		d.append(g, version{state: disk.State{Replica: v.state.Replica, Removed: true}}, 0)
	case len(v.terms) == 0 || roll < 5: // a leader's snapshot, in or beyond the uncommitted entries
		d.finishSnapshot(m)
		v.state.Term++
		d.append(g, v, 0)
		d.beginSnapshot(m, metaAt(g, v.state.Replica, v.state.Term, commit+1+d.rng.Uint64N(6)))
	case m.writer == nil && commit > m.saved.Index && d.store.WantsSnapshot(g):
		d.beginSnapshot(m, metaAt(g, v.state.Replica, v.terms[commit], commit))
	case roll < 20: // a new leader, who may overwrite what is not committed
		v.state.Term, v.state.Vote = v.state.Term+1, cluster.ReplicaID(d.rng.IntN(4))
		v.terms = v.terms[:commit+1+d.rng.Uint64N(v.last()-commit+1)]
		fallthrough
	default:
		first := uint64(len(v.terms))
		v.terms = slices.Concat(v.terms, slices.Repeat([]uint64{v.state.Term}, 1+d.rng.IntN(4)))
		if g > 0 || roll%10 == 0 { // group 0 is slow to commit
			v.state.Commit = commit + d.rng.Uint64N(v.last()-commit+1)
		}
		d.append(g, v, first)
	}
}

// append makes v the present, and writes its entries from first on, if first is not zero.
func (d *driver) append(g cluster.GroupID, v version, first uint64) {
	r := disk.Record{Group: g, State: v.state}
	if first > 0 {
		r.PrevTerm, r.Entries = v.terms[first-1], entries(g, v.state.Term, first, len(v.terms)-int(first))
	}
	v.ticket = d.store.Append(r)
	d.groups[g].versions = append(d.groups[g].versions, v)
}

func (d *driver) beginSnapshot(m *model, meta disk.SnapshotMeta) {
	m.taking, m.writer = meta, d.beginDelta(m.saved, meta)
	if m.writer == nil {
		m.writer = beginWith(d.store, meta)
	}
	m.writer.Commit()
}

func (d *driver) finishSnapshot(m *model) {
	if m.writer == nil {
		return
	}
	err := outcomeOf(d.t, m.writer)
	meta, v := m.taking, m.now()
	m.taking, m.writer = disk.SnapshotMeta{}, nil
	if v.state.Replica != meta.Replica || v.state.Removed {
		return
	}
	must(d.t, err)
	d.mu.Lock()
	m.saved = meta
	d.mu.Unlock()
	if meta.Index > v.last() || v.terms[meta.Index] != meta.Term {
		// No ticket promises this version: promise.saved does.
		v.ticket, v.terms = math.MaxUint64, append(make([]uint64, meta.Index), meta.Term)
		m.versions = append(m.versions, v)
	}
}

// A promise is what the Store had called durable at some moment.
type promise struct {
	ticket disk.Ticket
	saved  [modelGroups]disk.SnapshotMeta
}

func (d *driver) promise() promise {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := promise{ticket: d.store.Durable()}
	for g := range d.groups {
		p.saved[g] = d.groups[g].saved
	}
	return p
}

// kept checks that r is a version of group g, and no older than was promised.
func (d *driver) kept(p promise, g int, r Replica) error {
	got, err := describe(r)
	if err != nil {
		return err
	}
	if saved := p.saved[g]; saved.Replica == r.State.Replica && !r.State.Removed && r.Snapshot.Index < saved.Index {
		return fmt.Errorf("group %d has its snapshot at %d, but one at %d was durable", g, r.Snapshot.Index, saved.Index)
	}
	for _, v := range slices.Backward(d.groups[g].versions) {
		if reflect.DeepEqual(v.state, r.State) && v.after(r.Snapshot) == got {
			return nil
		}
		if v.ticket <= p.ticket {
			return fmt.Errorf("group %d came back as %+v %q, but %+v %q was durable", g, r.State, got, v.state, v.after(r.Snapshot))
		}
	}
	panic("unreachable: the first version has ticket zero")
}
