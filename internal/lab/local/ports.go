package local

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

// A node's ports must stay its own while it is down, so asking the kernel for
// port 0 will not do: any outgoing connection may take an ephemeral port. Ports
// come instead from below that range, in aligned blocks. Whoever listens on a
// block's first port owns the rest, which holds across processes and lapses with
// its owner.
const (
	portsPerNode = 3
	blockSize    = 1 + portsPerNode
	lowestPort   = 10240
	highestPort  = 32767
)

// ClaimPorts returns three loopback addresses that no other caller on this
// machine will get until claim is closed.
func ClaimPorts() (addrs [portsPerNode]string, claim io.Closer, err error) {
	ephemeralRange, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // only Linux has it
	blocks := (portLimit(string(ephemeralRange)) - lowestPort) / blockSize
	for _, block := range rand.Perm(blocks) {
		first := lowestPort + block*blockSize
		claim, err = net.Listen("tcp", loopback(first))
		if err != nil {
			continue
		}
		for i := range addrs {
			addrs[i] = loopback(first + 1 + i)
		}
		err = checkFree(addrs[:]...)
		if err == nil {
			return addrs, claim, nil
		}
		claim.Close()
	}
	return addrs, nil, errors.Join(errors.New("found no free ports"), err)
}

// portLimit returns the port above those to claim, given the kernel's range of
// ephemeral ports. A range that leaves too few below it is ignored.
func portLimit(ephemeralRange string) int {
	const minPorts = 4096
	var first int
	if _, err := fmt.Sscan(ephemeralRange, &first); err != nil || first < lowestPort+minPorts {
		return highestPort + 1
	}
	return min(first, highestPort+1)
}

// checkFree returns an error if something listens at one of addrs. It dials
// rather than binds: a child forked at that moment would keep a copy of the
// listener until it had finished starting.
func checkFree(addrs ...string) error {
	for _, addr := range addrs {
		if conn, err := net.Dial("tcp", addr); err == nil {
			conn.Close()
			return errors.New(addr + " is in use")
		}
	}
	return nil
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
