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

		w := startWitnesses(t, firstCores(witnessedCores))
		all := w.gather(t, func() round {
			began := time.Now()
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
			burst := interval{began, time.Now()}
			time.Sleep(time.Second)
			return round{interval{began, time.Now()}, burst}
		})
		w.judge(t, lossesIn(t, c, depositionLine, all))
	})

	// Reads wait for a new leader's first entries, which slow disks make late.
	t.Run("4,000 a second, and an election on slow disks", func(t *testing.T) {
		if !local.CanSlowDisks() {
			t.Skip("disks cannot be slowed here")
		}
		w := startWitnesses(t, firstCores(witnessedCores))
		var losses []lossLine
		w.gather(t, func() (r round) {
			ran := t.Run("round", func(t *testing.T) { // which ends its cluster
				c, whole := electUnderSeatMaps(t)
				r = round{whole, interval{whole.from, whole.from.Add(time.Second)}}
				losses = append(losses, lossesIn(t, c, depositionLine, whole)...)
			})
			if !ran || r.whole.from.IsZero() {
				t.FailNow()
			}
			return r
		})
		w.judge(t, losses)
	})
}

// electUnderSeatMaps kills the leader of a new cluster under load, and returns the five seconds of load after the election.
func electUnderSeatMaps(t *testing.T) (*local.Cluster, interval) {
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
	leader.Kill()
	roles(t, c, "{A}")
	elected := time.Now()
	time.Sleep(5 * time.Second)
	return c, interval{elected, time.Now()}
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
