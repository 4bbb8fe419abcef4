package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// errNotStored says that the kernel has not taken a write, or has done only a part of it, and that nothing has failed.
var errNotStored = errors.New("the write was not completed")

// A Write is whole blocks from a [Buffer], and their place in a file.
type Write struct {
	File File
	Data []byte
	At   int64
}

// Store makes w durable. A sync that fails may drop the bytes and leave the
// next sync nothing to do. So only all of Store may be repeated, which writes them again.
func (w Write) Store() error {
	if _, err := w.File.WriteAt(w.Data, w.At); err != nil {
		return err
	}
	return w.File.Sync()
}

// A PairWriter stores two writes side by side. The zero value is ready, for one goroutine.
type PairWriter struct{ queue kernelQueue }

// Store is [Write.Store] for both, and returns the error of each.
// Where it can, it gives both to the kernel in one call, which saves waking a thread and half of the waits.
func (p *PairWriter) Store(a, b Write) (errA, errB error) {
	errs, taken := p.queue.store([2]Write{a, b})
	if !taken {
		var other sync.WaitGroup
		other.Go(func() { errs[1] = b.Store() })
		errs[0] = a.Store()
		other.Wait()
		return errs[0], errs[1]
	}
	for i, w := range [2]Write{a, b} {
		if errs[i] == errNotStored || NoRoom(errs[i]) { // a reserve may have room
			errs[i] = w.Store()
		}
	}
	return errs[0], errs[1]
}

// Close frees what p holds in the kernel.
func (p *PairWriter) Close() { p.queue.close() }

// AwaitWrites returns once no [PairWriter] of an earlier process has a write under way to a file in dir. Such a
// write can outlast its process and that one's other locks, and must not land on what the next has written.
func AwaitWrites(fs FS, dir string) {
	o, isOS := fs.(OS)
	if !isOS {
		return
	}
	names, _ := o.List(dir) // whoever reads the folder next finds any error
	for _, name := range names {
		f, err := o.openFile(filepath.Join(dir, name), os.O_RDONLY|unix.O_NONBLOCK)
		if err != nil {
			continue
		}
		if unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) == unix.EWOULDBLOCK {
			if o.Logger != nil {
				o.Logger.Info("waiting for the disk to finish a write of the last process", "file", f.Name())
			}
			for unix.Flock(int(f.Fd()), unix.LOCK_EX) == unix.EINTR {
			}
		}
		f.Close()
	}
}
