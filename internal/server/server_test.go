package server

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func (r *rig) readyz(i int) (code int, why string) {
	reply, err := http.Get("http://" + r.cfgs[i].Admin + "/readyz")
	r.must(err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	r.must(err)
	return reply.StatusCode, string(text)
}

func (r *rig) admin(i int, verb string, arg any) error {
	text, err := Encode(arg)
	r.must(err)
	_, err = client.Admin(r.ctx, r.cfgs[i].Addr, client.Options{}, verb, text)
	return err
}

// A rolling restart that counted on such a node would stop its groups.
func TestANodeWhoseDiskHasFailedIsNotReady(t *testing.T) {
	r := newRig(t, 3)
	r.must(r.init(0))
	r.until(func() bool { code, _ := r.readyz(0); return code == http.StatusOK })

	r.must(os.Mkdir(filepath.Join(r.cfgs[0].Data, mapFile+".tmp"), 0o700)) // so the next map cannot be saved
	r.must(r.admin(0, "pause", Order{}))
	r.until(func() bool { return ask[report](r, 0, "report", nil).Trouble != "" })
	if code, why := r.readyz(0); code != http.StatusServiceUnavailable || !strings.Contains(why, "disk has failed") {
		t.Errorf("got %d, %q", code, why)
	}
}

// The node would record the map, and then crash at every start.
func TestRestoreTakesOnlyItsOwnFoundingPlan(t *testing.T) {
	r := newRig(t, 1)
	self := ask[description](r, 0, "describe", nil).Node
	self.ID = 1
	c := FoundingPlan{Map: &cluster.Map{Cluster: "forged", Nodes: []cluster.Node{self}}, Restored: 1}
	if err := r.admin(0, "restore-found", c); err == nil {
		t.Error("a cluster of no groups was founded")
	}
	r.must(r.init(0))
}
