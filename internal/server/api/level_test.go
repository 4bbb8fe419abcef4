package api

import (
	"fmt"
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
