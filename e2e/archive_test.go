package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/s3test"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/certs"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/archiver"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

// An archiveProcess is a running 'verdict archive'.
type archiveProcess struct {
	t       *testing.T
	logPath string
	kill    func()

	mu   sync.Mutex
	last archive.Cut
}

func (o operator) archive(place string, flags ...string) *archiveProcess {
	t := o.t.(*testing.T)
	cmd, err := o.Command(t.Context(), "archive", append([]string{place, "--json", "--every", "200ms"}, flags...)...)
	must(t, err)
	log, err := os.CreateTemp(o.Config().Dir, "archive-*.log")
	must(t, err)
	defer log.Close()
	cmd.Stderr = log
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	ended := make(chan struct{})
	a := &archiveProcess{t: t, logPath: log.Name(), kill: func() { cmd.Process.Kill(); <-ended }}
	t.Cleanup(a.kill)
	go func() {
		defer close(ended)
		for lines := bufio.NewScanner(out); lines.Scan(); {
			var cut archive.Cut
			json.Unmarshal(lines.Bytes(), &cut)
			a.mu.Lock()
			a.last = cut
			a.mu.Unlock()
		}
		cmd.Wait()
	}()
	return a
}

func (a *archiveProcess) lastCut() archive.Cut {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.last
}

// catchUp waits for a stored cut that has every write so far.
func (a *archiveProcess) catchUp() archive.Cut {
	a.t.Helper()
	now := time.Now()
	eventually(a.t, "a cut is stored", func() bool { return a.lastCut().Asked > now.UnixMilli() })
	return a.lastCut()
}

func (a *archiveProcess) logged(text string) bool {
	return strings.Contains(textOf(a.t, a.logPath), text)
}

// restoreArchive ends the old cluster, and founds one node from place.
func (o operator) restoreArchive(place string, flags ...string) *conn {
	o.Close()
	cfg := o.Config()
	return dial(o.t, operate(o.t, local.Config{Nodes: 1, Groups: cfg.Groups, Env: cfg.Env, Backup: place, RestoreFlags: flags}).Node("n1").Addr)
}

func TestDestroyingEveryNodeInMidSaleTearsNoCart(t *testing.T) {
	t.Parallel()
	o, dir := operate(t, local.Config{Nodes: 3, Groups: 16, ElectionTimeout: time.Second}), t.TempDir()
	sale := sellCarts(t, o.Cluster)
	a := o.archive(dir)
	a.catchUp()
	o.Node("n1").Kill() // the only one that the archiver was told of
	before := sale.sold.Load()
	eventually(t, "the sale goes on", func() bool { return sale.sold.Load() >= before+8 })
	sold := sale.sold.Load()
	a.catchUp()
	o.Close()
	sale.stop()
	a.kill()
	if whole := sale.wholeCarts(t, o.restoreArchive(dir)); int64(whole) < sold {
		t.Errorf("%d carts were sold before the cut, and %d are restored", sold, whole)
	}
}

func TestARestoreUntilATimeUndoesAMistake(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, dir := operate(t, local.Config{}), filepath.Join(t.TempDir(), "new")
	c, a := dial(t, o.Node("n1").Addr), o.archive(dir)
	a.catchUp()
	sale, cancelled, mistake := newID(), newID(), newID()
	verdict := c.commit(sale, "SET", "seat", "ann")
	c.commit(newID(), "HSET", "order", "row", "A", "price", "40")
	c.commit(newID(), "HDEL", "order", "row")
	refusal := c.decided("CANCEL", "seat", cancelled)
	o.run("config", "set", "retention", "7m")
	cut := a.catchUp()
	until := time.UnixMilli(cut.Found + 1)
	eventually(t, "the cut's date is past", func() bool { return time.Now().After(until) })
	c.commit(mistake, "DEL", "seat")
	a.catchUp()
	a.catchUp() // whose survey has told every node of the one before
	same(t, strings.Contains(string(o.statusText()), "archive: the last cut is "), true)
	a.kill()
	same(t, strings.Contains(string(o.run("archive", "--verify", dir)), "is whole"), true)
	o.refuses("no cut from before", "restore", dir, "--nodes", o.Node("n1").Peer, "--until", "2020-01-01T00:00:00Z")
	o.refuses("still answers", "restore", dir, "--nodes", o.Node("n1").Peer)
	o.refuses("only onto empty nodes", "restore", dir, "--nodes", o.Node("n1").Peer, "--beside-old")
	o.refuses("a zone", "restore", dir, "--nodes", o.Node("n1").Peer, "--until", "2020-01-01 10:00")

	restored := o.restoreArchive(dir, "--until", until.Format(time.RFC3339Nano))
	same(t, restored.served("GET", "seat"), "ann")
	same(t, fmt.Sprint(restored.served("HGETALL", "order")), "[price 40]")
	same(t, fmt.Sprint(restored.decided("REQ", sale, "SET", "seat", "ann")), fmt.Sprint(verdict))
	same(t, fmt.Sprint(restored.decided("REQ", cancelled, "SET", "seat", "bob")), fmt.Sprint(refusal))
	same(t, isError(restored.decided("REQ", mistake, "DEL", "seat"), "EXPIRED"), true)
	same(t, isError(restored.decided("CANCEL", "seat", mistake), "EXPIRED"), true)
	var status server.Status
	must(t, json.Unmarshal(fmt.Append(nil, restored.do("VERDICT", "status")), &status))
	same(t, status.Settings.Retention, 7*time.Minute)
}

