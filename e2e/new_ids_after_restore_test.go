package e2e

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// SINCE names a term of the new cluster, so no attempt under the ID can have been lost.
func TestANewIDIsServedRightAfterARestore(t *testing.T) {
	t.Parallel()
	open := mark.OpenBug(t, "K41", "a new ID has expired")
	o, path := operate(t, local.Config{Nodes: 1, Groups: 1}), filepath.Join(t.TempDir(), "backup")
	o.run("backup", path)
	o.Close()
	id := newID() // now, so that a slow restore cannot outlast the minute
	c := dial(t, operate(t, local.Config{Nodes: 1, Groups: 1, Backup: path}).Node("n1").Addr)
	c.served("SET", "seat", "ann")
	if reply := c.do("REQ", id, "SINCE", c.do("LOCATE", "seat").([]any)[1], "DEL", "seat"); isError(reply, "EXPIRED") {
		open.Errorf("a new ID has expired: %v", reply)
	}
}

func TestAShortIDLeadIsRestoredAndCannotBeRaised(t *testing.T) {
	t.Parallel()
	const lead = 2 * time.Second
	idIn := func(d time.Duration) outcome.ID {
		return outcome.NewID(time.Now().Add(d).UnixMilli(), rand.Uint64(), rand.Uint64())
	}
	o := operate(t, local.Config{Nodes: 1, Groups: 2, ServeFlags: []string{"--id-lead", lead.String()}})
	path, old := filepath.Join(t.TempDir(), "backup"), dial(t, o.Addrs()[0])
	o.refuses("cannot be raised", "config", "set", "id-lead", "1m")
	same(t, isError(old.decided("REQ", idIn(55*time.Second), "INCR", "sold"), "IDAHEAD"), true)
	o.run("backup", path)
	lost := idIn(lead / 2)
	old.commit(lost, "INCR", "sold")
	o.Close()

	_, err := local.Start(bounded(t), local.Config{Dir: t.TempDir(), Binary: binary(t), Nodes: 1, Groups: 2, Backup: path, RestoreFlags: []string{"--id-lead", "3s"}})
	same(t, strings.Contains(fmt.Sprint(err), "cannot be raised"), true)
	restored := operate(t, local.Config{Nodes: 1, Groups: 2, Backup: path})
	returned, c := time.Now(), dial(t, restored.Addrs()[0])
	same(t, restored.status().Settings.IDLead, lead)
	time.Sleep(time.Until(returned.Add(lead))) // the promise: the command has waited for the further second
	c.commit(outcome.NewID(returned.Add(lead).UnixMilli(), 1, 2), "SET", "seat", "ann")
	same(t, isError(c.decided("REQ", lost, "INCR", "sold"), "EXPIRED"), true)
}
