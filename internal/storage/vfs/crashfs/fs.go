// Package crashfs is a file system in memory, for tests. It can show what a
// power loss would leave, and fail or stall any operation. It also holds its
// users to the rules of direct I/O.
package crashfs

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// An Op is a kind of operation.
type Op string

// The operations that a Hook is asked about.
const (
	Create  Op = "create"
	Read    Op = "read"
	Write   Op = "write"
	Resize  Op = "resize"
	Sync    Op = "sync"
	Rename  Op = "rename"
	Remove  Op = "remove"
	SyncDir Op = "syncdir"
)

// A Hook runs before an operation on the file that now has the given name. It
// may block, use the FS, or return an error for the operation to fail with.
type Hook func(op Op, name string) error

// An FS is a [vfs.FS]. Its directories always exist.
type FS struct {
	hook atomic.Pointer[Hook]

	mu       sync.Mutex
	names    map[string]*inode
	durable  map[string]*inode
	pending  []link // what turns durable into names
	locks    map[string]bool
	capacity int64
}

// A link is one change to a directory: it takes away one name, gives one, or both.
type link struct {
	from, to string
	node     *inode
}

func (l link) apply(names map[string]*inode) {
	if names[l.from] == l.node {
		delete(names, l.from)
	}
	if l.to != "" {
		names[l.to] = l.node
	}
}

func (l link) in(dir string) bool { return filepath.Dir(max(l.from, l.to)) == filepath.Clean(dir) }

// New returns an empty FS of a terabyte.
func New() *FS {
	return &FS{names: map[string]*inode{}, durable: map[string]*inode{}, locks: map[string]bool{}, capacity: 1 << 40}
}

// SetHook replaces the hook.
func (m *FS) SetHook(h Hook) { m.hook.Store(&h) }

// SetCapacity changes the size of the disk. A file that would grow past it gets ENOSPC.
func (m *FS) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// PowerLoss returns what would be found after a power loss now, and leaves m as
// it is. Each unsynced sector, size and change to a directory has survived with
// probability keep.
func (m *FS) PowerLoss(rng *rand.Rand, keep float64) *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	survives := func() bool { return rng.Float64() < keep }
	names := maps.Clone(m.durable)
	for _, l := range m.pending {
		if survives() {
			l.apply(names)
		}
	}
	after := New()
	for _, name := range slices.Sorted(maps.Keys(names)) {
		after.names[name] = names[name].afterPowerLoss(name, survives)
	}
	after.durable = maps.Clone(after.names)
	return after
}

// Kill returns what would be found if the process died now: everything, but no
// more durable than it is in m.
func (m *FS) Kill() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	copies := map[*inode]*inode{}
	copyOf := func(n *inode) *inode {
		if copies[n] == nil {
			copies[n] = &inode{n.name, n.now.clone(), n.synced.clone()}
		}
		return copies[n]
	}
	after := New()
	for name, n := range m.names {
		after.names[name] = copyOf(n)
	}
	for name, n := range m.durable {
		after.durable[name] = copyOf(n)
	}
	for _, l := range m.pending {
		after.pending = append(after.pending, link{l.from, l.to, copyOf(l.node)})
	}
	return after
}

// Edit durably replaces the contents of a file, behind its user's back.
func (m *FS) Edit(name string, edit func([]byte) []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.names[name]
	data := make([]byte, n.now.size)
	n.now.read(data, 0)
	n.now = contents{}
	n.now.write(edit(data), 0)
	n.synced = n.now.clone()
}

// Used returns the sum of the files' sizes.
func (m *FS) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used()
}

func (m *FS) used() (bytes int64) {
	for _, n := range m.names {
		bytes += n.now.size
	}
	return bytes
}

// do asks the hook, and then runs work under the lock.
func (m *FS) do(op Op, name string, work func() error) (err error) {
	if hook := m.hook.Load(); hook != nil && *hook != nil {
		err = (*hook)(op, name)
	}
	if err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		err = work()
	}
	if err != nil && err != io.EOF {
		err = &fs.PathError{Op: string(op), Path: name, Err: err}
	}
	return err
}

func (m *FS) relink(l link) error {
	if l.node == nil {
		return fs.ErrNotExist
	}
	l.apply(m.names)
	l.node.name = l.to
	m.pending = append(m.pending, l)
	return nil
}

func (m *FS) MkdirAll(string) error { return nil }

func (m *FS) Create(name string) (vfs.File, error) {
	f := &file{m, new(inode)}
	return f, m.do(Create, name, func() error { return m.relink(link{to: name, node: f.node}) })
}

func (m *FS) Open(name string) (vfs.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.names[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &file{m, m.names[name]}, nil
}

func (m *FS) Rename(from, to string) error {
	return m.do(Rename, from, func() error { return m.relink(link{from, to, m.names[from]}) })
}

func (m *FS) Remove(name string) error {
	return m.do(Remove, name, func() error { return m.relink(link{from: name, node: m.names[name]}) })
}

func (m *FS) List(dir string) (names []string, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name := range m.names {
		if filepath.Dir(name) == filepath.Clean(dir) {
			names = append(names, filepath.Base(name))
		}
	}
	slices.Sort(names)
	return names, nil
}

func (m *FS) SyncDir(dir string) error {
	return m.do(SyncDir, dir, func() error {
		for _, l := range m.pending {
			if l.in(dir) {
				l.apply(m.durable)
			}
		}
		m.pending = slices.DeleteFunc(m.pending, func(l link) bool { return l.in(dir) })
		return nil
	})
}

// DropChanges does what a failed sync of dir may: its changes stay visible, and no later sync stores them.
func (m *FS) DropChanges(dir string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pending = slices.DeleteFunc(m.pending, func(l link) bool { return l.in(dir) })
}

func (m *FS) Free(string) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.capacity-m.used(), 0), nil
}

func (m *FS) Stat(name string) (vfs.Info, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.names[name] == nil {
		return vfs.Info{}, &fs.PathError{Op: "stat", Path: name, Err: fs.ErrNotExist}
	}
	return vfs.Info{Size: m.names[name].now.size}, nil
}

func (m *FS) Lock(name string) (io.Closer, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.locks[name] {
		return nil, vfs.ErrLocked
	}
	m.locks[name] = true
	return lock{m, name}, nil
}

type lock struct {
	fs   *FS
	name string
}

func (l lock) Close() error {
	l.fs.mu.Lock()
	defer l.fs.mu.Unlock()
	delete(l.fs.locks, l.name)
	return nil
}
