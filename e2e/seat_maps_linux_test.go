package e2e

import (
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// A seat map is 100 seats of 400 bytes. Heartbeats leave only between a node's turns, so
// a leader that answers many maps in one turn falls silent. Its successor gets the same maps.
func TestALeaderIsNotDeposedForAnsweringSeatMaps(t *testing.T) {
	mark.Large(t)

	// As in a fleet, most nodes hold no replica of the group, and forward to its leader.
	t.Run("7,200 at once, and no fault", func(t *testing.T) {
		const each = 300
		c := startCluster(t, local.Config{Nodes: 25, Groups: 1, PrepareThread: onWitnessedCores})
		leader, others := roles(t, c, "{A}")
		seatMap := fillSection(t, leader)
		var conns []*conn
		for _, n := range others {
			conn := dial(t, n.Addr)
			conn.served(seatMap...)
			conns = append(conns, conn)
		}
		time.Sleep(2 * time.Second)

		expectNoLoss(t, c, depositionLine, nil, func() {
			var readers sync.WaitGroup
			for _, conn := range conns {
				readers.Go(func() {
					for range each {
						conn.send(seatMap...)
					}
					conn.flush()
					for range each {
						conn.receive()
					}
				})
			}
			readers.Wait()
			time.Sleep(time.Second)
		})
	})

	// Reads wait for a new leader's first entries, which slow disks make late.
	t.Run("4,000 a second, and an election on slow disks", func(t *testing.T) {
		if !local.CanSlowDisks() {
			t.Skip("disks cannot be slowed here")
		}
		c := startCluster(t, local.Config{Nodes: 9, Groups: 1, SlowDisks: true, PrepareThread: onWitnessedCores})
		leader, others := roles(t, c, "{A}")
		batch := strings.Repeat(strings.TrimSpace(fmt.Sprintln(fillSection(t, leader)...))+"\r\n", 5)
		var senders sync.WaitGroup
		stop := make(chan struct{})
		defer senders.Wait()
		defer close(stop)
		for _, n := range others {
			conn := dial(t, n.Addr)
			conn.do("HELLO", 3)
			conn.expect("OK", "CLIENT", "TAGGED")
			go io.Copy(io.Discard, conn.in)
			senders.Go(func() {
				for tick := time.Tick(10 * time.Millisecond); ; {
					select {
					case <-stop:
						return
					case <-tick:
						io.WriteString(conn, batch)
					}
				}
			})
		}
		time.Sleep(2 * time.Second)

		for _, n := range others {
			defer n.SlowDisk(200 * time.Millisecond)()
		}
		elect := sync.OnceFunc(func() {
			leader.Kill()
			roles(t, c, "{A}")
		})
		expectNoLoss(t, c, depositionLine, elect, func() { time.Sleep(5 * time.Second) })
	})
}

// fillSection fills a section, and returns the command that reads its map.
func fillSection(t *testing.T, n *local.Node) (seatMap []any) {
	seatMap, conn := []any{"MGET"}, dial(t, n.Addr)
	for i := range 100 {
		seatMap = append(seatMap, fmt.Sprint("{A}", i))
		conn.store(seatMap[i+1], strings.Repeat("x", 400))
	}
	return seatMap
}

// depositionLine is of an election in group 0 that followed a leader's silence.
var depositionLine = regexp.MustCompile(`"elected leader" group=0 .*predecessor=(timed-out|suspected)`)
