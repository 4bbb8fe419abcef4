package main

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

// upgrade takes a cluster of the earlier release to this one, back, and forward again, with faults while both serve.
// A node is killed during the first finalize. Afterwards the earlier release must refuse a folder, and sync marks must count.
func upgrade(c *cluster) {
	for _, release := range []string{c.binary, c.earlier, c.binary} {
		c.release = release
		nodes := c.pick()
		for i, n := range nodes {
			c.stop(n)
			c.restart(n)
			wait(0.4)
			c.faultInUpgrade(i, nodes)
		}
	}

	before, nodes := c.level(), c.pick()
	await := beside(func(context.Context) {
		command(c.binary, "upgrade", "finalize", "--timeout", "5s", "--addr", nodes[1].addr())
	})
	wait(0.06 * c.random.Float64())
	c.kill(nodes[0])
	c.restart(nodes[0])
	await()
	c.mustRun("upgrade", "finalize")
	c.observe("upgrade", c.level() > before, "finalize did not raise the level")
	wait(1.5)

	c.stop(nodes[0])
	c.release = c.earlier
	c.launchUnsure(nodes[0])
	c.observe("upgrade", nodes[0].endsWithin(servesWithin), "the earlier release runs on a folder of the new level")
	c.release = c.binary
	c.kill(nodes[:2]...)
	wait(1)
	c.killProcesses(nodes[2])
	c.restart(nodes[2])
	wait(1)
	c.restart(nodes[:2]...)
}

// faultInUpgrade strikes when the nodes up to index last have changed their release.
func (c *cluster) faultInUpgrade(last int, nodes []*node) {
	mixed := c.pick()
	switch last {
	case 1:
		c.kill(nodes[:2]...)
		wait(0.7)
		c.restart(nodes[:2]...)
	case 2:
		c.partition(record.Cut, mixed[:2], mixed[2:])
		wait(0.8)
		c.heal(mixed[:2]...)
	case 3:
		c.freeze(mixed[0])
		wait(0.7)
		c.thaw(mixed[0])
	}
	wait(0.7)
}

// level asks until status finds every group with a leader. It exits with 1 if it meets one that is being handed over.
func (c *cluster) level() int {
	out, err := c.run("status", "--json")
	for deadline := time.Now().Add(2 * time.Second); err != nil && time.Now().Before(deadline); {
		out, err = c.run("status", "--json")
	}
	must(err)
	var status struct{ Level int }
	must(json.Unmarshal([]byte(out), &status))
	return status.Level
}

// replicas shrinks every group to three replicas and grows it again: undisturbed, with a kill, and with a power cut.
func replicas(c *cluster) {
	for _, crashes := range []int{0, 1, 6} {
		for _, count := range []int{3, 5} {
			nodes := c.pick()
			set := []string{"config", "set", "replicas", fmt.Sprint(count)}
			await := beside(func(context.Context) { command(c.binary, append(set, "--addr", nodes[5].addr())...) })
			wait(0.05 + 0.3*c.random.Float64())
			c.kill(nodes[:crashes]...)
			wait(0.5)
			c.restart(nodes[:crashes]...)
			await()
			c.mustRun(set...)
			groups := c.groups()
			reached := groups != nil && !slices.ContainsFunc(groups, func(g groupStatus) bool { return len(g.Voters) != count })
			c.observe("move-finishes", reached, "not every group has %d voters after config set returned: %v", count, groups)
			wait(1)
		}
	}
}

// regroup returns a plan that restores a backup with so many groups, and asks the new cluster about every key and about old IDs.
func regroup(groups int) func(*cluster) {
	return func(c *cluster) {
		wait(2)
		before, backup := c.endSale(), filepath.Join(c.dir, "data", "backup")
		aboutLost, restored := c.backUpAndLose(before, backup)
		c.start(c.members...)
		c.record.FormerGroups = c.record.Groups
		c.mustRun("restore", backup, "--groups", fmt.Sprint(groups), "--nodes", strings.Join(each(c.members, (*node).peer), ","))
		restored()
		c.sellAfterRestore()
		c.askAgain(before, aboutLost)
	}
}
