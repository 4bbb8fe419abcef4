package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

func TestGroupsAreCopiedAtOnceFromDifferentFollowers(t *testing.T) {
	for _, nodes := range []int{3, 7} {
		synctest.Test(t, func(t *testing.T) {
			var voters []string
			for i := range nodes {
				voters = append(voters, fmt.Sprint("n", i))
			}
			var mu sync.Mutex
			exports, most, written := map[string]string{}, 0, 0
			ask := func(ctx context.Context, addr, verb string, arg, reply any) error {
				if s, ok := reply.(*server.Status); ok {
					err := twoGroups(voters...)(ctx, addr, verb, arg, reply)
					s.Groups = nil
					for g := range cluster.GroupID(12) {
						s.Groups = append(s.Groups, server.GroupStatus{ID: g, Voters: voters, Leader: "n0"})
					}
					return err
				}
				req := arg.(server.BackupRequest)
				if req.Piece > 0 {
					time.Sleep(time.Second >> req.Group) // later groups end sooner
				}
				mu.Lock()
				defer mu.Unlock()
				if req.Piece == 0 {
					exports[addr] = req.Copy
				}
				if addr == "n0" || exports[addr] != req.Copy || int(req.Group) >= written+copiesAtOnce {
					t.Errorf("%s was asked for %+v, with %v open and %d groups written", addr, req, exports, written)
				}
				most = max(most, len(exports))
				if req.Piece > 0 {
					delete(exports, addr)
				}
				*reply.(*server.Piece) = server.Piece{Chunks: [][]byte{{1}}, Last: req.Piece > 0}
				return nil
			}
			var out bytes.Buffer
			_, err := TakeStream(t.Context(), ask, &out, func(done, _ int) {
				mu.Lock()
				defer mu.Unlock()
				written = done
			})
			s, damage := newScanner(&out)
			for err = cmp.Or(err, damage); err == nil && s.next < s.Groups; {
				err = s.group(io.Discard)
			}
			if want := min(nodes-1, copiesAtOnce); err != nil || most != want {
				t.Errorf("%d nodes: got %v and %d copies at once, want %d", nodes, err, most, want)
			}
		})
	}
}