func TestAnArchiveGoesOnThroughItsCrashAMoveAndASecondArchiver(t *testing.T) {
	t.Parallel()
	o, dir := operate(t, local.Config{Nodes: 4, Replicas: 3, Groups: 2, ElectionTimeout: time.Second}), t.TempDir()
	c := dial(t, o.Node("n1").Addr)
	count := func() { c.commit(newID(), "INCR", keyIn(o.Cluster, 0)) }
	a := o.archive(dir)
	a.catchUp()
	count()
	a.kill()
	count()
	pair := []*archiveProcess{o.archive(dir), o.archive(dir)}
	standsBy := func(a *archiveProcess) bool { return a.logged("standing by") }
	eventually(t, "one archiver stands by", func() bool { return slices.ContainsFunc(pair, standsBy) })
	waiting := slices.IndexFunc(pair, standsBy)
	pair[1-waiting].kill()

	voters := o.status().Groups[0].Voters
	spare := slices.IndexFunc(o.Nodes(), func(n *local.Node) bool { return !slices.Contains(voters, n.Name) })
	o.run("move", "--group", "0", "--from", voters[0], "--to", o.Nodes()[spare].Name)
	count()
	pair[waiting].catchUp()
	pair[waiting].kill()
	o.run("archive", "--verify", dir)
	same(t, o.restoreArchive(dir).served("GET", keyIn(o.Cluster, 0)), "3")
}

// awaitTrimOf calls write, and waits until the log of the key "seat" no longer has the first entry from then.
func (o operator) awaitTrimOf(write func()) {
	end := message.EntryID{Index: math.MaxUint64} // so that this survey holds nothing
	var middle server.ArchiveFindings
	name := o.status().Cluster
	must(o.t, o.askFirst(bounded(o.t), "archive-cut", server.ArchiveSurvey{Cluster: name, Survey: archive.Survey{Stored: archive.Tails{0: end, 1: end}}}, &middle))
	write()
	held := middle.Holdings[slices.IndexFunc(middle.Holdings, func(h archive.Holding) bool { return h.Group == o.GroupOf("seat") })]
	eventually(o.t, "the log is trimmed", func() bool {
		var got server.ArchiveRuns
		must(o.t, o.askFirst(bounded(o.t), "archive-read", server.ArchiveRead{Cluster: name, Node: held.Node, After: archive.Tails{held.Group: held.Applied}}, &got))
		return len(got.Runs) == 0
	})
}

func TestAnArchiveTakesANewBaseWhenEntriesAreGone(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, dir := operate(t, local.Config{Nodes: 1, Groups: 2}), t.TempDir()
	a := o.archive(dir)
	a.catchUp()
	a.kill()
	must(t, o.Node("n1").Restart()) // which forgets that an archive needs its logs
	must(t, o.WaitReady(bounded(t)))
	c, large := dial(t, o.Node("n1").Addr), strings.Repeat("x", 512<<10)
	for i := range 40 { // several times the log's budget
		c.store("seat", fmt.Sprint(i, large))
	}
	o.awaitTrimOf(func() { c.store("seat", "ann") })
	a = o.archive(dir)
	a.catchUp()
	a.kill()
	same(t, a.logged("no replica has the next entries"), true)
	o.run("archive", "--verify", dir)
	same(t, o.restoreArchive(dir).served("GET", "seat"), "ann")
	operate(t, local.Config{Nodes: 1, Groups: 2}).refuses("a place of its own", "archive", dir)
}

