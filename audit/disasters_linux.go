package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhoe/verdict/audit/load"
	"github.com/tallyhoe/verdict/audit/record"
)

// fill takes up the node's disk, but for so many bytes.
func (c *cluster) fill(n *node, free int64) {
	take := func(name string, size int64) error {
		file, err := os.Create(filepath.Join(n.disk, name))
		must(err)
		defer file.Close()
		return unix.Fallocate(int(file.Fd()), 0, 0, size)
	}
	must(take("room", free))
	take("filler", 8<<30) // fails once it has taken all
	must(os.Remove(filepath.Join(n.disk, "room")))
	_, err := command("sync", "--file-system", n.disk)
	must(err)
}

func (c *cluster) makeRoom(nodes ...*node) {
	for _, n := range nodes {
		must(os.RemoveAll(filepath.Join(n.disk, "filler")))
	}
}

// failDisk shuts the node's file system down. Every write then fails, and what was not synced is gone.
func (c *cluster) failDisk(n *node) {
	c.mark(record.Stalled, n)
	shutDown(n.disk)
}

// failedDisk fills every disk but for 400 MiB, and then a leader's fails. It is mended only after the others have had to serve without it.
func failedDisk(c *cluster) {
	for _, n := range c.members {
		c.fill(n, 400<<20)
	}
	wait(3)
	for range 2 {
		nodes := c.leaderFirst()
		c.failDisk(nodes[0])
		wait(0.5)
		must(c.load.Probe(nodes[1].addr(), servesWithin))
		must(c.load.Probe(nodes[0].addr(), servesWithin))
		c.kill(nodes[0])
		c.remount(nodes[0])
		c.restart(nodes[0])
		wait(2)
	}
}

// endSale settles the sale's writes, and lets every replica learn of them. No loss can then excuse a wrong answer about them.
// It returns the sale, to be finished again after the loss.
func (c *cluster) endSale() *load.Recorder {
	sale := c.load
	c.load = nil
	must(sale.Finish())
	wait(2)
	return sale
}

// sellAfterLoss starts a sale that needs no request IDs, since new ones get EXPIRED for a minute.
func (c *cluster) sellAfterLoss() {
	mix := c.mix
	mix.LogsOnly = true
	var err error
	c.load, err = load.Start(c.record, func() []string { return *c.addrs.Load() }, mix)
	must(err)
}

// beginLoss notes that writes may be lost from now on. The function that it returns notes the end of the recovery.
func (c *cluster) beginLoss() (end func()) {
	i := len(c.record.Losses)
	c.record.Losses = append(c.record.Losses, record.Span{Start: record.Now(), End: record.Now() + time.Hour})
	return func() { c.record.Losses[i].End = record.Now() }
}

// askAgain ends the sale after a loss, and asks about the writes from before it: those that were kept, and those that were lost.
func (c *cluster) askAgain(before *load.Recorder, aboutLost func() error) {
	c.endSale()
	must(errors.Join(aboutLost(), before.Finish()))
}

// splitVoters returns group 0's leader with two more of its voters, and its other two. It moves the placement group off the three.
func (c *cluster) splitVoters() (three, two []*node) {
	var status struct{ Placement groupStatus }
	must(json.Unmarshal([]byte(c.mustRun("status", "--json")), &status))
	data, placed := c.groups()[0].Voters, status.Placement.Voters
	voters := slices.DeleteFunc(c.leaderFirst(), func(n *node) bool { return !slices.Contains(data, n.name) })
	three, two = voters[:3], voters[3:]
	free := slices.DeleteFunc(c.pick(), func(n *node) bool { return slices.Contains(placed, n.name) || slices.Contains(three, n) })
	for _, n := range three {
		if slices.Contains(placed, n.name) {
			c.mustRun("move", "--group", "placement", "--from", n.name, "--to", free[0].name)
			free = free[1:]
		}
	}
	return three, two
}

// recoverTwice loses a majority of the data group, with some writes. The survivors' disks stall, so that the first lossy
// recovery does not finish, and the operator runs another while the sale goes on. A third finishes it, or finds nothing to do.
func recoverTwice(c *cluster) {
	wait(2)
	gone, survivors := c.splitVoters()
	others := slices.DeleteFunc(c.pick(), func(n *node) bool { return slices.Contains(gone, n) })
	before := c.endSale()
	c.partition(record.Cut, others, gone)
	aboutLost, err := before.WriteToLose(gone[0].addr())
	must(err)
	recovered := c.beginLoss()
	c.kill(gone...)
	c.heal(others...)
	wait(2)

	for _, n := range survivors {
		_, err := command("fsfreeze", "--freeze", n.disk)
		must(err)
	}
	goneFlag := "--gone=" + gone[0].name + "," + gone[1].name + "," + gone[2].name
	recoverGroup := func(timeout string) {
		command(c.binary, "recover", "--yes", "--accept-data-loss", goneFlag, "--timeout", timeout, "--addr", survivors[0].addr())
	}
	recoverGroup("8s")
	awaitSecond := beside(func(context.Context) { recoverGroup("20s") })
	defer awaitSecond()
	wait(1.5)
	c.resumeDisks(survivors[0])
	c.sendTo(survivors...)
	c.sellAfterLoss()
	wait(3)
	c.resumeDisks(survivors[1])
	awaitSecond()
	wait(2)

	recoverGroup("20s")
	c.mustRun("status") // which fails unless every group has a leader
	recovered()
	c.wipe(gone[0]) // the other two return with their old replicas
	c.restart(gone...)
	wait(2)
	c.askAgain(before, aboutLost)
}

