package backup

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
)

// twoGroups answers for a cluster whose node "bad" dies after a group's first piece.
func twoGroups(voters ...string) Ask {
	return func(_ context.Context, addr, verb string, arg, reply any) error {
		if s, ok := reply.(*server.Status); ok {
			s.Groups = []server.GroupStatus{{ID: 0, Voters: voters}, {ID: 1, Voters: voters}}
			s.Nodes = make([]server.NodeStatus, len(voters))
			for i, name := range voters {
				s.Nodes[i].Name, s.Nodes[i].Addr, s.Nodes[i].Up = name, name, true
			}
			return nil
		}
		piece, size := arg.(server.BackupRequest).Piece, 1
		if addr == "bad" {
			if size = 1000; piece > 0 {
				return errors.New("died")
			}
		}
		*reply.(*server.Piece) = server.Piece{Chunks: [][]byte{bytes.Repeat([]byte(addr), size)}, Last: piece == 1}
		return nil
	}
}

func take(t *testing.T, ask Ask) (path string, err error) {
	path = filepath.Join(t.TempDir(), "backup")
	forwarding := func(ctx context.Context, addr, verb string, arg, reply any) error {
		if req, ok := arg.(server.BackupRequest); ok && addr == "" {
			addr = req.Node // the node that the operator chose passes it on
		}
		return ask(ctx, addr, verb, arg, reply)
	}
	_, err = Take(t.Context(), forwarding, path, func(int, int) {})
	return path, err
}

func TestGroupStartsOverAtAnotherVoter(t *testing.T) {
	path, err := take(t, twoGroups("bad", "good"))
	if err != nil {
		t.Fatal(err)
	}
	f, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("badbad")) || bytes.Count(data[f.starts[0]:], []byte("good")) != 4 {
		t.Errorf("the backup is %q", data)
	}
}

func TestFailedBackupLeavesNoFile(t *testing.T) {
	path, err := take(t, twoGroups("bad"))
	if left, _ := os.ReadDir(filepath.Dir(path)); err == nil || len(left) > 0 {
		t.Errorf("got %v, leaving %v", err, left)
	}
}

func TestEveryDamageIsRefused(t *testing.T) {
	path, err := take(t, twoGroups("good"))
	if err != nil {
		t.Fatal(err)
	}
	whole, _ := os.ReadFile(path)
	open := func(data []byte) (*File, error) {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return Open(path)
	}
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1 << (i % 8)
		for what, data := range map[string][]byte{"flipped": flipped, "cut": whole[:i]} {
			if _, err := open(data); !errors.Is(err, snapshot.ErrDamaged) {
				t.Errorf("%s at byte %d: got %v", what, i, err)
			}
		}
	}
	f, err := open(whole)
	if err != nil {
		t.Fatal(err)
	}
	f.Close()
	header, first, second := whole[:f.starts[0]], whole[f.starts[0]:f.starts[1]], whole[f.starts[1]:]
	for what, data := range map[string][]byte{
		"swapped": slices.Concat(header, second, first), "headless": slices.Concat(first, second), "longer": slices.Concat(whole, second),
	} {
		if _, err := open(data); err == nil {
			t.Errorf("a %s backup was accepted", what)
		}
	}
}

func TestABackupOfANewerDataFormatIsRefused(t *testing.T) {
	state := kv.New(0, kv.Heap, 1)
	defer state.Close()
	source := state.Snapshot()
	defer source.Close()
	chunk, _ := source.Next(nil)
	for _, newer := range []bool{false, true} {
		if newer {
			chunk[5] = byte(cluster.NewestLevel) + 1 // the format follows the chunk's number and the header's tag
		}
		path, err := take(t, func(ctx context.Context, addr, verb string, arg, reply any) error {
			if p, ok := reply.(*server.Piece); ok {
				*p = server.Piece{Chunks: [][]byte{chunk}, Last: true}
				return nil
			}
			return twoGroups("good")(ctx, addr, verb, arg, reply)
		})
		if err != nil {
			t.Fatal(err)
		}
		f, err := Open(path)
		if err == nil {
			f.Close()
		}
		loader := kv.NewLoader(0, kv.Heap, 1)
		loadErr := loader.Load(chunk)
		loader.Close()
		if (err != nil) != newer || (loadErr != nil) != newer {
			t.Errorf("newer is %v: verifying gives %v, and loading %v", newer, err, loadErr)
		}
	}
}

func TestABackupFollowsAGroupThatHasMoved(t *testing.T) {
	var moved atomic.Bool
	path, err := take(t, func(ctx context.Context, addr, verb string, arg, reply any) error {
		if addr == "old" {
			moved.Store(true)
			return errors.New("it has no replica")
		}
		if moved.Load() {
			return twoGroups("new")(ctx, addr, verb, arg, reply)
		}
		return twoGroups("old")(ctx, addr, verb, arg, reply)
	})
	if err != nil {
		t.Fatal(err)
	}
	if data, _ := os.ReadFile(path); bytes.Count(data, []byte("new")) != 4 {
		t.Errorf("the backup is %q", data)
	}
}

func TestABackupReplacesNoFileThatAppearsMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	_, err := Take(t.Context(), twoGroups("n1"), path, func(int, int) { os.WriteFile(path, []byte("another"), 0o600) })
	if text, _ := os.ReadFile(path); err == nil || string(text) != "another" {
		t.Errorf("it ended with %v, and the file has %q", err, text)
	}
}

func TestABackupWithoutGroupsIsRefused(t *testing.T) {
	var b bytes.Buffer
	writeHeader(&b, Header{})
	if _, err := Verify(&b); err == nil {
		t.Error("it passed")
	}
}

func TestANodeWithDiskTroubleIsTheLastSource(t *testing.T) {
	if newSources().acquire(server.GroupStatus{}, []server.NodeStatus{{Up: true, Trouble: "stalled"}, {Up: true}}) != 1 {
		t.Error("it was the first")
	}
}