func TestAnArchiveHoldsNoMoreOfALogThanTheNodeCanSpare(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, dir := operate(t, local.Config{Nodes: 1, Groups: 2, ServeFlags: []string{"--process-memory", "256MiB"}}), t.TempDir()
	a := o.archive(dir)
	first := a.catchUp()
	a.kill() // its hold lasts for five minutes
	c, large := dial(t, o.Node("n1").Addr), strings.Repeat("x", 512<<10)
	o.awaitTrimOf(func() {
		for i := range 80 { // several times a sixteenth of that memory
			c.store("seat", fmt.Sprint(i, large))
		}
		c.store("seat", "ann")
	})
	a = o.archive(dir)
	same(t, a.catchUp().Base.Name != first.Base.Name, true)
	a.kill()
	same(t, a.logged("no replica has the next entries"), true)
	o.run("archive", "--verify", dir)
	same(t, o.restoreArchive(dir).served("GET", "seat"), "ann")
}

func TestANodeKeepsABurstThatAnArchiveHasNotRead(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, dir := operate(t, local.Config{Nodes: 1, Groups: 2}), t.TempDir()
	a := o.archive(dir)
	first := a.catchUp()
	a.kill()
	c, large := dial(t, o.Node("n1").Addr), strings.Repeat("x", 512<<10)
	for i := range 40 { // several times what is kept for a lagging member
		c.store("seat", fmt.Sprint(i, large))
	}
	a = o.archive(dir)
	same(t, a.catchUp().Base.Name, first.Base.Name)
	same(t, a.logged("no replica has the next entries"), false)
}

func TestAnArchiveCopiesOnlyTheGroupThatHasLostEntries(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, dir := operate(t, local.Config{Nodes: 1, Groups: 3}), t.TempDir()
	c, a := dial(t, o.Node("n1").Addr), o.archive(dir)
	first := a.catchUp()
	a.kill()
	c.store(keyIn(o.Cluster, 0), "ann")
	c.store(keyIn(o.Cluster, 1), "bob")

	// This archiver is told that group 1's log lacks its next entry.
	cuts, told := make(chan archive.Cut, 1), false
	cfg := archiver.Config{Store: archiver.Folder(dir), Every: 200 * time.Millisecond, BaseEvery: time.Hour, Keep: time.Hour, Logger: slog.New(slog.DiscardHandler)}
	cfg.Ask = func(ctx context.Context, _, verb string, arg, reply any) error {
		err := o.askFirst(ctx, verb, arg, reply)
		if found, ok := reply.(*server.ArchiveFindings); ok && err == nil && !told {
			told = true
			found.Holdings[slices.IndexFunc(found.Holdings, func(h archive.Holding) bool { return h.Group == 1 })].Follows = false
		}
		return err
	}
	ctx, stop := context.WithCancel(bounded(t))
	cfg.Stored = func(cut archive.Cut) {
		if ctx.Err() == nil {
			cuts <- cut
			stop()
		}
	}
	must(t, archiver.Run(ctx, cfg))
	same(t, len(cuts), 1)
	base := (<-cuts).Base
	same(t, fmt.Sprint(base.Name, len(base.Patches)), fmt.Sprint(first.Base.Name, 1))
	o.run("archive", "--verify", dir)
	restored := o.restoreArchive(dir)
	same(t, fmt.Sprint(restored.served("GET", keyIn(o.Cluster, 0)), restored.served("GET", keyIn(o.Cluster, 1))), "annbob")
}

func TestNothingIsRestoredBesideItsCluster(t *testing.T) {
	t.Parallel()
	untimed(t)
	for _, secure := range []bool{false, true} { // a secure node does not say who it is to a command without its keys
		o, dir, file := operate(t, local.Config{Nodes: 1, Groups: 1, Secure: secure}), t.TempDir(), filepath.Join(t.TempDir(), "backup")
		o.archive(dir).catchUp()
		o.run("backup", file)
		n := newLoneNode(t)
		n.start(t)
		for _, source := range []string{dir, file, "-"} {
			_, said, err := pipeThrough(t, []byte(textOf(t, file)), "restore", source, "--addr", n.addr)
			if err == nil || !strings.Contains(said, "still answers at "+o.Node("n1").Addr) {
				t.Errorf("restoring %s: %v: %s", source, err, said)
			}
		}
		exitsWith(t, "no cluster yet", "status", "--addr", n.addr)
	}
}

