package e2e

import (
	"encoding/json"
	"errors"
	"os/exec"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestDataCommands(t *testing.T) {
	c := startCluster(t, local.Config{})
	run := func(exit int, want, subcommand string, args ...string) []byte {
		t.Helper()
		out, err := c.Run(bounded(t), subcommand, args...)
		got := 0
		if failed, ok := errors.AsType[*exec.ExitError](err); ok {
			got = failed.ExitCode()
		} else {
			must(t, err)
		}
		if got != exit || !strings.Contains(string(out), want) {
			t.Fatalf("%s %q exits %d with %q (%v); want %d with %q", subcommand, args, got, out, err, exit, want)
		}
		return out
	}

	var held struct{ ID string }
	must(t, json.Unmarshal(run(0, `"result":"OK"`, "set", "seat", "ann", "--nx", "--ttl", "1h", "--json"), &held))
	run(0, "(nil)", "set", "seat", "bob", "--nx")
	run(0, "result: OK", "set", "seat", "ann", "--nx", "--ttl", "1h", "--id", held.ID)
	run(0, `"value":"ann"`, "get", "seat", "--json")
	run(0, "committed at group", "fate", "seat", held.ID)
	run(0, "committed at group", "cancel", "seat", held.ID)

	unused := newID().String()
	run(4, "open", "fate", "seat", unused)
	run(3, "not-applied (cancelled)", "cancel", "seat", unused)
	run(3, "not-applied (cancelled)", "del", "seat", "--id", unused)
	run(1, "", "cancel", "seat", "not-an-id")

	run(0, "result: 0", "del", "seat", "--ifeq", "bob")
	run(0, "result: 1", "del", "seat", "--once")
	run(0, "(nil)", "get", "seat")

	for _, n := range c.Nodes()[1:] {
		n.Kill()
	}
	run(4, "verdict cancel", "set", "seat", "ann", "--id", newID().String(), "--timeout", "2s")
}
