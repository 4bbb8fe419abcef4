package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

// export feeds an order database with verdict changes, which is killed twice, while nodes fail, replicas move and the power is cut.
func export(c *cluster) {
	stop := c.startExport("orders")
	defer func() { stop() }()
	for i := range 6 {
		nodes := c.busiestFirst()
		switch i {
		case 0:
			c.freeze(nodes[0])
			wait(1)
			c.thaw(nodes[0])
		case 1:
			c.partition(record.Cut, nodes[:1], nodes[1:])
			wait(1)
			c.heal(nodes[0])
		case 2:
			c.mustRun("move", "--all", "--from", nodes[0].name)
		case 3, 5:
			stop()
			c.kill(nodes[:i/2]...)
			stop = c.startExport("orders")
			c.restart(nodes[:i/2]...)
		case 4:
			c.observe("export", c.loadExport("orders").trimmed == 0, "changes were trimmed, though they fit the feed and most replicas had kept running")
			c.kill(nodes...)
			c.restart(nodes...)
		}
		wait(1.5)
	}
	sale := c.endSale()
	defer c.startExport("listing")()
	var orders, listing database
	agree := func() bool { return listing.listed == c.record.Groups && maps.Equal(orders.keys, listing.keys) }
	for deadline := time.Now().Add(servesWithin); !agree() && time.Now().Before(deadline); wait(0.2) {
		orders, listing = c.loadExport("orders"), c.loadExport("listing")
	}
	c.observe("export", agree(), "the keys, values and versions of the export, pools too, are not those of a new listing")
	c.observe("export", len(orders.gaps) == 0, "counters skipped a value: %.500s", fmt.Sprint(orders.gaps))
	sale.ReadExported(orders.keys)
}

// startExport appends the changes of the seats and their pools to a file, until it is killed.
func (c *cluster) startExport(name string) (kill func()) {
	path := filepath.Join(c.dir, name)
	out, err := os.OpenFile(path+".jsonl", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(err)
	return beside(func(ctx context.Context) {
		defer out.Close()
		cmd := exec.CommandContext(ctx, c.binary, "changes", "--match", fmt.Sprintf("{%c*", record.SeatTag), "--cursor-file", path+".cursor", "--addr", strings.Join(*c.addrs.Load(), ","))
		cmd.Stdout = out // a file, so that a restart goes on from a later cursor, with no new listing
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		err := cmd.Run()
		c.observe("stays-up", ctx.Err() != nil, "verdict changes ended by itself: %v", err)
	})
}

// A database is what a loader makes of the lines of verdict changes.
type database struct {
	keys            map[string]record.Change
	listed, trimmed int
	gaps            []record.Change // of a counter, to more than one above its highest value
}

func (c *cluster) loadExport(name string) database {
	text, err := os.ReadFile(filepath.Join(c.dir, name+".jsonl"))
	must(err)
	d, listing, highest := database{keys: map[string]record.Change{}}, map[int]bool{}, map[string]int{}
	for text := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		var line struct {
			record.Change
			Group int
		}
		must(json.Unmarshal(text, &line))
		switch line.Kind {
		case "trimmed":
			d.trimmed++
		case "listing":
			listing[line.Group] = true
			maps.DeleteFunc(d.keys, func(key string, _ record.Change) bool { return record.Group(key, c.record.Groups) == line.Group })
		case "listed":
			listing[line.Group] = false
			d.listed++
		case "set":
			d.keys[line.Key] = line.Change
			count, _ := strconv.Atoi(line.Value) // 0 for a seat
			if count > highest[line.Key]+1 && !listing[line.Group] {
				d.gaps = append(d.gaps, line.Change)
			}
			highest[line.Key] = max(highest[line.Key], count)
		default:
			delete(d.keys, line.Key)
		}
	}
	return d
}

// liveBackups takes backups in mid-sale: undisturbed, as a leader freezes or dies, and while one is cut off and deposed.
// Each is then restored, and read after a power cut that comes as soon as restore has returned.
func liveBackups(c *cluster) {
	var taken []record.Span
	file := func(i int) string { return filepath.Join(c.dir, "data", fmt.Sprint("backup", i)) }
	backUp := func(context.Context) {
		began := record.Now()
		_, err := command(c.binary, "backup", file(len(taken)), "--addr", strings.Join(*c.addrs.Load(), ","))
		c.observe("serves", err == nil, "a backup failed, though a majority served: %v", err)
		if err == nil {
			taken = append(taken, record.Span{Start: began, End: record.Now()})
		}
	}
	beside(backUp)()

	nodes := c.busiestFirst()
	c.freeze(nodes[0])
	await := beside(backUp)
	wait(1)
	c.thaw(nodes[0])
	await()
	wait(1)

	nodes = c.busiestFirst()
	c.partition(record.Cut, nodes[:2], nodes[2:])
	wait(0.3)
	beside(backUp)()
	c.heal(nodes[:2]...)
	wait(1.5)

	nodes = c.busiestFirst()
	await = beside(backUp)
	wait(0.05 * c.random.Float64())
	c.kill(nodes[0])
	await()
	c.restart(nodes[0])

	sale := c.endSale()
	for i, span := range taken {
		c.kill(c.members...)
		for _, n := range c.members {
			c.wipe(n)
		}
		c.start(c.members...)
		c.mustRun("restore", file(i), "--nodes", strings.Join(each(c.members, (*node).peer), ","))
		c.kill(c.members...)
		c.restart(c.members...)
		must(sale.ReadRestored(span))
	}
}
