package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
)

// An Ask sends an administrative verb to the node at addr or, if that is empty, to the operator's own choice.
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

// Take backs a cluster up to a new file, one group after another.
func Take(ctx context.Context, ask Ask, path string, progress Progress) error {
	return create(path, func(file *os.File) error {
		_, err := takeInto(ctx, ask, &fileSink{File: file}, progress)
		return err
	})
}

// TakeStream is [Take] for a pipe. After a failure, what it has written is not a whole backup.
func TakeStream(ctx context.Context, ask Ask, out io.Writer, progress Progress) (Header, error) {
	return takeInto(ctx, ask, &pipeSink{out: out}, progress)
}

func takeInto(ctx context.Context, ask Ask, out sink, progress Progress) (Header, error) {
	var status server.Status
	if err := ask(ctx, "", "status", nil, &status); err != nil {
		return Header{}, err
	}
	h := headerOf(status)
	if err := writeHeader(out, h); err != nil {
		return h, err
	}
	t := taker{ask: ask, out: out, status: status, failures: map[string]int{}}
	for i, g := range status.Groups {
		if err := t.follow(ctx, i); err != nil {
			return h, fmt.Errorf("no backup was made: group %d: %w", g.ID, err)
		}
		progress(i+1, len(status.Groups))
	}
	return h, out.keep()
}

func headerOf(status server.Status) Header {
	return Header{Cluster: status.Cluster, Began: time.Now().UTC().Truncate(time.Second), Groups: len(status.Groups), Settings: status.Settings}
}

// create has write fill a new file, which gets its name only once it is whole and durable.
func create(path string, write func(*os.File) error) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s exists; remove it, or choose another name", path))
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	return publish(file, path)
}

type taker struct {
	ask       Ask
	out       sink
	status    server.Status
	failures  map[string]int // by the node's name
	sealed    bool           // the groups that serve are
	forwarded bool           // the last copy came through the node that the operator chose
}

// maxMoves is how often one group may move away while it is copied.
const maxMoves = 3

// follow copies the i-th group. If its voters all fail, it asks whether the group has others by now.
func (t *taker) follow(ctx context.Context, i int) error {
	for moves := 0; ; moves++ {
		g := t.status.Groups[i]
		err := t.group(ctx, g)
		if _, ours := errors.AsType[*fs.PathError](err); err == nil || ours || moves == maxMoves {
			return err
		}
		var now server.Status
		if t.ask(ctx, "", "status", nil, &now) != nil || now.Cluster != t.status.Cluster || len(now.Groups) != len(t.status.Groups) {
			return err
		}
		if slices.Equal(now.Groups[i].Voters, g.Voters) {
			return err
		}
		t.status = now
	}
}

// group copies g from one of its voters, and starts over at the next if that one fails.
func (t *taker) group(ctx context.Context, g server.GroupStatus) error {
	if err := t.out.keep(); err != nil {
		return err
	}
	failure := errors.New("it has no voters")
	for _, n := range t.sources(g) {
		err := t.copy(ctx, server.BackupRequest{Group: g.ID, Sealed: t.sealed}, n)
		if _, ours := errors.AsType[*fs.PathError](err); err == nil || ours || ctx.Err() != nil {
			return err
		}
		t.failures[n.Name]++
		failure = fmt.Errorf("none of its voters could give it; the last, %s: %w", n.Name, err)
		if err := t.out.drop(); err != nil {
			return err
		}
	}
	return failure
}

// sources lists g's voters, best first. A healthy follower has the most time to spare.
func (t *taker) sources(g server.GroupStatus) []server.NodeStatus {
	cost := func(n server.NodeStatus) int {
		if !n.Up || slices.Contains(g.Lagging, n.Name) || t.failures[n.Name] > 0 {
			return 2 + t.failures[n.Name]
		} else if n.Name == g.Leader {
			return 1
		}
		return 0
	}
	voters := slices.DeleteFunc(slices.Clone(t.status.Nodes), func(n server.NodeStatus) bool { return !slices.Contains(g.Voters, n.Name) })
	slices.SortStableFunc(voters, func(a, b server.NodeStatus) int { return cost(a) - cost(b) })
	return voters
}

// begin gets the first piece from n, at its own address or through the node that the operator chose.
// It first tries the way that worked last, and returns the address for further pieces.
func (t *taker) begin(ctx context.Context, req server.BackupRequest, n server.NodeStatus) (server.Piece, string, error) {
	ways := []string{n.Addr, ""}
	if t.forwarded {
		slices.Reverse(ways)
	}
	failures := map[string]error{}
	for _, addr := range ways {
		var p server.Piece
		failures[addr] = t.ask(ctx, addr, "backup", req, &p)
		if failures[addr] == nil {
			t.forwarded = addr == ""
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

func (t *taker) copy(ctx context.Context, req server.BackupRequest, n server.NodeStatus) error {
	req.Cluster, req.Copy, req.Node = t.status.Cluster, rand.Text(), n.Name
	p, addr, err := t.begin(ctx, req, n)
	if err != nil {
		return err
	}
	w := snapshot.NewWriter(t.out, disk.SnapshotMeta{Group: req.Group, Term: p.Term, Index: p.Index})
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

func publish(file *os.File, path string) error {
	if err := file.Sync(); err != nil {
		return err
	} else if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}
