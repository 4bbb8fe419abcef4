package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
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

// The command that `verdict` advises must be about the same key, or its not-applied is false.
func TestTheAdvisedCancelIsAboutTheSameKey(t *testing.T) {
	t.Parallel()
	const key = "{gig-$50}:A1"
	o := operate(t, local.Config{Groups: 16})
	id := newID().String()
	out, _ := o.Run(bounded(t), "fate", key, id) // open, with the same advice as after unknown
	_, advice, _ := strings.Cut(string(out), "to decide it: ")
	if advice == "" {
		t.Fatalf("fate printed %q", out)
	}
	o.run("set", key, "ann", "--nx", "--id", id) // the write arrives after all

	cmd := exec.CommandContext(bounded(t), "sh", "-c", advice)
	cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(binary(t))+":"+os.Getenv("PATH"), "VERDICT_ADDR="+o.Addrs()[0])
	if out, _ := cmd.CombinedOutput(); !strings.HasPrefix(string(out), "committed") {
		t.Errorf("the seat is %q's, but\n%s\nsays %s", strings.TrimSpace(string(o.run("get", key))), strings.TrimSpace(advice), out)
	}
}

// The advice is pasted into a shell whose environment names another cluster.
func TestTheAdvisedCancelIsAboutTheSameClusterWhateverTheKey(t *testing.T) {
	t.Parallel()
	o, other := operate(t, local.Config{Groups: 16}), operate(t, local.Config{Nodes: 3, Groups: 1})
	for _, key := range []string{"plain", "-x", "", "it's `id` $(id) \\ ! \"é\"", "two\nlines\n", "\xfe\t\x1b[0m"} {
		verdict := func(subcommand string, args ...string) string {
			out, _ := exec.CommandContext(bounded(t), binary(t), append([]string{subcommand, "--addr", o.Addrs()[0]}, args...)...).Output()
			return string(out)
		}
		id := newID().String()
		_, advice, _ := strings.Cut(verdict("fate", "--", key, id), "to decide it: ")
		if strings.ContainsFunc(strings.TrimSuffix(advice, "\n"), func(c rune) bool { return c < ' ' || c > '~' }) {
			t.Errorf("a terminal may alter %q", advice)
		}
		verdict("set", "--id", id, "--", key, "ann")

		cmd := exec.CommandContext(bounded(t), "sh", "-c", advice)
		cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(binary(t))+":"+os.Getenv("PATH"), "VERDICT_ADDR="+other.Addrs()[0])
		if out, _ := cmd.CombinedOutput(); !strings.HasPrefix(string(out), "committed") {
			t.Errorf("%q has been written, but %q says %q", key, advice, out)
		}
	}
}

// JSON cannot hold these bytes in a string. Either an error or another encoding would do.
func TestGetAsJSONDoesNotAlterAValue(t *testing.T) {
	t.Parallel()
	untimed(t)
	o := operate(t, local.Config{})
	c := dial(t, o.Addrs()[0])
	c.commit(newID(), "SET", "seat", "\xfe")
	out, err := o.Run(bounded(t), "get", "seat", "--json")
	var got struct{ Value *string }
	if err == nil && json.Unmarshal(out, &got) == nil && got.Value != nil && *got.Value != "\xfe" {
		t.Errorf("the value %q is shown as %+q, with status 0", "\xfe", *got.Value)
	}
}
