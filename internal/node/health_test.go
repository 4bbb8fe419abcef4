package node

import (
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// A ward is three nodes whose disks can be made ill, and a counter that they share.
type ward struct {
	t     *testing.T
	nodes []*Node
	disks []*crashfs.FS
	count int64

	mu  sync.Mutex
	log strings.Builder
}

// newWard returns once every replica is trusted.
func newWard(t *testing.T) *ward {
	t.Parallel()
	w := &ward{t: t, disks: []*crashfs.FS{crashfs.New(), crashfs.New(), crashfs.New()}}
	w.nodes, _ = startNodesOn(t, []vfs.FS{w.disks[0], w.disks[1], w.disks[2]}, 3, io.MultiWriter(t.Output(), w))
	w.serve()
	w.await("every replica is trusted", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *Node) bool { return !n.Replicas()[0].Trusted })
	})
	return w
}

func (w *ward) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.log.Write(line)
}

func (w *ward) awaitLog(text string) {
	w.t.Helper()
	w.await("the log says "+text, func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return strings.Contains(w.log.String(), text)
	})
}

func (w *ward) await(what string, done func() bool) {
	w.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (w *ward) leader() (i int) {
	w.t.Helper()
	w.await("a node leads", func() bool {
		i = slices.IndexFunc(w.nodes, func(n *Node) bool { return n.Replicas()[0].Leading })
		return i >= 0
	})
	return i
}

// serve writes through every node, ill or not, and reads each write at every node.
func (w *ward) serve() {
	w.t.Helper()
	for _, writer := range w.nodes {
		if w.count++; increment(w.t, writer) != w.count {
			w.t.Fatalf("write %d was lost or doubled", w.count)
		}
		for _, reader := range w.nodes {
			if got := get(w.t, reader); got != strconv.FormatInt(w.count, 10) {
				w.t.Fatalf("read %q after write %d", got, w.count)
			}
		}
	}
}

// expectHandover checks that node i stops leading, says why, and goes on serving.
func (w *ward) expectHandover(i int, why error) {
	w.t.Helper()
	w.serve()
	w.await("another node leads", func() bool { return w.leader() != i })
	w.awaitLog(`msg="handing over all leaderships" why="` + why.Error())
	if err := w.nodes[i].Trouble(); !errors.Is(err, why) {
		w.t.Errorf("the trouble is %v, want %v", err, why)
	}
	w.serve()
}

// expectReturn checks that node i, its disk mended, can lead again.
func (w *ward) expectReturn(i int) {
	w.t.Helper()
	w.awaitLog("the disk has recovered")
	w.await("the node leads again", func() bool {
		leader := w.leader()
		w.nodes[leader].Transfer(0, w.nodes[i].cfg.Self)
		return leader == i
	})
	w.serve()
}

const (
	nearlyFull = 64 << 20
	roomy      = 1 << 40
)

func TestALeaderWithANearlyFullDiskHandsOver(t *testing.T) {
	w := newWard(t)
	ill := w.leader()
	w.disks[ill].SetCapacity(nearlyFull)
	w.expectHandover(ill, store.ErrFull)
	w.disks[ill].SetCapacity(roomy)
	w.expectReturn(ill)
}

func TestALeaderWithAStalledDiskHandsOver(t *testing.T) {
	if testing.Short() {
		t.Skip("a stall is named only after ten election timeouts")
	}
	w := newWard(t)
	ill, stall := w.leader(), make(chan struct{})
	resume := sync.OnceFunc(func() { close(stall) })
	defer resume()
	w.disks[ill].SetHook(func(crashfs.Op, string) error { <-stall; return nil })
	w.expectHandover(ill, store.ErrStalled)
	resume()
	w.expectReturn(ill)
}

// The disk fails once, and would then work again.
func TestALeaderWhoseDiskFailsHandsOverAndNeverTriesAgain(t *testing.T) {
	for op, cause := range map[crashfs.Op]error{crashfs.Sync: syscall.EIO, crashfs.Write: syscall.EIO} {
		t.Run(string(op), func(t *testing.T) {
			w := newWard(t)
			ill := w.leader()
			var failed atomic.Bool
			w.disks[ill].SetHook(func(now crashfs.Op, name string) error {
				switch {
				case !strings.HasSuffix(name, ".wal"):
				case failed.Load():
					t.Errorf("%s %s after the failure", now, name)
				case now == op:
					failed.Store(true)
					return cause
				}
				return nil
			})
			w.expectHandover(ill, store.ErrFailed)
			w.awaitLog(cause.Error())
		})
	}
}

// Nodes that share a disk, or were sized alike, fill up together.
func TestNodesThatAreAllNearlyFullStillElect(t *testing.T) {
	w := newWard(t)
	for i, d := range w.disks {
		d.SetCapacity(nearlyFull)
		w.await("the node notices", func() bool { return w.nodes[i].Trouble() != nil })
	}
	w.serve()
	lost := w.leader()
	w.nodes[lost].Close()
	w.nodes = slices.Delete(w.nodes, lost, lost+1)
	w.leader()
	w.serve()
}