func TestAnArchiveOutlastsItsStoreAndPrunes(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, dir := operate(t, local.Config{Nodes: 1, Groups: 2}), filepath.Join(t.TempDir(), "archive")
	a := o.archive(dir, "--base-every", "500ms", "--keep", "1s")
	a.catchUp()
	must(t, os.Rename(dir, dir+".away"))
	eventually(t, "the archiver notices", func() bool { return a.logged("storing a segment fails") })
	dial(t, o.Node("n1").Addr).store("seat", "ann")
	must(t, os.Rename(dir+".away", dir))
	a.catchUp()
	eventually(t, "the first segment is pruned", func() bool {
		_, err := os.Stat(filepath.Join(dir, "segment-000000000001"))
		return os.IsNotExist(err)
	})
	a.kill()
	o.run("archive", "--verify", dir)
	same(t, o.restoreArchive(dir).served("GET", "seat"), "ann")
}

func TestAnArchiveDoesNotDisturbABackup(t *testing.T) {
	t.Parallel()
	untimed(t)
	o := operate(t, local.Config{Nodes: 1, Groups: 2})
	h, counters := countersBackedUp(o, func(backup.Ask) { o.archive(t.TempDir()).catchUp() })
	same(t, h.Apart, "")
	same(t, counters, "11")
}

func TestTwoArchivesDoNotEndEachOthersCopies(t *testing.T) {
	t.Parallel()
	untimed(t)
	o := operate(t, local.Config{Nodes: 1, Groups: 1})
	c := dial(t, o.Node("n1").Addr)
	for i := range 8 { // several pieces
		c.store(fmt.Sprint(i), strings.Repeat("x", 512<<10))
	}
	meddled := false
	_, err := backup.TakeBase(bounded(t), func(ctx context.Context, _, verb string, arg, reply any) error {
		if req, ok := arg.(server.BackupRequest); ok && req.Piece == 1 {
			meddled = true
			for range 2 {
				o.archive(t.TempDir()).catchUp()
			}
		}
		return o.askFirst(ctx, verb, arg, reply)
	}, io.Discard)
	must(t, err)
	same(t, meddled, true)
}

func TestAnArchiveOfASecureClusterNeedsAnAdmin(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, dir := operate(t, local.Config{Secure: true}), t.TempDir()
	o.run("set", "seat", "ann")
	a := o.archive(dir)
	a.catchUp()
	a.kill()
	access := o.Access(auth.Writer)
	trust, err := certs.Trust(access.TLSCA)
	must(t, err)
	secret, err := auth.ReadSecret(access.SecretFile)
	must(t, err)
	for _, verb := range []string{"archive-cut", "archive-read"} {
		_, err := client.Admin(bounded(t), o.Node("n1").Addr, client.Options{TLS: trust, Username: access.User, Password: secret}, verb, nil)
		if err == nil || !strings.Contains(err.Error(), "NOPERM") {
			t.Errorf("a writer's %s got %v", verb, err)
		}
	}
	exitsWith(t, "NOPERM", append([]string{"archive", t.TempDir(), "--addr", o.Node("n1").Addr}, access.Flags()...)...)
	same(t, o.restoreArchive(dir).served("GET", "seat"), "ann")
}

func TestChaosEndsWithARestoreOfItsArchive(t *testing.T) {
	heavy(t)
	dir := t.TempDir()
	t.Cleanup(func() { reviewLogs(t, dir) })
	result, err := chaos.Run(t.Context(), chaos.Config{
		Cluster:  local.Config{Dir: dir, Binary: binary(t), Nodes: 6, Groups: 4, Env: []string{"GORACE=atexit_sleep_ms=0"}},
		Seed:     2,
		Rate:     1000,
		Faults:   []string{"kill-all", "pause", "split", "move"},
		Archive:  true,
		MaxDisk:  2 << 30,
		Check:    check.Options{Skip: []check.Check{check.Prompt}},
		Progress: t.Output(),
	})
	if result != nil {
		t.Log(result)
	}
	must(t, err)
}

