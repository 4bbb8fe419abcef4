package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/node"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
	"github.com/tallyhoe/verdict/internal/sys/wholefile"
)

// An Ask sends an administrative verb to the node at addr or, if that is empty, to the operator's own choice.
// It is called from several goroutines.
type Ask func(ctx context.Context, addr, verb string, arg, reply any) error

// IsFirstContact reports whether a verb with this argument is sent another way if it fails, so that an [Ask] should not wait long to connect.
func IsFirstContact(arg any) bool {
	switch arg := arg.(type) {
	case server.BackupRequest:
		return arg.Piece == 0
	case server.Piece:
		return len(arg.Chunks) == 0 && !arg.Last
	}
	return false
}

// A Progress is told how many groups are done.
type Progress func(done, groups int)

// copiesAtOnce is how many groups a backup copies at a time. A busy node gives about 50 MB a second.
const copiesAtOnce = 4

// Take backs a cluster up to a new file.
func Take(ctx context.Context, ask Ask, path string, progress Progress) (h Header, err error) {
	err = create(path, func(file *os.File) error {
		h, err = takeInto(ctx, ask, file, spoolsBeside(file), progress)
		return err
	})
	return h, err
}

// TakeStream is [Take] for a pipe. After a failure, what it has written is not a whole backup.
func TakeStream(ctx context.Context, ask Ask, out io.Writer, progress Progress) (Header, error) {
	return takeInto(ctx, ask, out, newMemorySpool, progress)
}

func takeInto(ctx context.Context, ask Ask, out io.Writer, newSpool func() (spool, error), progress Progress) (Header, error) {
	var status server.Status
	if err := ask(ctx, "", "status", nil, &status); err != nil {
		return Header{}, err
	}
	h := headerOf(status)
	t, copied := newTaker(ask, status, newSpool), new(atomic.Int32)
	t.tie = h.Tie
	defer t.findCut(ctx, copied)()
	h.Apart, h.Cut = t.whyApart(), t.cut
	if err := writeHeader(out, h); err != nil {
		return h, err
	}
	err := copyGroups(ctx, out, h.Groups, copiesAtOnce, t.follow, func(done, groups int) {
		copied.Store(int32(done))
		progress(done, groups)
	})
	if err != nil {
		return h, fmt.Errorf("no backup was made: %w", err)
	}
	h.Apart = t.whyApart()
	return h, nil
}

// copyGroups writes the groups to out, in order. It holds the copies of at most atOnce of them.
func copyGroups(ctx context.Context, out io.Writer, groups, atOnce int, copyOf func(context.Context, int) (spool, error), progress Progress) error {
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(atOnce)
	turns := make([]chan struct{}, groups+1) // each is closed once the groups before it are written
	for i := range turns {
		turns[i] = make(chan struct{})
	}
	close(turns[0])
	for g := range groups {
		work.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			copied, err := copyOf(ctx, g)
			if err != nil {
				return fmt.Errorf("group %d: %w", g, err)
			}
			defer copied.Close()
			select {
			case <-turns[g]:
			case <-ctx.Done():
				return ctx.Err()
			}
			if _, err := copied.WriteTo(out); err != nil {
				return err
			}
			progress(g+1, groups)
			close(turns[g+1])
			return nil
		})
	}
	return work.Wait()
}

func headerOf(status server.Status) Header {
	h := Header{Cluster: status.Cluster, Began: time.Now().UTC().Truncate(time.Second), Groups: len(status.Groups), Settings: status.Settings}
	h.Layout, h.Tie = server.LayoutOf(status.Replicas, len(status.Nodes), status.LeaderZone), cluster.ReplicaID(mathrand.Uint64())
	for _, n := range status.Nodes {
		h.Addrs = append(h.Addrs, n.Addr)
	}
	return h
}

// create has write fill a new file, which gets its name only once it is whole and durable.
func create(path string, write func(*os.File) error) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s exists; remove it, or choose another name", path))
	}
	wholefile.Sweep(filepath.Dir(path))
	return wholefile.Write(path, write)
}

// A taker copies groups into spools, for several goroutines at once.
type taker struct {
	ask       Ask
	newSpool  func() (spool, error)
	sources   *sources
	tie       cluster.ReplicaID      // see [Header.Tie]
	base      bool                   // of an archive
	sealed    bool                   // the groups that serve are
	cut       node.Tails             // empty if there is none
	apart     atomic.Pointer[string] // see [Header.Apart]
	status    atomic.Pointer[server.Status]
	forwarded atomic.Bool // the last copy came through the node that the operator chose
}

