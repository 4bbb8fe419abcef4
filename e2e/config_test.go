package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/server"
)

// restartWith runs n with further flags until the test ends, and returns the path of its log.
func restartWith(t *testing.T, n *local.Node, flags ...string) string {
	t.Helper()
	n.Kill()
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	defer log.Close()
	argv := append(n.Argv(), flags...)
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Stderr = log
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	return n.Log
}

func expectText(t *testing.T, text []byte, want string) {
	t.Helper()
	if !bytes.Contains(text, []byte(want)) {
		t.Errorf("want %q in:\n%s", want, text)
	}
}

// A rememberedWrite is a committed write, and the answer that it got.
type rememberedWrite struct {
	id     outcome.ID
	key    string
	answer any
}

// writeToEachGroup commits one write in each group, under an ID of the given age.
func (o operator) writeToEachGroup(age time.Duration) (writes []rememberedWrite) {
	conn := dial(o.t, o.Running()[0].Addr)
	for g := range cluster.GroupID(o.Config().Groups) {
		id := outcome.NewID(time.Now().Add(-age).UnixMilli(), uint64(g), 1)
		key := fmt.Sprintf("{%s}%v", keyIn(o.Cluster, g), id)
		writes = append(writes, rememberedWrite{id, key, conn.commit(id, "INCR", key)})
	}
	return writes
}

// expectRemembered repeats each write at addr, after a new one that moves its group's floor.
func expectRemembered(t *testing.T, addr string, writes []rememberedWrite) {
	t.Helper()
	conn := dial(t, addr)
	for _, w := range writes {
		conn.commit(newID(), "SET", w.key+"clock", "tick")
		if again := conn.do("REQ", w.id, "INCR", w.key); !reflect.DeepEqual(again, w.answer) {
			t.Errorf("%s: got %v; the first answer was %v", w.key, again, w.answer)
		}
	}
}

func (o operator) awaitLeading(n *local.Node) {
	o.t.Helper()
	eventually(o.t, n.Name+" leads a group", func() bool {
		for _, g := range o.status().Groups {
			if g.Leader == n.Name {
				return true
			}
		}
		return false
	})
}

func TestOneNodesRetentionFlagForgetsNothing(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Groups: 6})
	writes := o.writeToEachGroup(10 * time.Second)

	odd := o.Node("n3")
	logFile := restartWith(t, odd, "--retention", "1s")
	o.awaitSettled()
	o.awaitLeading(odd)
	expectRemembered(t, odd.Addr, writes)

	log, err := os.ReadFile(logFile)
	must(t, err)
	expectText(t, log, "IGNORING --retention 1s")
	expectText(t, log, "verdict config set retention 1s")
	expectText(t, o.statusText(), "retention 5m0s")
}

func (o operator) expectRetention(want time.Duration) {
	o.t.Helper()
	status := o.awaitLeaders()
	same(o.t, status.Settings.Retention, want)
	for _, g := range status.Groups {
		same(o.t, g.Retention, want)
	}
}

func (o operator) awaitRetention(want time.Duration) {
	o.t.Helper()
	o.await("the retention is in force", func(g server.GroupStatus) bool { return g.Retention == want })
}

func TestRetentionChangesUnderLoad(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 5, Groups: 5, Retention: 2 * time.Second})
	ty := o.tally()
	absent := o.Node("n5")
	absent.Kill()
	o.run("config", "set", "retention", "1h")
	o.expectRetention(time.Hour)
	began := time.Now()
	writes := o.writeToEachGroup(0)

	must(t, absent.Start()) // with its old map, and its old flag
	o.awaitSettled()
	o.awaitLeading(absent)
	eventually(t, "the old period has passed twice", func() bool { return time.Since(began) > 4*time.Second })
	expectRemembered(t, absent.Addr, writes)

	o.run("config", "set", "retention", "3s")
	for _, n := range o.Nodes() { // it holds as soon as the command returns
		for _, w := range writes {
			if reply := dial(t, n.Addr).do("REQ", w.id, "FAILFAST", "INCR", w.key); !isError(reply, "EXPIRED") {
				t.Errorf("%s answers %v", n.Name, reply)
			}
		}
	}
	o.expectRetention(3 * time.Second)
	ty.advance()
}

