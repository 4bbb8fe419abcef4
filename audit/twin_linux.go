package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
	"github.com/tallyhoe/verdict/audit/twin"
)

// startTwin starts the load of package twin, with two proxies of its own that add a tag, and one that does not.
func (c *cluster) startTwin() {
	doors := twin.Doors{Nodes: func() []string { return *c.addrs.Load() }, Proxies: each(c.proxies, (*node).addr)}
	for i, flags := range [][]string{nil, {"--tag", twin.HiddenTag}, {"--tag", twin.HiddenTag}} {
		p := &node{name: fmt.Sprint("twin-proxy", i+1), number: 220 + i, flags: flags}
		c.launchProxy(p)
		c.proxies = append(c.proxies, p)
		c.ready(p)
		if flags == nil {
			doors.Proxies = append(doors.Proxies, p.addr())
		} else {
			doors.Tagged = append(doors.Tagged, p.addr())
		}
	}
	c.twin = twin.Start(doors, c.release != "")
}

// finishTwin ends that load, unless a plan has.
func (c *cluster) finishTwin() error {
	if c.twin == nil || c.twinFinished {
		return nil
	}
	c.twinFinished = true
	return c.twin.Finish()
}

// judgeTwin adds the checks of that load to the record's observations, and saves its own record if one is broken, or if it is to be kept.
func (c *cluster) judgeTwin(keep bool) error {
	socket := filepath.Join(c.dir, "twin.sock")
	defer beside(func(ctx context.Context) {
		cmd := exec.CommandContext(ctx, c.redis, "--port", "0", "--unixsocket", socket, "--save", "", "--dir", c.dir)
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		cmd.Run()
	})()
	for range 100 {
		if _, err := os.Stat(socket); err == nil {
			break
		}
		wait(0.1)
	}
	broken := false
	err := twin.Judge(c.twin.Record(), socket, func(check string, held bool, format string, args ...any) {
		if held {
			format, args = "", nil
		}
		broken = broken || !held
		c.observe(check, held, format, args...)
	})
	if broken || keep {
		text, _ := json.Marshal(c.twin.Record())
		os.WriteFile(filepath.Join(c.dir, "twin.json"), text, 0o644)
	}
	return err
}

var cutTime = regexp.MustCompile(`acknowledged before (\S+[Z\d])`)

func withArchive(c *cluster) {
	withDrives(c)
	c.record.IDLead = time.Second
	c.initFlags = append(c.initFlags, "--id-lead", c.record.IDLead.String())
}

// archive keeps an archive while nodes fail, replicas move and the archiver is killed. It then loses the cluster,
// and restores it to instants just after three faults, once with fewer groups. At last it loads the tags of one more cut into an empty cluster.
func archive(c *cluster) {
	place := filepath.Join(c.dir, "data", "archive")
	keep := func(ctx context.Context) {
		cmd := exec.CommandContext(ctx, c.binary, "archive", place, "--every", "300ms", "--base-every", "12s", "--addr", strings.Join(*c.addrs.Load(), ","))
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		out, err := cmd.CombinedOutput()
		c.observe("stays-up", ctx.Err() != nil, "verdict archive ended by itself: %v: %.1000s", err, out)
	}
	stop := beside(keep)
	defer func() { stop() }()
	began := record.Now()
	var times []time.Time
	c.awaitCut()
	for i := range 8 {
		nodes := c.busiestFirst()
		switch i % 4 {
		case 0:
			c.freeze(nodes[0])
			wait(0.8)
			c.thaw(nodes[0])
		case 1:
			c.partition(record.Cut, nodes[:2], nodes[2:])
			wait(1)
			c.heal(nodes[:2]...)
		case 2:
			c.run("move", "--all", "--from", nodes[1].name, "--no-wait")
			c.kill(nodes[0])
			stop()
			stop = beside(keep)
			c.restart(nodes[0])
		case 3:
			c.kill(nodes...)
			c.restart(nodes...)
		}
		pause := c.random.Float64()
		wait(pause)
		times = append(times, time.Now())
		wait(1.5 - pause)
	}
	c.judgeOnlyTruth(began)
	must(c.finishTwin())
	c.endSale()
	stop()
	c.random.Shuffle(len(times), func(i, j int) { times[i], times[j] = times[j], times[i] })

	peers := strings.Join(each(c.members, (*node).peer), ",")
	empty := func() {
		c.killProcesses(c.members...)
		for _, n := range c.members {
			c.wipe(n)
			must(os.RemoveAll(n.marks()))
		}
		c.start(c.members...)
	}
	for i, groups := range []int{c.record.Groups, c.record.Groups, 7} {
		empty()
		out := c.mustRun("restore", place, "--until", c.reachable(place, times[i]), "--groups", fmt.Sprint(groups), "--nodes", peers)
		c.ready(c.members...)
		regrouped := groups != c.record.Groups
		must(c.twin.ReadRestored(cutIn(out), times[i], regrouped))
		if !regrouped {
			c.expectNewIDs()
		}
	}
	empty()
	c.mustRun("init", "--groups", "3", "--nodes", peers)
	c.ready(c.members...)
	file := filepath.Join(c.dir, "data", "tags.jsonl")
	notes, err := command("sh", "-c", `"$0" restore "$1" --until "$2" --tag 'twin*' --tag "$3" 2>&1 >"$4"`, c.binary, place, c.reachable(place, times[3]), twin.HiddenTag, file)
	must(err)
	c.mustRun("load", file)
	must(c.twin.ReadLoaded(cutIn(notes), times[3]))
}

