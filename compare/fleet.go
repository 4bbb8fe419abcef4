package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/netns"
)

const machineCount = 5

// A fleet is the machines of one trial, and the network between them.
type fleet struct {
	machines []*machine
	network  *netns.Network
}

func newFleet(dir string) (f fleet, err error) {
	f.network, err = netns.New()
	if err != nil {
		return f, err
	}
	for i := range machineCount {
		name := fmt.Sprint("n", i+1)
		m := &machine{name: name, dir: filepath.Join(dir, name)}
		m.host, err = f.network.Add()
		if err != nil {
			return f, err
		}
		if err := os.MkdirAll(m.dir, 0o755); err != nil {
			return f, err
		}
		f.machines = append(f.machines, m)
	}
	return f, nil
}

func (f fleet) close() {
	for _, m := range f.machines {
		m.kill()
	}
}

func (f fleet) addrs(port int) (addrs []string) {
	for _, m := range f.machines {
		addrs = append(addrs, m.addr(port))
	}
	return addrs
}

func (f fleet) machineAt(addr string) (*machine, error) {
	for _, m := range f.machines {
		if strings.HasPrefix(addr, m.host.IP+":") {
			return m, nil
		}
	}
	return nil, fmt.Errorf("no machine has the address %q", addr)
}

// cpuSeconds returns what the running servers have used so far.
func (f fleet) cpuSeconds() (sum float64) {
	for _, m := range f.machines {
		for _, cmd := range m.servers {
			sum += local.ProcessUsage(cmd.Process.Pid).CPUSeconds
		}
	}
	return sum
}

// logEnds returns the end of each machine's log.
func (f fleet) logEnds() (text string) {
	for _, m := range f.machines {
		log, _ := os.ReadFile(m.logFile()) // absent if nothing was started
		text += fmt.Sprintf("\n%s: ...%s", m.name, log[max(0, len(log)-300):])
	}
	return text
}

// beginFault begins a fault, and returns what ends it. Clients still reach a machine that is cut off.
func (f fleet) beginFault(kind string, victim *machine) (heal func() error, err error) {
	switch kind {
	case kill:
		return victim.kill(), nil
	case freeze:
		victim.signal(syscall.SIGSTOP)
		return func() error { victim.signal(syscall.SIGCONT); return nil }, nil
	}
	var links []netns.Link
	for _, m := range f.machines {
		if m != victim {
			links = append(links, netns.Link{From: m.host, To: victim.host}, netns.Link{From: victim.host, To: m.host})
		}
	}
	return f.network.Cut(links)
}
