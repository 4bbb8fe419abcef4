package api

import (
	"crypto/sha1"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// It changes the table of commands, so it must not run in parallel.
func TestANewCommandIsRefusedInEveryFormUntilTheClusterHasItsLevel(t *testing.T) {
	getDel, typeOf := syntax.Named([]byte("getdel")), syntax.Named([]byte("type"))
	getDel.Level, typeOf.Level = cluster.NewestLevel, cluster.NewestLevel
	t.Cleanup(func() { getDel.Level, typeOf.Level = 0, 0 })
	r := start(t)
	c := r.dial()

	const refused = "-ERR … then run 'verdict upgrade finalize'"
	c.expect("SET a ann", "OK")
	c.expect("GETDEL a", refused)
	c.expect("TYPE a", refused)
	c.expect("REQ "+testID(1)+" GETDEL a", refused)
	c.expectExec("-EXECABORT …", "EXEC", "SET a bob", "GETDEL a")
	c.expectExec("-EXECABORT …", "EXEC", "SET a bob", "TYPE a")

	args := [][]byte{nil, []byte("a")}
	w, _ := getDel.Write(nil, args)
	q, _ := typeOf.Query(nil, args)
	group := fmt.Sprint(cluster.GroupOf(cluster.Slot(args[1]), testGroups))
	c.do("ENCODED CLOCK 5")
	c.expectWords(refused, "ENCODED", "READ", group, string(q))
	for _, encoded := range []command.Write{w, command.NewMulti(nil, nil, command.Queue(nil).With(command.Queued{Write: w}))} {
		c.expectWords(refused, "REQ", testID(1), "ENCODED", "WRITE", group, "0", string(encoded))
	}

	upgraded := testMap()
	upgraded.Level = cluster.NewestLevel
	r.with(func() { r.m = upgraded })
	c.expect("TYPE a", "string")
	c.expect("GETDEL a", "ann")
}

// A replica of the last release would run a longer one without its keys.
func TestALongScriptIsRefusedUntilTheClusterHasItsLevel(t *testing.T) {
	t.Parallel()
	r := start(t)
	c := r.dial()
	source := "return(1)--" + strings.Repeat("x", 32<<10)
	const refused = "-ERR script too large: the limit is 32 KiB until 'verdict upgrade finalize'"
	c.expectWords(refused, "EVAL", source, "1", "a")
	c.expectWords(refused, "EVALSHA", fmt.Sprintf("%x", sha1.Sum([]byte(source))), "1", "a")
	c.expectExec("-EXECABORT …", "EXEC", "SET a bob", "EVAL "+source+" 1 a")
	w, _ := syntax.Named([]byte("eval")).Write(nil, [][]byte{nil, []byte(source), []byte("1"), []byte("a")})
	c.do("ENCODED CLOCK 5")
	c.expectWords(refused, "REQ", testID(1), "ENCODED", "WRITE", fmt.Sprint(cluster.GroupOf(cluster.Slot([]byte("a")), testGroups)), "0", string(w))

	upgraded := testMap()
	upgraded.Level = cluster.NewestLevel
	r.with(func() { r.m = upgraded })
	c.expectWords("1", "EVAL", source, "1", "a")
}

// Such a node may have missed the end of 'upgrade finalize', and another may have run an earlier copy.
func TestANodeThatLacksTheNewLevelRefusesOnlyItsOwnCopy(t *testing.T) {
	t.Parallel()
	r := start(t)
	c := r.dial()
	upgraded := testMap()
	upgraded.Level = cluster.NewestLevel
	r.with(func() { r.m = upgraded })
	c.expect("ONCE "+testID(1)+" RPUSH a x", "1")
	c.expectExec("[2]", "ONCE "+testID(2)+" EXEC", "RPUSH a y")

	r.with(func() { r.m = testMap() })
	const refused = "-COPYREFUSED …'verdict upgrade finalize'"
	c.expect("ONCE "+testID(1)+" RPUSH a x", refused)
	c.expectWords(refused, "ONCE", testID(3), "EVAL", "return(1)--"+strings.Repeat("x", 32<<10), "1", "a")
	c.expect("ONCE "+testID(4)+" LLEN a", "-ERR …'verdict upgrade finalize'")
	c.expect("ONCE "+testID(5)+" DEL a", "1")
	c.expect("ONCE "+testID(3)+" EVAL return(1) 1 a", "-NOTAPPLIED cancelled")
	c.expectExec(refused, "ONCE "+testID(2)+" EXEC", "RPUSH a y")
}
