package api

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/sys/textfile"
)

func TestWritesAfterARefusedSelectAreRefused(t *testing.T) {
	start(t).dial().script(`
		SELECT 1 -> -ERR Verdict has only database 0
		SET a 1  -> -ERR … SELECT 0
		GET a    -> -ERR … SELECT 0
		MULTI    -> OK
		SET a 1  -> -ERR … SELECT 0
		EXEC     -> -EXECABORT …
		PING     -> PONG
		SELECT 0 -> OK
		GET a    -> nil`)
}

func TestWritesMeantForAnotherClusterAreRefused(t *testing.T) {
	r := start(t)
	c := r.dial()
	c.send("HELLO 3", "CLIENT TAGGED other", "SET a 1", "SELECT 0", "SET a 1")
	c.want("%[…]", "-ERR this address now belongs to cluster test…", "-ERR … another cluster…", "OK", "-ERR … another cluster…")
	r.dial().expect("GET a", "nil")
}

// A client that believes replies to be off would take each one for that of a later command.
func TestTurningRepliesOffEndsTheConnection(t *testing.T) {
	for _, mode := range []string{"OFF", "SKIP"} {
		r := start(t)
		c := r.dial()
		c.send("CLIENT REPLY ON", "CLIENT REPLY "+mode, "SET a 1")
		c.want("OK", "-ERR …", hungUp)
		r.dial().expect("GET a", "nil")
	}
}

func TestFailedHelloChangesNothing(t *testing.T) {
	start(t).dial().script(`
		HELLO 3 SETNAME gate nonsense  -> -ERR …
		HELLO 3 SETNAME gate AUTH me x -> -ERR …
		CLIENT GETNAME                 -> nil`)
}

func TestRolesInTransactions(t *testing.T) {
	dir := t.TempDir()
	users, secret := filepath.Join(dir, "users"), filepath.Join(dir, "secret")
	must(t, auth.AddUser(users, "clerk", auth.Reader, secret))
	password, err := os.ReadFile(secret)
	must(t, err)
	c := start(t, func(s *Server) {
		s.cfg.Users = new(auth.Users)
		must(t, s.cfg.Users.Load(textfile.Read, users))
	}).dial()

	c.expect("MULTI", "-NOAUTH …")
	c.expect("AUTH clerk "+strings.TrimSpace(string(password)), "OK")
	c.expectExec("[nil 0]", "EXEC", "GET a", "EXISTS a")
	c.expectExec("-EXECABORT …", "EXEC", "GET a", "SET a 1")
	c.expectExec("-EXECABORT … NOPERM …", "REQ "+testID(1)+" EXEC", "GET a")
	c.script(`
		GET a   -> nil
		WATCH a -> -NOPERM …
		CART CONFIRM ann {a} seat -> -NOPERM …
		CART REFUND ann -> -NOPERM …
		RESET   -> RESET
		GET a   -> -NOAUTH …`)
}
