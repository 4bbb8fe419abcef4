package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func TestAScriptsErrorPassesForNoOther(t *testing.T) {
	t.Parallel()
	untimed(t)
	const fails, nests = "return {err=ARGV[1]}", "return {1, {err=ARGV[1]}}"
	c := startCluster(t, withoutElections)
	inGo := dialClient(t, c, client.Options{})
	texts := []string{"ERR max number of clients reached", "ERR invalid password", "ERR NOSCRIPT x", "Connection is closed.", "ASKING price",
		"NO -READONLY You can't write against a read only replica", "MOVED 1 " + c.Addrs()[1]}
	for code := range strings.FieldsSeq(`COMMITTED UNKNOWN NOTAPPLIED NOTREADY COPYREFUSED REFUSED EXPIRED IDREUSED IDAHEAD SEALED TRIMMED OOM EXECABORT
		NOAUTH NOPERM WRONGPASS NOSCRIPT TRYAGAIN CLUSTERDOWN MASTERDOWN LOADING READONLY NOREPLICAS`) {
		texts = append(texts, code+" by the script")
	}
	for name, addr := range map[string]string{"node": c.Addrs()[0], "proxy": startSidecar(t, c).addr} {
		conn, library := dial(t, addr), redis.NewClient(&redis.Options{Addr: addr, ReadTimeout: time.Minute})
		defer library.Close()
		expectMarked := func(reply any) {
			t.Helper()
			if text := fmt.Sprint(reply); !strings.HasPrefix(text, "ERR script: ") || strings.Contains(text, "NOSCRIPT") {
				t.Errorf("%s: a script's error is %q", name, text)
			}
		}
		for i, text := range texts {
			expectMarked(resultOf(conn.commit(newID(), "EVAL", fails, 1, name, text)))
			expectMarked(resultOf(conn.commit(newID(), "EVAL", nests, 1, name, text)).([]any)[1])
			expectMarked(resultOf(conn.commitExec(newID(), []any{"EVAL", "error({err=ARGV[1]})", 1, name, text})).([]any)[0])
			if o := inGo.Eval(bounded(t), fails, []string{name}, []string{text}); o.Won() || o.Err == nil {
				t.Errorf("a script that failed with %q has won: %v", text, o)
			}

			counter, pipe := fmt.Sprint(name, i), library.Pipeline()
			pipe.Eval(t.Context(), fails, []string{counter}, text)
			pipe.Incr(t.Context(), counter)
			pipe.Exec(bounded(t))
			if n := conn.served("GET", counter); n != nil && n != "1" {
				t.Errorf("%s: after %q, go-redis ran its pipeline %v times", name, text, n)
			}
		}
		expectMarked(resultOf(conn.commit(newID(), "EVAL", nests, 1, name, value.Of(value.ReplyTooLarge).Message())).([]any)[1])
		same(t, fmt.Sprint(resultOf(conn.commit(newID(), "EVAL", fails, 1, name, "SOLDOUT sorry"))), "SOLDOUT sorry")
	}
}
