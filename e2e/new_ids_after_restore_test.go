package e2e

import (
	"path/filepath"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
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
