package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyhoe/verdict/internal/storage/syncmark"
)

// A Node is one member of a Cluster, across all the processes that run it.
type Node struct {
	Name              string
	Zone              string // see Config.Zones
	Addr, Peer, Admin string // where it listens: RESP, other nodes, HTTP
	AdvertisedAddr    string // see Config.Advertise
	AdvertisedPeer    string
	Data              string // its data folder
	Binary            string // the verdict command of its next start; by default, the cluster's
	Log               string // the file that all its processes write to

	cluster *Cluster

	mu      sync.Mutex
	process *os.Process   // the latest
	exited  chan struct{} // closed once that has been reaped
	exit    error         // how it ended
	state   State
	spent   float64 // CPU seconds of the processes that have ended

	syncDelay atomic.Int64 // a time.Duration; see SlowDisk
}

// State is what a node's process is doing.
type State uint8

// The states of a node.
const (
	Down State = iota
	Running
	Paused
)

func (s State) String() string { return [...]string{"down", "running", "paused"}[s] }

// State returns the node's state. A signal from elsewhere can make it Down, but not Paused.
func (n *Node) State() State {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.state
}

// PID returns the ID of the node's latest process.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process.Pid
}

// Exited returns a channel that is closed when the node's latest process has ended.
func (n *Node) Exited() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.exited
}

// ExitError returns how the node's latest process ended: nil if it did so
// gracefully, or has not yet.
func (n *Node) ExitError() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.exit
}

// ExitRemoved is the exit status of a node that has been removed from its cluster, or replaced.
const ExitRemoved = 5

// Removed reports whether the node's latest process ended with [ExitRemoved].
func (n *Node) Removed() bool {
	exit, ok := errors.AsType[*exec.ExitError](n.ExitError())
	return ok && exit.ExitCode() == ExitRemoved
}

// joinHints is how many peers a node is told of: enough that one is up whenever
// the cluster works, and few enough for a command line.
const joinHints = 8

// Argv returns the command that restarts the node, even with an empty folder.
func (n *Node) Argv() []string {
	var peers []string
	for _, other := range n.cluster.Nodes() {
		if other != n && len(peers) < joinHints {
			peers = append(peers, other.AdvertisedPeer)
		}
	}
	if len(peers) == 0 {
		return n.serveArgv()
	}
	return append(n.serveArgv(), "--join", strings.Join(peers, ","))
}

// leastMemory is a node's share of the machine, however many there are.
const leastMemory = 128 << 20

func (n *Node) serveArgv() []string {
	cfg := &n.cluster.cfg
	argv := []string{
		cmp.Or(n.Binary, cfg.NodeBinary, cfg.Binary), "serve", "--name", n.Name, "--data", n.Data,
		"--addr", n.Addr, "--peer", n.Peer, "--admin", n.Admin,
	}
	if n.cluster.name != "" { // an older layout lacks it
		argv = append(argv, "--cluster", n.cluster.name)
	}
	if n.Zone != "" {
		argv = append(argv, "--zone", n.Zone)
	}
	if cfg.Memory != 0 {
		argv = append(argv, "--process-memory", fmt.Sprint(max(cfg.Memory/int64(cfg.Nodes), leastMemory)>>20, "MiB"))
	}
	if n.AdvertisedAddr != n.Addr {
		argv = append(argv, "--advertise-addr", n.AdvertisedAddr)
	}
	if n.AdvertisedPeer != n.Peer {
		argv = append(argv, "--advertise-peer", n.AdvertisedPeer)
	}
	for _, name := range slices.Sorted(maps.Keys(n.cluster.chosen)) {
		argv = append(argv, "--"+name, n.cluster.chosen[name].String())
	}
	return slices.Concat(argv, n.cluster.keys.serveFlags, cfg.ServeFlags)
}

// Start starts a node that is down. It does not wait; see [Node.WaitReady].
func (n *Node) Start() error { return n.launch(n.Argv()) }

func (n *Node) launch(argv []string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.state != Down {
		return fmt.Errorf("%s is already %s", n.Name, n.state)
	}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = n.cluster.nodeEnv(), log, log
	n.cluster.reaper.adopt(cmd)
	if err := n.startProcess(cmd); err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	n.process, n.exited, n.exit, n.state = cmd.Process, make(chan struct{}), nil, Running
	go n.reap(cmd)
	return nil
}

func (n *Node) reap(cmd *exec.Cmd) {
	err := cmd.Wait()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.state, n.exit = Down, err
	n.spent += (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()
	close(n.exited)
}

// signal does nothing to a node that is down.
func (n *Node) signal(sig syscall.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.state == Down || n.process.Signal(sig) != nil {
		return
	}
	switch sig {
	case syscall.SIGSTOP:
		n.state = Paused
	case syscall.SIGCONT:
		n.state = Running
	}
}

// Pause freezes the node. Its connections stay open and fall silent. It waits
// for every thread to stop: on a busy machine some run on long after the signal.
func (n *Node) Pause() {
	n.signal(syscall.SIGSTOP)
	n.mu.Lock()
	process := n.process
	n.mu.Unlock()
	for n.State() == Paused && running(process.Pid) {
		time.Sleep(100 * time.Microsecond)
	}
}

// Resume wakes a paused node.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

// Kill crashes the node as if with its machine, and waits until it is gone.
func (n *Node) Kill() { Kill(n) }

// Kill is [KillProcesses] as if the machines had gone down too, so the nodes lose their sync marks.
func Kill(nodes ...*Node) {
	KillProcesses(nodes...)
	for _, n := range nodes {
		os.Remove(n.SyncMark()) // it may have none
	}
}

// SyncMark returns the file of the node's sync mark.
func (n *Node) SyncMark() string { return syncmark.Path(syncmark.DefaultPlace, n.Data) }

// KillProcesses crashes nodes all at once, and waits until they are gone. They keep their sync marks.
func KillProcesses(nodes ...*Node) {
	for _, n := range nodes {
		n.signal(syscall.SIGKILL)
	}
	for _, n := range nodes {
		if n.State() != Down {
			<-n.Exited()
		}
	}
}

// Stop asks the node to shut down gracefully, and returns how it ended. If ctx
// ends first, Stop kills it.
func (n *Node) Stop(ctx context.Context) error {
	if n.State() == Down {
		return nil
	}
	n.signal(syscall.SIGTERM)
	n.Resume()
	select {
	case <-n.Exited():
		return n.ExitError()
	case <-ctx.Done():
		n.Kill()
		return fmt.Errorf("%s did not stop gracefully and was killed: %w", n.Name, ctx.Err())
	}
}

// Restart crashes the node if it is up, drops its sync mark, and starts it again.
func (n *Node) Restart() error {
	n.Kill()
	return n.Start()
}

// Wipe crashes the node if it is up, and deletes its data. It stays down.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.Data)
}

// Tail returns the last lines of the node's output.
func (n *Node) Tail(lines int) string {
	text, err := os.ReadFile(n.Log)
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}
