package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/audit/load"
	"github.com/tallyhoe/verdict/audit/record"
)

// narrowLimit is for work that takes links of 100 Mbit/s about 16 s.
const narrowLimit = 45 * time.Second

// calm says that nothing fails, so that no leader may fall, until the function that it returns is called.
func (c *cluster) calm() (end func()) {
	start := record.Now()
	return func() { c.record.Calms = append(c.record.Calms, record.Span{Start: start, End: record.Now()}) }
}

// largeValues writes values of 1 MiB and reads replies of up to 60, at every node: without a fault, and then through the leader's death.
func largeValues(c *cluster) {
	c.watchdog()
	section, nodes := c.load.Section(0), c.leaderFirst()
	for key := range 4 {
		c.load.Demand(nodes[0].addr(), servesWithin, c.load.LargeWrite(section, key, 1, 1<<20))
	}
	end := c.calm()
	lasting(15, func(ctx context.Context) { must(c.load.ReadLarge(ctx, section, each(nodes, (*node).addr))) })
	end()
	nodes = c.leaderFirst()
	var err error
	stop := beside(func(ctx context.Context) { err = c.load.ReadLarge(ctx, section, each(nodes[1:], (*node).addr)) })
	wait(2)
	c.kill(nodes[0])
	wait(3)
	stop()
	must(err)
	c.restart(nodes[0])
}

// seatMaps sends bursts of 7,200 seat maps of 40 kB to nodes that forward them to one leader. Nothing fails.
func seatMaps(c *cluster) {
	c.watchdog()
	section := c.load.Section(0)
	defer c.calm()()
	for range 4 {
		nodes := c.leaderFirst()
		c.load.Demand(nodes[0].addr(), servesWithin, c.load.LargeWrite(section, 0, 100, 400))
		must(c.load.ReadAtOnce(load.LargeRead(section, 100, 100), 300, each(nodes[1:], (*node).addr)))
		wait(2)
	}
}

// narrow lets each node take in 100 Mbit/s from its peers, behind a queue of 40 ms, until the function that it returns is called.
func (c *cluster) narrow() (widen func()) {
	script := []string{"tc qdisc add dev lo root handle 1: htb"}
	for _, n := range c.members {
		script = append(script,
			fmt.Sprintf("tc class add dev lo parent 1: classid 1:%d htb rate 100mbit burst 128k cburst 128k quantum 65536", n.number),
			fmt.Sprintf("tc qdisc add dev lo parent 1:%d bfifo limit 500k", n.number),
			fmt.Sprintf("tc filter add dev lo parent 1: protocol ip u32 match ip dst %s match ip dport 7500 0xffff classid 1:%d", n.host(), n.number))
	}
	widen = func() { command("tc", "qdisc", "del", "dev", "lo", "root") }
	c.undo = append(c.undo, widen)
	_, err := command("sh", "-c", strings.Join(script, " && "))
	must(err)
	return widen
}

// narrowBurst sends each of three nodes one value of 1 MiB for each group, once, on narrow links.
func narrowBurst(c *cluster) {
	c.watchdog()
	defer c.narrow()()
	wait(2)
	c.mark(record.Slow, c.members...) // the links are full, so no answer can be prompt
	var writers sync.WaitGroup
	for _, n := range c.members {
		for group := range c.record.Groups {
			writers.Go(func() { c.load.Demand(n.addr(), narrowLimit, c.load.LargeWrite(c.load.Section(group), 0, 1, 1<<20)) })
		}
	}
	wait(1)
	err := c.load.Probe(c.members[0].addr(), narrowLimit)
	writers.Wait()
	must(err)
	wait(2)
	c.mark("", c.members...)
}

// narrowBehind cuts one node of three off while 192 MiB are written. It returns on a narrow link as another dies, so that every group needs it.
func narrowBehind(c *cluster) {
	c.watchdog()
	nodes := c.pick()
	behind, survivor, victim := nodes[0], nodes[1], nodes[2]
	c.partition(record.Cut, nodes[:1], nodes[1:])
	wait(1)
	writer := c.load.Caller(survivor.addr())
	defer writer.HangUp()
	for group := range c.record.Groups {
		section := c.load.Section(group)
		for first := 0; first < 96; first += 8 {
			if !writer.Demand(servesWithin, c.load.LargeWrite(section, first, 8, 64<<10)) {
				return
			}
		}
	}
	wait(1)
	widen := c.narrow()
	defer widen()
	c.kill(victim)
	c.heal()
	c.mark(record.Slow, behind)
	must(c.load.Probe(survivor.addr(), narrowLimit))
	c.mark("", behind)
	widen()
	c.restart(victim)
}

// coldMove cuts the power while every group has a learner. Writes of 3 MiB wait at a bare majority, and then the others return.
func coldMove(c *cluster) {
	c.watchdog()
	c.mustRun("pause")
	wait(0.5)
	for g, group := range c.noteMembers() {
		spare := c.members[slices.IndexFunc(c.members, func(n *node) bool { return !slices.Contains(group.Voters, n.name) })]
		c.observe("move-finishes", c.load.AddLearner(g, spare.name), "group %d did not take %s as a learner", g, spare.name)
	}
	wait(1)
	for g, group := range c.noteMembers()[:2] {
		var early, late []*node // the late ones are voters, and have the shortest logs
		for _, n := range c.pick() {
			if len(late) < 2 && slices.Contains(group.Voters, n.name) {
				late = append(late, n)
			} else {
				early = append(early, n)
			}
		}
		c.kill(late...)
		wait(1)
		c.kill(early...)
		c.start(early...)
		wait(1)
		var writers sync.WaitGroup
		for _, n := range early {
			writers.Go(func() { c.load.Demand(n.addr(), servesWithin, c.load.LargeWrite(c.load.Section(g), 0, 3, 1<<20)) })
		}
		wait(1)
		err := catch(func() { c.start(late...) })
		writers.Wait()
		must(err)
		must(c.load.Probe(early[0].addr(), servesWithin))
		c.ready(c.members...)
		wait(2)
	}
	c.noteMembers()
}
