package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/server"
)

// stock makes group 0 several pieces long, with the largest values, and returns their keys.
func (o operator) stock() (keys []string, value string) {
	value = strings.Repeat("x", command.MaxValue)
	c := dial(o.t, o.Running()[0].Addr)
	for i := range 5 {
		keys = append(keys, fmt.Sprintf("{%s}big%d", keyIn(o.Cluster, 0), i))
		c.store(keys[i], value)
	}
	return keys, value
}

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	old, path := operate(t, local.Config{}), filepath.Join(t.TempDir(), "sale.backup")
	big, value := old.stock()
	c, before, cancelled, after := dial(t, old.Node("n2").Addr), newID(), newID(), newID()
	first := c.commit(before, "INCR", "sold")
	same(t, verdictOf(c.do("CANCEL", "sold", cancelled)), "not-applied")
	c.store("held", "ann", "PX", 3_600_000)

	var acknowledged []int64
	t.Run("under writes, with a node down", func(t *testing.T) {
		old := operator{old.Cluster, t}
		ty := old.tally()
		old.Node("n1").Kill()
		ty.advance()
		for g := range ty.counts {
			acknowledged = append(acknowledged, ty.counts[g].Load())
		}
		old.run("backup", path)
		ty.advance()
	})
	old.refuses("exists", "backup", path)
	lost := c.commit(after, "INCR", "sold").([]any)
	lostVersion := c.served("GETV", "sold").([]any)[1].(int64)
	old.Close()

	for _, nodes := range []int{1, 4} {
		t.Run(fmt.Sprint("onto ", nodes), func(t *testing.T) {
			o := operate(t, local.Config{Nodes: nodes, Replicas: min(nodes, 3), Backup: path})
			local.Kill(o.Nodes()...) // what was restored is on disk
			for _, n := range o.Nodes() {
				must(t, n.Start())
			}
			must(t, o.WaitReady(bounded(t)))
			for _, n := range o.Nodes() {
				c := dial(t, n.Addr)
				for g, least := range acknowledged {
					if got, _ := strconv.ParseInt(fmt.Sprint(c.served("GET", keyIn(o.Cluster, cluster.GroupID(g)))), 10, 64); got < least {
						t.Errorf("group %d had counted to %d, and is back at %d", g, least, got)
					}
				}
				for _, key := range big {
					same(t, c.served("GET", key) == value, true)
				}
				same(t, c.served("PTTL", "held").(int64) > 0, true)
				same(t, c.commit(before, "INCR", "sold"), first)
				same(t, verdictOf(c.do("REQ", cancelled, "INCR", "sold")), "not-applied")
				for _, reply := range []any{
					c.do("REQ", after, "INCR", "sold"), c.do("REQ", after, "FAILFAST", "INCR", "sold"),
					c.do("REQ", after, "FAILFAST", "TERM", lost[2], "INCR", "sold"),
					c.do("CANCEL", "sold", after), c.do("FATE", "sold", "TERM", lost[2], after).([]any)[0],
				} {
					if !isError(reply, "EXPIRED") {
						t.Errorf("%s says %v of a write made after the backup", n.Name, reply)
					}
				}
				same(t, c.served("GET", "sold"), 1)
			}

			// The latest ID that is allowed is the first to clear the fence.
			c, reply := dial(t, o.Node("n1").Addr), any(nil)
			eventually(t, "a new ID is taken", func() bool {
				reply = c.do("REQ", outcome.NewID(time.Now().Add(outcome.MaxLead-time.Second/2).UnixMilli(), rand.Uint64(), 0), "INCR", "sold")
				return verdictOf(reply) == "committed"
			})
			next, version := reply.([]any), c.served("GETV", "sold").([]any)[1].(int64)
			if next[2].(int64) <= lost[2].(int64) || next[3].(int64) <= lost[3].(int64) || version <= lostVersion || resultOf(next) != int64(2) {
				t.Errorf("after %v at version %d comes %v at version %d", lost, lostVersion, next, version)
			}
			// The replicas agree on versions, and the groups can grow.
			for _, n := range o.Nodes() {
				same(t, dial(t, n.Addr).served("GETV", "sold").([]any)[1], version)
			}
			spare := o.add()
			o.run("drain", "n1")
			o.run("backup", filepath.Join(t.TempDir(), "again"))
			same(t, dial(t, spare.Addr).served("GET", "sold"), 2)
		})
	}
}

func TestARestoredHoldHasTheTimeThatItHadInTheBackup(t *testing.T) {
	heavy(t)
	t.Parallel()
	const ttl, age = time.Hour, 3 * time.Second
	old, path := operate(t, local.Config{Nodes: 1, Replicas: 1, Groups: 1}), filepath.Join(t.TempDir(), "sale.backup")
	began := time.Now()
	dial(t, old.Node("n1").Addr).store("held", "ann", "PX", ttl.Milliseconds())
	old.run("backup", path)
	old.Close()
	time.Sleep(age)

	o := operate(t, local.Config{Nodes: 1, Replicas: 1, Backup: path})
	left := time.Duration(dial(t, o.Node("n1").Addr).served("PTTL", "held").(int64)) * time.Millisecond
	if passed := time.Since(began); left > ttl || ttl-left > passed-age/2 {
		t.Errorf("the hold has aged by %v in %v, for %v of which it was only in the backup", ttl-left, passed, age)
	}
}