func TestTimeoutsChangeUnderLoad(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{})
	ty := o.tally()
	for _, timeout := range []time.Duration{3 * time.Second, 300 * time.Millisecond} {
		o.run("config", "set", "election-timeout", timeout.String())
		for _, n := range o.Nodes() {
			topology := fmt.Sprint(dial(t, n.Addr).do("TOPOLOGY"))
			expectText(t, []byte(topology), fmt.Sprint(`"election_timeout_ms":`, timeout.Milliseconds(), "}"))
		}
		ty.advance()
	}
	o.run("config", "set", "grace", "2s")
	o.run("config", "set", "replace-after", "0")
	o.refuses("there is no setting", "config", "set", "memory-limit", "8GiB")
	o.refuses("at least 1s", "config", "set", "retention", "5ms")
	o.refuses("give a duration", "config", "set", "grace", "5")
	expectText(t, o.statusText(), "election-timeout 300ms, grace 2s, retention 5m0s, replace-after 0s")
}

// Without suspicion a frozen leader is replaced only after the election timeout, so that shows which one the nodes use.
func TestNodesRunByTheChangedElectionTimeout(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Groups: 1, ServeFlags: withoutSuspicion})
	o.run("config", "set", "election-timeout", "3s")
	leader, others := roles(t, o.Cluster, "seat")
	conn := dial(t, others[0].Addr)
	conn.commit(newID(), "SET", "seat", "free")
	began := time.Now()
	leader.Pause()
	conn.commit(newID(), "SET", "seat", "sold")
	if took := time.Since(began); took < 2*time.Second {
		t.Errorf("the leader was replaced after only %v", took)
	}
}

func TestSettingsHoldWhileThePlacementGroupIsDown(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 7, Groups: 7, Replicas: 3})
	o.run("config", "set", "retention", "1h")
	before := o.awaitSettled()
	down := before.Placement.Voters[:2]
	writes := o.writeToEachGroup(time.Minute)
	var surviving []rememberedWrite
	for _, g := range before.Groups {
		if !slices.Contains(g.Voters, down[0]) || !slices.Contains(g.Voters, down[1]) {
			surviving = append(surviving, writes[g.ID])
		}
	}
	same(t, len(surviving) > 0, true)
	local.Kill(o.Node(down[0]), o.Node(down[1]))

	o.refuses("placement group", "config", "set", "retention", "1s")
	expectText(t, o.run("config"), "1h0m0s")
	expectRemembered(t, o.Running()[0].Addr, surviving)
}

func TestFoundersFlagsGiveTheFirstSettings(t *testing.T) {
	t.Parallel()
	a, b := newLoneNode(t), newLoneNode(t)
	a.start(t, "--name", "a", "--retention", "1m", "--grace", "2s")
	b.start(t, "--name", "b", "--retention", "2m")
	found := []string{"init", "--addr", a.addr, "--nodes", a.peer + "," + b.peer, "--groups", "1"}
	exitsWith(t, "a has --retention 1m0s and b has 2m0s", found...)
	exitsWith(t, "at least 1s", append(found, "--retention", "0")...)
	out := mustRun(t, append(found, "--retention", "3m")...)
	expectText(t, []byte(out), "election-timeout 200ms, grace 2s, retention 3m0s, replace-after 10m0s")
}

// Otherwise every write that waits for an election would expire, and a plain one be told UNKNOWN by a node that is not cut off.
func TestRetentionMustOutlastAnElection(t *testing.T) {
	t.Parallel()
	n := newLoneNode(t)
	n.start(t)
	found := []string{"init", "--addr", n.addr, "--groups", "1", "--election-timeout", "1s", "--retention"}
	exitsWith(t, "at least 3 election timeouts", append(found, "2s")...)
	mustRun(t, append(found, "3s")...)
	exitsWith(t, "at least 3 election timeouts", "config", "set", "retention", "1s", "--addr", n.addr)
	exitsWith(t, "at least 3 election timeouts", "config", "set", "election-timeout", "2s", "--addr", n.addr)
	expectText(t, []byte(mustRun(t, "status", "--addr", n.addr)), "retention 3s")
}

func TestSettingsOutliveARestartAndABackup(t *testing.T) {
	t.Parallel()
	dir, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	o := operate(t, local.Config{Dir: dir, ElectionTimeout: 400 * time.Millisecond})
	o.run("config", "set", "retention", "2h")
	o.run("backup", backup)
	o.Close()

	o = operate(t, local.Config{Dir: dir, Grace: time.Second})
	same(t, o.Config().ElectionTimeout, 400*time.Millisecond)
	expectText(t, o.statusText(), "election-timeout 400ms, grace 1s, retention 2h0m0s")

	// The backup's groups hold a later version of the period than a new cluster has.
	for flag, want := range map[time.Duration]time.Duration{0: 2 * time.Hour, 3 * time.Hour: 3 * time.Hour} {
		operate(t, local.Config{Nodes: 1, Backup: backup, Retention: flag}).awaitRetention(want)
	}
}
