package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

// askVia returns the command's way to a cluster. It calls before ahead of each verb.
func askVia(first string, before func(verb string, arg any)) backup.Ask {
	return func(ctx context.Context, addr, verb string, arg, reply any) error {
		before(verb, arg)
		text, err := server.Encode(arg)
		err = errors.Join(err, ctx.Err())
		if err == nil {
			text, err = client.Admin(ctx, cmp.Or(addr, first), client.Options{}, verb, text)
		}
		if err != nil {
			return err
		}
		return server.Decode(text, reply)
	}
}

// A salvageStep is a moment in a salvage: just ahead of a verb, or else as soon as something is seen to have happened.
type salvageStep struct {
	name     string
	ahead    func(verb string, req server.BackupRequest) bool
	happened func(d *disaster) bool
}

func isFrozen(n *local.Node) bool {
	_, err := os.Stat(filepath.Join(n.Data, "frozen"))
	return err == nil
}

var salvageSteps = []salvageStep{
	{name: "the first freeze", happened: func(d *disaster) bool { return slices.ContainsFunc(d.survivors, isFrozen) }},
	{name: "the first seal", happened: func(d *disaster) bool {
		return isError(d.probe.do("DEL", "{"+keyIn(d.Cluster, d.serving[0])+"}probe"), "SEALED")
	}},
	{name: "a sealed group", ahead: func(_ string, req server.BackupRequest) bool { return req.Sealed && req.Piece == 1 }},
	{name: "a lost group", ahead: func(_ string, req server.BackupRequest) bool { return !req.Sealed && req.Piece == 1 }},
	{name: "the last check", ahead: func(verb string, _ server.BackupRequest) bool { return verb == "status" }},
}

// Each party has a cluster of its own, and is killed in one run after another, a step later each time.
func TestASalvageSurvivesTheKillOfEveryPartyAtEveryStep(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	for party, victims := range map[string][]int{"the command": nil, "the node asked": {0}, "the others": {1, 2}, "all": {0, 1, 2}} {
		t.Run(party, func(t *testing.T) {
			t.Parallel()
			d, want := beforeDisaster(t), map[string]string{}
			for _, g := range slices.Concat(d.lost, d.serving) {
				for i := range 3 { // so that each group takes two pieces
					key := fmt.Sprintf("{%s}%d", keyIn(d.Cluster, g), i)
					want[key] = strings.Repeat(fmt.Sprint(i), command.MaxValue)
					dial(t, d.survivors[0].Addr).commit(newID(), "SET", key, want[key])
				}
				d.sellEverywhere(keyIn(d.Cluster, g))
				want[keyIn(d.Cluster, g)] = "ann"
			}
			d.strike()

			var files []string
			for i, step := range salvageSteps {
				path := fmt.Sprint(d.path, i)
				err := d.salvageAndKill(path, step, victims)
				t.Logf("at %s: %v", step.name, err)
				_, missing := os.Stat(path)
				same(t, missing != nil, err != nil)
				if err == nil {
					files = append(files, path)
				}
			}
			d.run("backup", "--salvage", d.gone(), d.path)
			d.Close()
			for _, path := range append(files, d.path) {
				c := dial(t, restoreThroughKills(t, path).addr)
				for key, value := range want {
					same(t, c.served("GET", key) == value, true)
				}
			}
		})
	}
}

// salvageAndKill kills the given survivors at step, or the command if there are none. It then brings the nodes back.
func (d *disaster) salvageAndKill(path string, step salvageStep, victims []int) error {
	ctx, killCommand := context.WithCancel(bounded(d.t))
	defer killCommand()
	var nodes []*local.Node
	for _, i := range victims {
		nodes = append(nodes, d.survivors[i])
	}
	killed := false
	kill := func() {
		killed = true
		local.Kill(nodes...)
		if len(nodes) == 0 {
			killCommand()
		}
	}
	ask := askVia(d.survivors[0].Addr, func(verb string, arg any) {
		if req, _ := arg.(server.BackupRequest); step.ahead != nil && step.ahead(verb, req) {
			kill()
		}
	})
	d.probe = dial(d.t, d.survivors[0].Addr)
	ended := make(chan error, 1)
	go func() {
		ended <- backup.Salvage(ctx, ask, path, []string{d.dead[0].Name, d.dead[1].Name}, func(int, int) {})
	}()
	for step.happened != nil && !killed && len(ended) == 0 {
		if step.happened(d) {
			kill()
		}
		time.Sleep(100 * time.Microsecond)
	}
	err := <-ended
	if !killed {
		d.t.Fatalf("the salvage ended before %s: %v", step.name, err)
	}

	for _, n := range nodes {
		must(d.t, n.Start())
	}
	d.awaitListening(nodes...)
	if len(nodes) > 0 {
		d.Run(bounded(d.t), "recover", "--yes") // it fails for the groups that are lost
	}
	d.strike()
	return err
}

// restoreThroughKills kills the command and the new node ahead of each step of a restore, and then lets one finish.
func restoreThroughKills(t *testing.T, path string) loneNode {
	f, err := backup.Open(path)
	must(t, err)
	defer f.Close()
	n := newLoneNode(t)
	for _, step := range []string{"restore-load", "restore-found"} {
		t.Run(step, func(t *testing.T) { // whose end kills the node
			n.start(t)
			ctx, kill := context.WithCancel(bounded(t))
			defer kill()
			_, err := f.Restore(ctx, askVia(n.addr, func(verb string, arg any) {
				if piece, loads := arg.(server.Piece); verb == step && (!loads || piece.Group > 0) {
					kill()
				}
			}), server.InitRequest{}, func(int, int) {})
			same(t, errors.Is(err, context.Canceled), true)
		})
	}
	n.start(t)
	output(t, "", binary(t), "restore", path, "--addr", n.addr)
	return n
}
