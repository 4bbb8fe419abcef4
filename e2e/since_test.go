package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// An ID from a site whose clocks were fast is dated beyond the fence of a restore. Only its term shows that it may be lost.
func TestAnIDFromBeforeARestoreExpiresByItsTerm(t *testing.T) {
	t.Parallel()
	cfg := local.Config{Nodes: 1, Groups: 1, Replicas: 1}
	old, path, kept := operate(t, cfg), filepath.Join(t.TempDir(), "sale.backup"), newID()
	first := dial(t, old.Addrs()[0]).commit(kept, "INCR", "sold")
	oldTerm := first.([]any)[2].(int64)
	old.run("backup", path)
	old.Close()

	o := operate(t, local.Config{Nodes: 4, Groups: 1, Replicas: 3, Backup: path})
	var date int64
	newLateID := func() outcome.ID { return outcome.NewID(date, rand.Uint64(), rand.Uint64()) }
	var latest any
	c := dial(t, o.Addrs()[0])
	eventually(t, "an ID clears the fence", func() bool {
		date = time.Now().Add(outcome.MaxLead - time.Second/2).UnixMilli()
		latest = c.do("REQ", newLateID(), "SET", "other", "x")
		return verdictOf(latest) == "committed"
	})
	newTerm, lost := latest.([]any)[2], newLateID()

	for _, addr := range append(o.Addrs(), startSidecar(t, o.Cluster).addr) {
		c := dial(t, addr)
		for _, reply := range []any{c.do("REQ", lost, "SINCE", oldTerm, "INCR", "sold"), c.do("FATE", "sold", "TERM", oldTerm, lost).([]any)[0], c.do("CANCEL", "sold", lost, "SINCE", oldTerm)} {
			if !isError(reply, "EXPIRED") {
				t.Errorf("%s says %v of a write that may be lost", addr, reply)
			}
		}
		same(t, c.do("REQ", kept, "SINCE", oldTerm, "INCR", "sold"), first)
		same(t, verdictOf(c.do("REQ", newLateID(), "FAILFAST", "TERM", oldTerm, "INCR", "sold")), "not-applied")
		same(t, verdictOf(c.do("REQ", newLateID(), "SINCE", newTerm, "SET", "other", "y")), "committed")
		same(t, isError(c.do("REQ", lost, "SINCE", 0, "INCR", "sold"), "ERR"), true)
		same(t, isError(c.do("REQ", lost, "SINCE", oldTerm), "ERR"), true)
	}

	cl := dialClient(t, o.Cluster, client.Options{})
	for _, id := range []client.WriteOption{client.WithFreshID(newLateID()), client.WithID(newLateID())} {
		same(t, cl.Set(bounded(t), "other", "z", 0, id).Status, client.Committed)
	}
	resumed := cl.Incr(bounded(t), "sold", 1, client.WithID(lost), client.Since(uint64(oldTerm)))
	if resumed.Status != client.Unknown || !errors.Is(resumed.Err, client.ErrExpired) {
		t.Errorf("the Go client says %v of a write that may be lost", resumed)
	}
	for name, d := range startDrivers(t, &proxySite{Cluster: o.Cluster, proxy: startSidecar(t, o.Cluster)}, testTimeout) {
		expectStory(t, name, d, fmt.Sprintf(`incr %s/%d sold -> unknown %[1]s
			cancel %[1]s/%[2]d sold -> unknown %[1]s
			cancel %[3]s/%[2]d sold -> won 1
			cancel %[4]s/%[5]d sold -> not-applied cancelled`, lost, oldTerm, kept, newLateID(), newTerm))
	}
	same(t, c.served("GET", "sold"), 1)
}

// The cluster might be restored between two attempts.
func TestThePackagesResendWithATermFromBeforeTheFirstAttempt(t *testing.T) {
	t.Parallel()
	url := fakeProxy(t, func(words []any) string {
		if words[2] != "SINCE" {
			return "-NOTREADY\r\n"
		}
		return fmt.Sprintf("*7\r\n+committed\r\n:0\r\n:9\r\n:2\r\n:0\r\n:%s\r\n:1\r\n", words[3])
	})
	for name, program := range driverPrograms {
		t.Run(name, func(t *testing.T) {
			expectStory(t, name, startDriver(t, append(program(t), url, "20000")), "incr - n -> won 7\nincr - n -> won 9")
		})
	}
}
