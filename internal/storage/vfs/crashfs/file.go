package crashfs

import (
	"io"
	"slices"
	"syscall"
	"unsafe"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// sectorSize is the most that a disk writes atomically.
const sectorSize = 512

// A sector is never changed once made, so copies of a file share it. Nil is zeros.
type sector *[sectorSize]byte

type contents struct {
	sectors []sector
	size    int64
}

func (c contents) clone() contents { return contents{slices.Clone(c.sectors), c.size} }

func (c contents) sector(i int) sector {
	if i < len(c.sectors) {
		return c.sectors[i]
	}
	return nil
}

func (c *contents) resize(size int64) {
	n := int((size + sectorSize - 1) / sectorSize)
	kept := min(n, len(c.sectors))
	c.sectors, c.size = append(c.sectors[:kept], make([]sector, n-kept)...), size
}

func (c *contents) write(p []byte, offset int64) {
	c.resize(max(c.size, offset+int64(len(p))))
	for i := offset / sectorSize; len(p) > 0; i++ {
		c.sectors[i] = new([sectorSize]byte)
		p = p[copy(c.sectors[i][:], p):]
	}
}

func (c contents) read(p []byte, offset int64) int {
	p = p[:max(0, min(int64(len(p)), c.size-offset))]
	clear(p)
	for at := 0; at < len(p); at += sectorSize {
		if s := c.sector((int(offset) + at) / sectorSize); s != nil {
			copy(p[at:], s[:])
		}
	}
	return len(p)
}

type inode struct {
	name        string
	now, synced contents
}

func (n *inode) afterPowerLoss(name string, survives func() bool) *inode {
	c := n.synced.clone()
	if survives() {
		c.resize(n.now.size)
	}
	for i, old := range c.sectors {
		if s := n.now.sector(i); s != old && survives() {
			c.sectors[i] = s
		}
	}
	return &inode{name, c, c.clone()}
}

type file struct {
	fs   *FS
	node *inode
}

func (f *file) do(op Op, work func() error) error {
	f.fs.mu.Lock()
	name := f.node.name
	f.fs.mu.Unlock()
	return f.fs.do(op, name, work)
}

func aligned(p []byte, offset int64) bool {
	return len(p) == 0 || (uintptr(unsafe.Pointer(&p[0]))|uintptr(len(p))|uintptr(offset))%vfs.Block == 0
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.do(Read, func() error {
		if !aligned(p, offset) {
			return syscall.EINVAL
		}
		n = f.node.now.read(p, offset)
		if n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.do(Write, func() error {
		if !aligned(p, offset) {
			return syscall.EINVAL
		}
		if !f.fits(offset + int64(len(p))) {
			return syscall.ENOSPC
		}
		f.node.now.write(p, offset)
		n = len(p)
		return nil
	})
	return n, err
}

func (f *file) Size() (int64, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return f.node.now.size, nil
}

func (f *file) Truncate(size int64) error {
	return f.do(Resize, func() error { f.node.now.resize(size); return nil })
}

func (f *file) Allocate(size int64) error {
	return f.do(Resize, func() error {
		if !f.fits(size) {
			return syscall.ENOSPC
		}
		f.node.now.resize(max(size, f.node.now.size))
		return nil
	})
}

func (f *file) fits(size int64) bool {
	growth := size - f.node.now.size
	return growth <= 0 || f.fs.used()+growth <= f.fs.capacity
}

func (f *file) Sync() error {
	return f.do(Sync, func() error { f.node.synced = f.node.now.clone(); return nil })
}

func (f *file) Close() error { return nil }