func TestBackupOfAGroupIsCurrentAndOfOneInstant(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Groups: 1})
	req := server.BackupRequest{Cluster: o.status().Cluster, Copy: "mine"}
	_, followers := roles(t, o.Cluster, "")
	followers[0].Pause() // so that it is behind when it is asked
	keys, _ := o.stock()
	followers[0].Resume()
	next := func() (p server.Piece, err error) {
		arg, _ := json.Marshal(req)
		text, err := client.Admin(bounded(t), followers[0].Addr, client.Options{}, "backup", arg)
		if req.Piece++; err == nil {
			err = server.Decode(text, &p)
		}
		return p, err
	}
	p, err := next()
	must(t, err)
	c := dial(t, followers[0].Addr)
	for _, key := range keys { // the group goes on, at this very replica
		c.store(key, "overwritten")
		same(t, c.served("GET", key), "overwritten")
	}
	copied := slices.Concat(p.Chunks...)
	for !p.Last {
		p, err = next()
		must(t, err)
		copied = append(copied, slices.Concat(p.Chunks...)...)
	}
	if req.Piece < 2 || len(copied) < len(keys)*command.MaxValue || strings.Contains(string(copied), "overwritten") {
		t.Errorf("%d pieces of %d bytes are not the state at the start", req.Piece, len(copied))
	}
	if _, err := next(); err == nil {
		t.Error("the copy goes on after its end")
	}
}

func TestSecureBackupAndRestore(t *testing.T) {
	t.Parallel()
	v, path := startVault(t), filepath.Join(t.TempDir(), "backup")
	writer := v.dial(t, auth.Writer)
	writer.store("seat", "ann")
	for _, verb := range []string{"backup", "restore-plan", "restore-load", "restore-found"} {
		writer.expectError("NOPERM", "VERDICT", verb)
	}
	operator{v.Cluster, t}.run("backup", path)
	same(t, string(operate(t, local.Config{Secure: true, Backup: path}).run("get", "seat")), "ann\n")
}

func TestBadRestoreWritesNothing(t *testing.T) {
	t.Parallel()
	o, path := operate(t, local.Config{Nodes: 1}), filepath.Join(t.TempDir(), "backup")
	dial(t, o.Node("n1").Addr).store("seat", "ann")
	o.run("backup", path)
	o.refuses("only onto empty nodes", "restore", path, "--beside-old")

	n := newLoneNode(t)
	n.start(t)
	whole, err := os.ReadFile(path)
	must(t, err)
	for why, data := range map[string]string{
		"wrong checksum": strings.Replace(string(whole), "seatann", "seatbob", 1),
		"cut short":      string(whole[:len(whole)-1]),
	} {
		must(t, os.WriteFile(path+".bad", []byte(data), 0o600))
		exitsWith(t, why, "backup", "--verify", path+".bad")
		exitsWith(t, why, "restore", path+".bad", "--beside-old", "--addr", n.addr)
	}
	exitsWith(t, "need as many nodes", "restore", path, "--beside-old", "--addr", n.addr, "--replicas", "3")

	// A node that has not been sent its groups refuses to be founded.
	c := dial(t, n.addr)
	plan := fmt.Sprintf(`{"groups":4,"clock":%d}`, time.Now().UnixMilli())
	same(t, strings.Contains(fmt.Sprint(c.do("VERDICT", "restore-found", c.do("VERDICT", "restore-plan", plan))), "lacks group 0"), true)

	exitsWith(t, "no cluster yet", "status", "--addr", n.addr)
	same(t, strings.Contains(output(t, "", binary(t), "restore", path, "--beside-old", "--addr", n.addr), "get EXPIRED until"), true)
	same(t, c.served("GET", "seat"), "ann")
}

// A stored response cannot be split among chunks, and may be as large as a whole command.
func TestRestoreKeepsTheLargestResponses(t *testing.T) {
	t.Parallel()
	old, path := operate(t, local.Config{Nodes: 1, Groups: 1}), filepath.Join(t.TempDir(), "backup")
	c, id := dial(t, old.Node("n1").Addr), newID()
	c.store("plan", strings.Repeat("x", command.MaxValue-64))
	commands := [][]any{{"INCR", "{plan}sold"}, {"MGET", "plan", "plan", "plan", "plan"}}
	first := c.commitExec(id, commands...)
	old.run("backup", path)
	old.Close()

	c = dial(t, operate(t, local.Config{Nodes: 1, Backup: path}).Node("n1").Addr)
	same(t, reflect.DeepEqual(c.commitExec(id, commands...), first), true)
	same(t, c.served("GET", "{plan}sold"), 1)
}
