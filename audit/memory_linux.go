package main

import (
	"fmt"
	"maps"
	"os"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

// In MiB.
const (
	connectionMemory = 1024 // for connections and logs, as docs/operations.md asks
	watchdogMemory   = 2560 // of one node, in the plans that set a bound
)

// A usage is a node's resident memory in MiB.
type usage struct{ now, peak, fatal int64 }

// watch follows a process's memory until it ends. It kills one that passes its fatal size.
func (c *cluster) watch(name string, p *os.Process, exited chan struct{}) {
	for tick := time.Tick(25 * time.Millisecond); ; {
		select {
		case <-exited:
			return
		case <-tick:
		}
		var size, pages int64
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", p.Pid))
		fmt.Sscan(string(text), &size, &pages)
		c.mu.Lock()
		u := c.memory[name]
		u.now = pages * int64(os.Getpagesize()) >> 20
		u.peak = max(u.peak, u.now)
		c.memory[name] = u
		c.mu.Unlock()
		if u.fatal != 0 && u.now > u.fatal {
			p.Kill()
			c.observe("memory", false, "the watchdog killed %s at %d MiB", name, u.now)
			return
		}
	}
}

// watchdog has every member killed that grows beyond watchdogMemory from now on, so that a plan cannot exhaust the machine.
func (c *cluster) watchdog() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.members {
		u := c.memory[n.name]
		u.peak, u.fatal = u.now, watchdogMemory
		c.memory[n.name] = u
	}
}

// boundMemory holds each member to the room for connections, beyond what it has now, until the function that it returns is called.
func (c *cluster) boundMemory(during string) (end func()) {
	c.watchdog()
	c.mu.Lock()
	defer c.mu.Unlock()
	before := maps.Clone(c.memory)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, n := range c.members {
			grown := c.memory[n.name].peak - before[n.name].now
			c.record.Measures = append(c.record.Measures, record.Measure{Check: "memory", What: "MiB by which " + n.name + " grew " + during, Value: grown, Limit: connectionMemory})
		}
	}
}