func newTaker(ask Ask, status server.Status, newSpool func() (spool, error)) *taker {
	t := &taker{ask: ask, newSpool: newSpool, sources: newSources()}
	t.status.Store(&status)
	return t
}

// maxMoves is how often one group may move away while it is copied.
const maxMoves = 3

// follow copies the i-th group. If its voters all fail, it asks whether the group has others by now.
func (t *taker) follow(ctx context.Context, i int) (spool, error) {
	status := t.status.Load()
	if at, ok := t.cut[cluster.GroupID(i)]; ok {
		copied, err := t.group(ctx, status.Groups[i], status.Nodes, at)
		if _, ours := errors.AsType[*fs.PathError](err); err == nil || ours {
			return copied, err
		}
		t.noteApart(fmt.Sprintf("group %d was copied later: %v", i, err))
	}
	for moves := 0; ; moves++ {
		g := status.Groups[i]
		copied, err := t.group(ctx, g, status.Nodes, message.EntryID{})
		if _, ours := errors.AsType[*fs.PathError](err); err == nil || ours || moves == maxMoves {
			return copied, err
		}
		now := new(server.Status)
		if t.ask(ctx, "", "status", nil, now) != nil || now.Cluster != status.Cluster || len(now.Groups) != len(status.Groups) {
			return nil, err
		}
		if slices.Equal(now.Groups[i].Voters, g.Voters) {
			return nil, err
		}
		status = now
		t.status.Store(now)
	}
}

// group copies g from one of its voters, and starts over at another if that one fails.
func (t *taker) group(ctx context.Context, g server.GroupStatus, nodes []server.NodeStatus, at message.EntryID) (spool, error) {
	failure := errors.New("it has no voters")
	untried := slices.DeleteFunc(slices.Clone(nodes), func(n server.NodeStatus) bool { return !slices.Contains(g.Voters, n.Name) })
	for len(untried) > 0 {
		i := t.sources.acquire(g, untried)
		copied, err := t.copy(ctx, server.BackupRequest{Group: g.ID, At: at, Sealed: t.sealed, Base: t.base}, untried[i])
		t.sources.release(untried[i], err != nil)
		if _, ours := errors.AsType[*fs.PathError](err); err == nil || ours || ctx.Err() != nil {
			return copied, err
		}
		failure = fmt.Errorf("none of its voters could give it; the last, %s: %w", untried[i].Name, err)
		untried = slices.Delete(untried, i, i+1)
	}
	return nil, failure
}

// fill returns a new spool with what write gives it, unless that fails.
func (t *taker) fill(write func(io.Writer) error) (spool, error) {
	s, err := t.newSpool()
	if err != nil {
		return nil, err
	}
	if err := write(s); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// begin gets the first piece from n, at its own address or through the node that the operator chose.
// It first tries the way that worked last, and returns the address for further pieces.
func (t *taker) begin(ctx context.Context, req server.BackupRequest, n server.NodeStatus) (server.Piece, string, error) {
	ways := []string{n.Addr, ""}
	if t.forwarded.Load() {
		slices.Reverse(ways)
	}
	failures := map[string]error{}
	for _, addr := range ways {
		var p server.Piece
		failures[addr] = t.ask(ctx, addr, "backup", req, &p)
		if failures[addr] == nil {
			t.forwarded.Store(addr == "")
			return p, addr, nil
		}
	}
	return server.Piece{}, "", bothFailed(failures[n.Addr], failures[""])
}

func bothFailed(direct, forwarded error) error {
	if direct.Error() == forwarded.Error() {
		return direct
	}
	return fmt.Errorf("%w; and through --addr: %w", direct, forwarded)
}

func (t *taker) copy(ctx context.Context, req server.BackupRequest, n server.NodeStatus) (spool, error) {
	return t.fill(func(out io.Writer) error { return t.copyTo(ctx, out, req, n) })
}

func (t *taker) copyTo(ctx context.Context, out io.Writer, req server.BackupRequest, n server.NodeStatus) error {
	req.Cluster, req.Copy, req.Node = t.status.Load().Cluster, rand.Text(), n.Name
	p, addr, err := t.begin(ctx, req, n)
	if err != nil {
		return err
	}
	w := snapshot.NewWriter(out, disk.SnapshotMeta{Group: req.Group, Replica: t.tie, Term: p.Term, Index: p.Index, Members: p.Members})
	for {
		for _, chunk := range p.Chunks {
			if err := w.Write(chunk); err != nil {
				return err
			}
		}
		if p.Last {
			return w.Close()
		}
		req.Piece, p = req.Piece+1, server.Piece{}
		if err := t.ask(ctx, addr, "backup", req, &p); err != nil {
			return err
		}
	}
}