func TestAnArchiveInABucket(t *testing.T) {
	t.Parallel()
	untimed(t)
	cfg, place := local.Config{Nodes: 1, Groups: 2}, "s3://"+s3test.Bucket+"/sale"
	for name, value := range s3test.Start(t) {
		cfg.Env = append(cfg.Env, name+"="+value)
	}
	o := operate(t, cfg)
	a := o.archive(place)
	a.catchUp()
	dial(t, o.Node("n1").Addr).store("seat", "ann")
	a.catchUp()
	a.kill()
	o.run("archive", "--verify", place)
	same(t, o.restoreArchive(place).served("GET", "seat"), "ann")
}

func TestAnArchiveGoesOnAfterALossyRecovery(t *testing.T) {
	heavy(t)
	t.Parallel()
	o, dir := operate(t, local.Config{Nodes: 5, Groups: 1, Grace: time.Second, ElectionTimeout: time.Second}), t.TempDir()
	dead, a := o.Nodes()[2:], o.archive(dir)
	a.catchUp()
	o.setPlacementApart()
	o.loseDataGroups(dead...)
	o.finishRecovery()
	c := dial(t, o.Node("n1").Addr)
	eventually(t, "the group takes a write", func() bool { return c.do("SET", "seat", "ann") == "OK" })
	a.catchUp()
	a.kill()
	same(t, a.logged("no replica has the next entries"), true)
	o.run("archive", "--verify", dir)
	same(t, o.restoreArchive(dir).served("GET", "seat"), "ann")
}

func TestAnArchiverThatWasAwayDoesNotWriteUnderPrunedNames(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, dir := operate(t, local.Config{Nodes: 1, Groups: 2}), t.TempDir()
	link := filepath.Join(t.TempDir(), "mount")
	must(t, os.Symlink(dir, link))
	away := o.archive(link)
	away.catchUp()
	must(t, os.Remove(link))
	eventually(t, "it has lost its store", func() bool { return away.logged("storing a segment fails") })
	other := o.archive(dir, "--every", "10ms", "--base-every", "100ms", "--keep", "100ms")
	eventually(t, "the other has pruned far beyond its place", func() bool { return other.lastCut().Base.From > away.lastCut().To+60 })
	other.kill()
	dial(t, o.Node("n1").Addr).store("seat", "ann")
	must(t, os.Symlink(dir, link))
	away.catchUp()
	away.kill()
	same(t, o.restoreArchive(dir).served("GET", "seat"), "ann")
}

func TestAnArchiveThatHasLostFilesGetsANewBase(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, dir := operate(t, local.Config{Nodes: 1, Groups: 2}), filepath.Join(t.TempDir(), "archive")
	a := o.archive(dir)
	dial(t, o.Node("n1").Addr).store("seat", "ann")
	first := a.catchUp()
	must(t, os.Rename(dir, dir+".away")) // as when a volume is unmounted
	must(t, os.Mkdir(dir, 0o700))
	a.catchUp()
	second := a.catchUp()
	a.kill()
	same(t, second.Base.Name != first.Base.Name, true)
	o.run("archive", "--verify", dir)

	must(t, os.Remove(filepath.Join(dir, second.Base.Name)))
	a = o.archive(dir)
	eventually(t, "a cut has a new base", func() bool { return a.lastCut().Base.From > second.Base.From })
	a.kill()
	same(t, o.restoreArchive(dir).served("GET", "seat"), "ann")
}

func TestARestoreSaysWhereItsArchiveEnds(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, dir := operate(t, local.Config{Nodes: 1, Groups: 1}), t.TempDir()
	dial(t, o.Addrs()[0]).store("{gig}:A1", "ann")
	a := o.archive(dir)
	a.catchUp()
	a.kill()
	o.Close()
	last, err := archiver.Replay(bounded(t), archiver.Folder(dir), time.Time{})
	must(t, err)
	n := newLoneNode(t)
	n.start(t)
	for _, flags := range [][]string{{"--tag", "gig"}, {"--addr", n.addr, "--beside-old", "--json"}} {
		_, said, err := pipeThrough(t, nil, append([]string{"restore", dir}, flags...)...)
		if err != nil || !strings.Contains(said, "the archive ends at "+archiver.FormatTime(last.Cut.Asked)) {
			t.Errorf("with %v, it ended with %v: %s", flags, err, said)
		}
	}
}
