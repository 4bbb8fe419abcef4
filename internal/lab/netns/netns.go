// Package netns gives processes on one Linux machine a network of their own, in
// which packets can be dropped, delayed and rate-limited below the kernel's TCP.
//
// Each host is a network namespace, joined by a veth pair to the namespace of
// this process, which routes between them. All addresses are in 127.77.0.0/16,
// and no route leads outside. Packets stay in the kernel, except on a link that
// has delay or loss. Traffic between this process and a host is never cut,
// delayed or dropped. The package needs the ip and tc commands of iproute2.
package netns

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
)

// MaxHosts is the most hosts that a Network can have.
const MaxHosts = 250

// A Network is a set of hosts. A process can have one at a time, and only after
// [Isolate]. Its methods must not overlap.
type Network struct {
	hosts  []*Host
	relays map[Link]*relay
}

// A Host is one network namespace.
type Host struct {
	IP        string
	port      string // the router's end of the veth pair
	namespace *os.File
}

// New returns a network with no hosts yet.
func New() (*Network, error) {
	if err := Init(); err != nil {
		return nil, err
	}
	return &Network{relays: map[Link]*relay{}}, nil
}

// Add creates a host.
func (n *Network) Add() (*Host, error) {
	number := len(n.hosts) + 1
	if number > MaxHosts {
		return nil, fmt.Errorf("a network can have at most %d hosts", MaxHosts)
	}
	router := fmt.Sprintf("127.77.%d.1", number)
	h := &Host{IP: fmt.Sprintf("127.77.%d.2", number), port: fmt.Sprint("host", number)}
	err := onOwnThread(func() (err error) {
		h.namespace, err = newNamespace()
		if err != nil {
			return err
		}
		return configure()
	})
	if err != nil {
		return nil, fmt.Errorf("creating a network namespace: %w", err)
	}
	n.hosts = append(n.hosts, h)
	err = batch("ip",
		fmt.Sprintf("link add %s type veth peer name eth0 netns /proc/%d/fd/%d", h.port, os.Getpid(), h.namespace.Fd()),
		fmt.Sprintf("address add %s/30 scope global dev %s", router, h.port),
		fmt.Sprintf("link set %s up", h.port))
	if err != nil {
		return nil, err
	}
	return h, h.Do(func() error {
		return batch("ip", "address add "+h.IP+"/30 scope global dev eth0", "link set eth0 up", "route add default via "+router)
	})
}

// Close removes every host and fault.
func (n *Network) Close() error {
	commands := []string{"rule flush", "rule add priority 32766 lookup main"}
	for _, r := range n.relays {
		r.close()
	}
	for _, h := range n.hosts {
		commands = append(commands, "link delete "+h.port)
		defer h.namespace.Close()
	}
	return batch("ip", commands...)
}

// Do calls f inside the host. The sockets that f opens and the processes that it
// starts belong to the host; those of any goroutine that it starts do not.
func (h *Host) Do(f func() error) error {
	return onOwnThread(func() error {
		if err := h.Enter(); err != nil {
			return err
		}
		return f()
	})
}

// onOwnThread calls f on a thread that ends afterwards, so that f may change it.
func onOwnThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- f()
	}()
	return <-done
}

// configure lets the calling thread's namespace route addresses of the loopback range.
func configure() error {
	settings := map[string]string{
		"ip_forward": "1", "conf/all/route_localnet": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0",
	}
	for name, value := range settings {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	return batch("ip", "link set lo up", "address delete 127.0.0.1/8 dev lo", "address add 127.0.0.1/32 dev lo")
}

// batch runs commands of ip or tc in one process.
func batch(program string, commands ...string) error {
	cmd := exec.Command(program, "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if text, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s (of iproute2) failed on %q: %w: %s", program, commands, err, text)
	}
	return nil
}
