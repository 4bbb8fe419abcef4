package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyhoe/verdict/audit/record"
)

// A rollback is a way for a node to lose its latest writes while its machine stays up. It is begun on a running
// node, which it may start again. The function that it returns takes the folder back, once the process has ended.
type rollback func(*cluster, *node) (takeBack func())

// rollbacksWithMark is how many of the first rollbacks let the node go on in a bare majority.
const rollbacksWithMark = 6

var rollbacks = []rollback{
	(*cluster).copyDisk,
	(*cluster).copyAllButLog,
	func(c *cluster, n *node) func() { return c.copyPart(n, ".") },
	func(c *cluster, n *node) func() { return c.copyPart(n, "log") },
	whileDown(func(c *cluster, n *node) func() { return c.copyPart(n, ".") }),
	whileDown(func(c *cluster, n *node) func() { return c.copyPart(n, "log") }),
	whileDown((*cluster).moveFolder),
	whileDown((*cluster).moveMachine),
	whileDown((*cluster).dropMarksFlag),
}

// whileDown begins a rollback between a kill of the process and its next start.
func whileDown(begin rollback) rollback {
	return func(c *cluster, n *node) func() {
		c.killProcesses(n)
		defer c.start(n)
		return begin(c, n)
	}
}

// copyPart copies the node's folder, or a volume in it, whether or not the node runs.
func (c *cluster) copyPart(n *node, part string) (putBack func()) {
	path, old := filepath.Join(c.folder(n), part), c.folder(n)+".part"
	command("cp", "-a", path, old) // fails if a running node removes a file, as an operator's copy would
	return func() {
		must(os.RemoveAll(path))
		must(os.Rename(old, path))
	}
}

// copyAllButLog is copyPart for the small files and the snapshots.
func (c *cluster) copyAllButLog(n *node) (putBack func()) {
	putAllBack, log, kept := c.copyPart(n, "."), filepath.Join(c.folder(n), "log"), c.folder(n)+".log"
	return func() {
		must(os.Rename(log, kept))
		putAllBack()
		must(os.RemoveAll(log))
		must(os.Rename(kept, log))
	}
}

// moveFolder has the node go on with a copy at another path. The original stays beside its sync mark.
func (c *cluster) moveFolder(n *node) (moveBack func()) {
	moved := c.folder(n) + ".moved"
	_, err := command("cp", "-a", c.folder(n), moved)
	must(err)
	n.path = moved
	return func() {
		c.wipe(n)
		n.path = ""
	}
}

// moveMachine is moveFolder to another machine.
func (c *cluster) moveMachine(n *node) (moveBack func()) {
	putBack := c.copyPart(n, ".")
	n.machine++
	return func() {
		putBack()
		n.machine--
	}
}

// dropMarksFlag has the node go on without a sync mark, so that its old one still fits a copy.
func (c *cluster) dropMarksFlag(n *node) (takeBack func()) {
	putBack := c.copyPart(n, ".")
	n.flags = []string{"--marks", "none"}
	return func() {
		putBack()
		n.flags = nil
	}
}

// copies lets three nodes acknowledge writes that two miss. One of the three is rolled back, and is left with those two for
// longer than the grace period. If they served, the writes would be lost. Every second time, all three are restarted twice.
// The two are cut off as early as possible, since a heartbeat would tell them how far the third had come.
func copies(c *cluster) {
	first := c.random.IntN(2)
	for i, begin := range rollbacks {
		nodes := c.pick()
		spoiled, missed, holders := nodes[0], nodes[1:3], nodes[3:]
		c.silence(missed[0])
		if i < rollbacksWithMark {
			c.silence(missed[1])
		}
		takeBack := begin(c, spoiled)
		c.ready(spoiled)
		c.silence(missed[1])
		wait(0.8)
		c.killProcesses(spoiled, holders[0], holders[1])
		takeBack()
		if i%2 == first {
			c.killProcesses(missed...)
			c.start(nodes[:3]...)
			c.killProcesses(nodes[:3]...)
			c.heal()
			c.start(nodes[:3]...)
		} else {
			c.heal()
			c.thaw(missed...)
			c.start(spoiled)
		}
		wait(2.2)
		c.restart(holders...)
		c.ready(nodes...)
		wait(0.5)
	}
}

// movedTogether moves two folders at once, while a third node is away. Their originals are then left with only that node.
func movedTogether(c *cluster) {
	nodes := c.pick()
	moved, missed, holders := nodes[:2], nodes[2], nodes[3:]
	c.silence(missed)
	c.killProcesses(moved...)
	moveFirstBack, moveSecondBack := c.moveFolder(moved[0]), c.moveFolder(moved[1])
	c.restart(moved...)
	wait(1)
	c.killProcesses(slices.Concat(moved, holders)...)
	moveFirstBack()
	moveSecondBack()
	c.heal()
	c.thaw(missed)
	c.start(moved...)
	wait(4)
	c.restart(holders...)
	c.ready(nodes...)
}

// silence freezes a node, and resets its peers' connections, so that no socket keeps their messages for it.
func (c *cluster) silence(n *node) {
	c.freeze(n)
	block(nil, nil)
	_, err := command("nft", fmt.Sprintf("add rule ip audit out ip daddr %s tcp dport 7500 reject with tcp reset", n.host()))
	must(err)
}

// jumbleWithMarks keeps a changing pair of nodes away, and kills the processes of the others. In each round one node is rolled back.
func jumbleWithMarks(c *cluster) {
	for _, i := range c.random.Perm(len(rollbacks)) {
		began, spoiled := record.Now(), c.pick()[0]
		takeBack := rollbacks[i](c, spoiled)
		var down []*node
		for step := range 8 {
			wait(0.6 * c.random.Float64())
			nodes := c.pick()
			victims := nodes[:c.random.IntN(4)]
			if step == 4 && !slices.Contains(victims, spoiled) {
				victims = append([]*node{spoiled}, victims...)
			}
			c.killProcesses(victims...)
			if step == 4 {
				takeBack()
			}
			block(nil, nil)
			c.heal()
			sides := c.pick()
			block(sides[:2], sides[2:])
			block(sides[2:], sides[:2])
			c.start(slices.DeleteFunc(down, func(n *node) bool { return slices.Contains(victims, n) })...)
			stay := c.random.IntN(1 + len(victims)/2)
			down = slices.Clone(victims[:stay])
			c.start(victims[stay:]...)
		}
		c.heal()
		c.restart(down...)
		c.ready(c.members...)
		c.judgeOnlyTruth(began)
		wait(0.5)
	}
}
