package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
)

// GETDEL and TYPE stand for every command in the general form. The large value does not fit in the room that its reply is first given.
func TestACommandInTheGeneralFormWorksEverywhere(t *testing.T) {
	t.Parallel()
	untimed(t)
	cfg := withoutElections
	cfg.Groups = 1
	c := startCluster(t, cfg)
	_, followers := roles(t, c, "{s}")
	values := []string{"", "ann", strings.Repeat("x", 1<<20)}
	for name, addr := range map[string]string{"node": followers[0].Addr, "proxy": startSidecar(t, c).addr} {
		t.Run(name, func(t *testing.T) {
			for _, v := range values {
				conn, key := dial(t, addr), "{s}"+name
				set, getDel, typeOf := []any{"SET", key, v}, []any{"GETDEL", key}, []any{"TYPE", key}
				conn.expectInTime("OK", set...)
				conn.expect("string", typeOf...)
				conn.expectInTime(v, getDel...)
				conn.expectInTime(nil, getDel...)

				pipeline := [][]any{set, typeOf, {"GET", key}, getDel, typeOf, getDel, {"MULTI"}, set, typeOf, getDel, getDel, {"EXEC"}, {"MULTI"}, typeOf, {"EXEC"}}
				const queued = "QUEUED"
				want := []any{"OK", "string", v, v, "none", nil, "OK", queued, queued, queued, queued, []any{"OK", "string", v, nil}, "OK", queued, []any{"none"}}
				for i, got := range repliesInTime(conn, pipeline) {
					if fmt.Sprint(got.Value) != fmt.Sprint(want[i]) {
						t.Fatalf("command %d, %.20v: got %.50v, want %.50v", i, pipeline[i], got.Value, want[i])
					}
				}

				id := newID()
				conn.expectInTime("OK", set...)
				first := conn.commit(id, getDel...)
				same(t, first.([]any)[5], v)
				conn.expectInTime("OK", "SET", key, "later")
				conn.expect(first, "REQ", id, "GETDEL", key)
				conn.expect(first, "CANCEL", key, id)
				conn.expect([]any{first}, "FATE", key, "TERM", 1, id)
				conn.expectInTime("later", getDel...)
			}
		})
	}
	cl, ctx := dialClient(t, c, client.Options{}), bounded(t)
	for _, v := range values {
		getDel := new(client.Command).Raw("GETDEL", []byte("k"))
		cl.Set(ctx, "k", v, 0)
		o := cl.Do(ctx, getDel)
		for _, o := range []client.Outcome{o, cl.Cancel(ctx, "k", o.ID), cl.Fate(ctx, "k", o.ID, 0)} {
			if reply := o.Reply(); !o.Won() || reply.Kind != client.KindBytes || string(reply.Body) != v {
				t.Errorf("GETDEL of %d bytes gave %v, with %+v", len(v), o, o.Result)
			}
		}
		same(t, cl.Do(ctx, getDel).Won(), false)
	}
}