var namedCut = regexp.MustCompile(`to accept that, give --until (\S+Z)`)

// reachable returns what an operator gives as --until: that time or, if a fault has left no cut near it, the one that restore names.
func (c *cluster) reachable(place string, until time.Time) string {
	text := until.Format(time.RFC3339Nano)
	out, _ := exec.Command(c.binary, "restore", place, "--until", text, "--tag", "none").CombinedOutput()
	if named := namedCut.FindSubmatch(out); named != nil {
		return string(named[1])
	}
	return text
}

// awaitCut returns once the archive has a cut.
func (c *cluster) awaitCut() {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); wait(0.2) {
		if out, _ := c.run("status"); strings.Contains(out, "archive: the last cut") {
			return
		}
	}
	must(fmt.Errorf("the archive has no cut after a minute"))
}

// cutIn returns the time that restore has printed.
func cutIn(out string) time.Time {
	match := cutTime.FindStringSubmatch(out)
	if match == nil {
		must(fmt.Errorf("restore printed no time: %s", out))
	}
	at, err := time.Parse(time.RFC3339Nano, match[1])
	must(err)
	return at
}

// expectNewIDs checks that a restored cluster takes a new ID long before the default minute is over.
func (c *cluster) expectNewIDs() {
	_, err := c.run("set", "new", "id")
	for deadline := time.Now().Add(5 * time.Second); err != nil && time.Now().Before(deadline); wait(0.2) {
		_, err = c.run("set", "new", "id")
	}
	c.observe("id-lead", err == nil, "with an id-lead of 1 s, a new ID is still refused: %v", err)
}

// littleRoom also keeps the feed so short that subscribers lose their place in it.
func littleRoom(c *cluster) {
	c.env = []string{"VERDICT_MEMORY_LIMIT=24MiB", "VERDICT_FEED_SIZE=1MiB"}
}

// noRoom has another program fill the memory and free it again, while nodes fail. Only the twin's load goes on, since the sale's judge knows no OOM.
func noRoom(c *cluster) {
	c.endSale()
	for i := range 4 {
		c.run("bench", "--duration", "0", "--keys", "9000", "--value-size", "4000") // fails at the limit
		wait(1)
		nodes := c.pick()[:1+i%2]
		switch i {
		case 0:
			c.freeze(nodes...)
			wait(1.5)
			c.thaw(nodes...)
		case 2:
			c.kill(nodes...)
			c.wipe(nodes[0])
			c.restart(nodes...)
		case 3:
			nodes = c.members
			fallthrough
		default:
			c.kill(nodes...)
			c.restart(nodes...)
		}
		wait(2)
		c.mustRun("delete", "--match", "seat:*", "--yes")
		wait(1)
	}
}

// vouches is powerCuts with no operator: the nodes of a bare majority vouch for their own disks.
func vouches(c *cluster) {
	for _, n := range c.members {
		n.flags = append(n.flags, "--vouch-after", "1s")
	}
	for _, behind := range []int{0, 1, 2, 2} {
		began, nodes := record.Now(), c.pick()
		c.freeze(nodes[:behind]...)
		wait(1)
		c.kill(nodes...)
		c.restart(nodes[:3]...)
		wait(1.5)
		c.restart(nodes[3:]...)
		c.judgeOnlyTruth(began)
		wait(1)
	}
}

// manyClients has so many Go clients, in three zones, that nodes ask them for gaps between packets, and they choose homes.
func manyClients(c *cluster) {
	inZones(c)
	c.mix.GoClients = 144
}
