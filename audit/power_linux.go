package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tallyhoe/verdict/audit/record"
)

// mountDisk gives the node a file system of its own, which only this program and its children see.
// For power cuts, its image lies in a second file system, whose page cache stands for the drive's own cache.
// A write with O_DIRECT gets only that far, and a sync takes it further.
func (c *cluster) mountDisk(n *node) {
	path := filepath.Join(c.dir, "data", fmt.Sprint("disk", n.number))
	if c.unsynced {
		c.newFileSystem(path, "5G")
		n.drive, path = path, filepath.Join(path, "disk")
	}
	c.newFileSystem(path, "4G")
	n.disk = path
	n.syncDrive()
}

func (c *cluster) newFileSystem(path, size string) {
	must(os.MkdirAll(path, 0o755))
	_, err := command("sh", "-c", `truncate -s "$1" "$0.img" && mkfs.ext4 -q "$0.img" && mount -o loop "$0.img" "$0"`, path, size)
	must(err)
	c.undo = append(c.undo, func() { command("umount", "--lazy", path) })
}

// syncDrive lets what this program has done to the node's files outlast a power cut.
func (n *node) syncDrive() {
	if n.drive != "" {
		_, err := command("sync", "--file-system", n.disk, n.drive)
		must(err)
	}
}

// shutDown makes every further write to a file system fail, and drops what was not synced.
func shutDown(disk string) {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, and its flag
	root, err := os.Open(disk)
	must(err)
	defer root.Close()
	must(unix.IoctlSetPointerInt(int(root.Fd()), shutdown, noLogFlush))
}

// remount mounts the disks of nodes that are down again.
func (c *cluster) remount(nodes ...*node) {
	wait(0.5) // for a node's second process to end
	for _, n := range nodes {
		script := `umount "$0" && mount -o loop "$0.img" "$0"`
		if n.drive != "" { // a loop device lets go of its image a moment after the unmount
			script = `umount "$0" && timeout 20 sh -c 'until umount "$0"; do sleep 0.05; done' "$1" && mount -o loop "$1.img" "$1" && mount -o loop "$0.img" "$0"`
		}
		_, err := command("sh", "-c", script, n.disk, n.drive)
		must(err)
	}
}

// cutDisksPower is killProcesses, and the nodes' file systems and drives also drop what was not synced.
func (c *cluster) cutDisksPower(nodes ...*node) {
	c.mark(record.Down, nodes...)
	signalAll(syscall.SIGSTOP, nodes)
	for _, n := range nodes {
		awaitStop(n.cmd.Process.Pid)
	}
	for _, n := range nodes {
		n.doomed.Store(true)
		shutDown(n.drive)
	}
	for _, n := range nodes {
		shutDown(n.disk)
	}
	c.killProcesses(nodes...)
	c.remount(nodes...)
}

// awaitStop returns once SIGSTOP has taken hold of the process, or that has ended. Until then it could
// see its disk fail, which is another fault than a power cut. It waits for one thread only, so that syncs are still cut short.
func awaitStop(pid int) {
	stopped := func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && (stat.State == "T" || stat.State == "Z")
	}
	for {
		if threads, err := procfs.AllThreads(pid); err != nil || len(threads) == 0 || slices.ContainsFunc(threads, stopped) {
			return
		}
		wait(0.001)
	}
}

func withDrives(c *cluster) {
	shortGrace(c)
	c.unsynced = true
}

// unsynced cuts the power so that the disks drop what was not synced: of all nodes, of a majority while the
// others are behind, of two, and of one. At last only the disks of a bare majority lose it, and the sync marks stay.
func unsynced(c *cluster) {
	for _, cut := range []struct{ nodes, behind int }{{5, 0}, {3, 2}, {2, 0}, {5, 0}, {1, 0}} {
		nodes := c.pick()
		behind := nodes[cut.nodes:][:cut.behind]
		c.freeze(behind...)
		wait(0.7)
		c.kill(nodes[:cut.nodes]...)
		c.thaw(behind...)
		c.restart(nodes[:cut.nodes]...)
		wait(1)
	}
	nodes := c.pick()
	c.kill(nodes[3:]...)
	for _, count := range []int{1, 3} {
		wait(1)
		c.cutDisksPower(nodes[:count]...)
		c.restartInBareMajority(nodes[:count], nodes[3])
	}
	wait(1)
	c.restart(nodes[3:]...)
}

// unsyncedSnapshots cuts the power of all nodes while a bulk load makes them write snapshots and drop logs: as they
// serve, as one catches up, and just after their processes were restarted on what they had not synced.
func unsyncedSnapshots(c *cluster) {
	c.record.Overloaded = true
	began := record.Now()
	stock := strings.Fields("bench --duration 0 --keys 4000 --value-size 4000 --addr " + strings.Join(*c.addrs.Load(), ","))
	stop := beside(func(ctx context.Context) {
		for ; ctx.Err() == nil; wait(0.3) {
			exec.CommandContext(ctx, c.binary, stock...).Run() // fails in an outage
		}
	})
	defer stop()
	for i := range 6 {
		nodes := c.pick()
		switch i % 3 {
		case 0:
			wait(2)
		case 1:
			c.kill(nodes[0])
			wait(3)
			c.start(nodes[0])
		case 2:
			wait(1.5)
			c.killProcesses(nodes...)
			c.start(nodes...)
		}
		wait(c.random.Float64())
		c.kill(nodes...)
		c.restart(nodes...)
	}
	c.judgeOnlyTruth(began)
}