// restore takes a backup, and loses the cluster with some later writes. The first restore meets full disks.
// The operator makes room, gives the first node that has ended a new disk, tries init, and restores again if that refuses.
func restore(c *cluster) {
	wait(2)
	before, backup := c.endSale(), filepath.Join(c.dir, "data", "backup")
	aboutLost, restored := c.backUpAndLose(before, backup)
	for _, n := range c.members { // before the nodes take their reserves, which would hold the backup
		c.fill(n, 128<<10) // enough to begin, but not for the backup
	}
	c.start(c.members...)
	for _, n := range c.members {
		n.doomed.Store(true)
	}
	peers := strings.Join(each(c.members, (*node).peer), ",")
	if _, err := c.run("restore", backup, "--nodes", peers, "--timeout", "20s"); err == nil {
		must(errors.New("restore succeeded on full disks"))
	}
	wait(4) // for a node that has failed to end
	c.makeRoom(c.members...)
	wiped := false
	for _, n := range c.members {
		if n.endsWithin(10 * time.Millisecond) {
			if !wiped {
				c.wipe(n)
			}
			wiped = true
			c.start(n)
		}
		n.doomed.Store(false)
	}
	if _, err := c.run("init", "--groups", "16", "--nodes", peers); err != nil {
		c.mustRun("restore", backup, "--nodes", peers, "--timeout", "20s")
	}
	restored()
	c.sellAfterRestore()
	c.askAgain(before, aboutLost)
}

// backUpAndLose takes a backup, makes some more writes, and leaves every node down with an empty folder.
func (c *cluster) backUpAndLose(before *load.Recorder, backup string) (aboutLost func() error, restored func()) {
	c.mustRun("backup", backup)
	aboutLost, err := before.WriteToLose(c.members[0].addr())
	must(err)
	restored = c.beginLoss()
	c.kill(c.members...)
	for _, n := range c.members {
		c.wipe(n)
	}
	return aboutLost, restored
}

// sellAfterRestore runs a sale on a restored cluster, through a power cut.
func (c *cluster) sellAfterRestore() {
	c.ready(c.members...)
	c.stopProxies() // each stays with the first cluster that it finds
	c.startProxies(len(c.record.Proxies))
	c.sellAfterLoss()
	wait(2)
	c.kill(c.members...)
	c.restart(c.members...)
	wait(2)
}

// emptyFolders cuts the power while only three nodes have the latest writes. Those three start on empty folders by mistake,
// and then on their own. The operator empties a folder if its node says so, but not the last.
func emptyFolders(c *cluster) {
	nodes := c.pick()
	missed, holders := nodes[:2], nodes[2:]
	c.kill(missed...)
	wait(2)
	c.kill(holders...)
	for _, n := range holders {
		must(os.Rename(c.folder(n), c.folder(n)+".own"))
	}
	c.start(missed...)
	c.launchUnsure(holders...)
	wait(5)
	c.kill(holders...)
	for _, n := range holders {
		c.wipe(n)
		must(os.Rename(c.folder(n)+".own", c.folder(n)))
	}
	c.launchUnsure(holders...)
	wait(3)
	refused := slices.DeleteFunc(slices.Clone(holders), func(n *node) bool { return !n.endsWithin(10 * time.Millisecond) })
	c.observe("disks-kept", len(refused) < len(holders), "every folder that has the latest writes was refused, though no disk had been touched")
	if len(refused) == len(holders) {
		must(errors.New("only a lossy recovery is left"))
	}
	for _, n := range holders {
		n.doomed.Store(false)
	}
	for _, n := range refused {
		c.wipe(n)
	}
	c.start(refused...)
	c.ready(nodes...)
	must(c.load.Probe(missed[0].addr(), servesWithin))
}

// launchUnsure starts nodes that may be refused, or kept waiting. They count as down until they are ready.
func (c *cluster) launchUnsure(nodes ...*node) {
	c.launch(nodes...)
	for _, n := range nodes {
		n.doomed.Store(true)
	}
}
