package api

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

func TestOnceKeepsACommandsUsualReply(t *testing.T) {
	t.Parallel()
	ids := strings.NewReplacer("$1", testID(1), "$2", testID(2), "$3", testID(3), "$4", testID(4), "$5", testID(5))
	start(t).dial().script(ids.Replace(`
		ONCE $1 INCR n -> 1
		once $1 INCR n -> 1
		ONCE $1 DECR n -> -IDREUSED …
		ONCE $1 GET n -> 1
		ONCE $1 PING -> PONG
		INCR n -> 2
		MULTI -> OK
		ONCE $2 INCR n -> QUEUED
		EXEC -> [3]
		ONCE $3 MULTI -> OK
		INCR n -> QUEUED
		ONCE $2 EXEC -> [3]
		MULTI -> OK
		INCR n -> QUEUED
		EXEC -> [4]
		ONCE $4 REQ $5 INCR n -> [committed … 5]
		ONCE $5 INCR n -> 5
		MULTI -> OK
		INCR n -> QUEUED
		ONCE 7 EXEC -> -EXECABORT …UUIDv7…
		ONCE 7 INCR n -> -ERR …UUIDv7…
		ONCE $4 ONCE $4 INCR n -> -ERR syntax error…
		ONCE $4 -> -ERR wrong number…
		COMMAND GETKEYS ONCE $4 MSET {a}1 x {a}2 y -> [{a}1 {a}2]
		GET n -> 5
		ONCE 7 MULTI -> -ERR …closing the connection…`))
}

func TestOnceSpeaksOfOneCopyUnlessItsIDIsVoid(t *testing.T) {
	t.Parallel()
	r, id := start(t), testID(1)
	c := r.dial()
	for o, want := range map[outcome.Outcome]string{
		outcome.Refusal(outcome.Cancelled):                "-NOTAPPLIED cancelled",
		outcome.Refusal(outcome.Overloaded):               "-COPYREFUSED …",
		{Status: outcome.Unknown, Reason: outcome.CutOff}: "-UNKNOWN " + id,
	} {
		r.with(func() {
			r.override = func(w *request.Request) {
				if w.Outcome = o; !w.Lease.Held() {
					t.Error("the write has no lease")
				}
			}
		})
		c.expect("ONCE "+id+" INCR n", want)
	}

	starting := startDetached(t).dial()
	starting.send("ONCE "+id+" INCR n", "ONCE "+id+" GET n", "MULTI", "INCR n", "ONCE "+id+" EXEC", "INCR n")
	starting.want("-COPYREFUSED …starting…", "-NOTREADY …", "OK", "QUEUED", "-COPYREFUSED …", "-NOTREADY …")
}

func TestAReaderCancelsNoIDWithAnAbortedTransaction(t *testing.T) {
	r, _, _ := startWithUsers(t)
	reader, admin, id := r.dial(), r.dial(), testID(1)
	reader.send("AUTH bob bob", "MULTI", "GET n", "INCR n", "ONCE "+id+" EXEC")
	reader.want("OK", "OK", "QUEUED", "-NOPERM …", "-COPYREFUSED …")
	admin.send("AUTH ann ann", "ONCE "+id+" INCR n")
	admin.want("OK", "1")
}
