package backup

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

// withCuts is twoGroups at a level that has cuts. cut answers their verbs.
func withCuts(cut func(addr string) error) Ask {
	return func(ctx context.Context, addr, verb string, arg, reply any) error {
		if _, ok := arg.(server.CutRequest); ok {
			return cut(addr)
		}
		if s, ok := reply.(*server.Status); ok {
			s.Level = cluster.OldestLevel
		}
		return twoGroups("n1", "n2")(ctx, addr, verb, arg, reply)
	}
}

// The node that the operator chose may answer, and yet reach no other.
func TestACutIsKeptThroughSeveralNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var told atomic.Bool
		ask := withCuts(func(addr string) error {
			told.CompareAndSwap(false, addr == "n2")
			return nil
		})
		_, err := TakeStream(t.Context(), ask, io.Discard, func(int, int) { time.Sleep(5 * time.Second) })
		if err != nil || !told.Load() {
			t.Errorf("n2 was told: %v (%v)", told.Load(), err)
		}
	})
}

func TestAFileSaysThatNoCutWasFound(t *testing.T) {
	path, err := take(t, withCuts(func(string) error { return errors.New("too slow") }))
	if err != nil {
		t.Fatal(err)
	}
	f, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if f.Apart != "too slow" {
		t.Errorf("the file says %q", f.Apart)
	}
}

func TestAnotherNodeFindsTheCutIfTheFirstCannot(t *testing.T) {
	ask := withCuts(func(addr string) error {
		if addr != "n2" {
			return errors.New("some group has no leader that this node can reach")
		}
		return nil
	})
	if h, err := TakeStream(t.Context(), ask, io.Discard, func(int, int) {}); err != nil || h.Apart != "" {
		t.Errorf("the backup says %q (%v)", h.Apart, err)
	}
}
