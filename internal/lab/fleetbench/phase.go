package fleetbench

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// counters are what the nodes have spent so far. Those of the network are the whole machine's, and zero without /proc.
type counters struct {
	at                         time.Time
	cpu, packets, bytes, dials float64
}

func readCounters(u local.Usage) counters {
	c := counters{at: time.Now(), cpu: u.CPUSeconds}
	self, err := procfs.Self()
	if err != nil {
		return c
	}
	devices, _ := self.NetDev()
	c.packets, c.bytes = float64(devices["lo"].TxPackets), float64(devices["lo"].TxBytes)
	if snmp, _ := self.Snmp(); snmp.ActiveOpens != nil {
		c.dials = *snmp.ActiveOpens
	}
	return c
}

func (c counters) since(b counters) string {
	s := c.at.Sub(b.at).Seconds()
	return fmt.Sprintf("%.1f s, %.2f cores, %.0f packets/s, %.2f MB/s, %.0f dials/s",
		s, (c.cpu-b.cpu)/s, (c.packets-b.packets)/s, (c.bytes-b.bytes)/s/1e6, (c.dials-b.dials)/s)
}

// phase runs f, and prints what that cost. A transfer of leadership counts as an election.
func (t *trial) phase(name string, f func() error) error {
	was, err := t.status()
	if err != nil {
		return err
	}
	wait := t.profile(name, was.Placement.Leader)
	defer wait()
	began := time.Now()
	cost, err := t.costOf(f)
	if err != nil {
		return err
	}
	is, err := t.status()
	if err != nil {
		return err
	}
	t.printf("%s: %s, %d elections%s, map +%d", name, cost, sumOfTerms(is)-sumOfTerms(was), t.causesSince(began), is.Version-was.Version)
	return nil
}

var electedLine = regexp.MustCompile(`time=(\S+) .*"elected leader".* predecessor=(\S+)`)

// causesSince counts how the predecessors of the leaders that were elected since then had gone, by the nodes' logs.
func (t *trial) causesSince(since time.Time) (text string) {
	causes := map[string]int{}
	for _, n := range t.cluster.Nodes() {
		log, _ := os.ReadFile(n.Log)
		for _, match := range electedLine.FindAllStringSubmatch(string(log), -1) {
			if at, _ := time.Parse(time.RFC3339, match[1]); at.After(since) {
				causes[match[2]]++
			}
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(causes)) {
		text += fmt.Sprintf(" (%d %s)", causes[cause], cause)
	}
	return text
}

func (t *trial) costOf(f func() error) (string, error) {
	before := readCounters(t.cluster.Usage())
	err := f()
	return readCounters(t.cluster.Usage()).since(before), err
}

// status disturbs a large cluster less than asking each node for its map would.
func (t *trial) status() (s server.Status, err error) {
	out, err := t.cluster.Run(t.ctx, "status", "--json")
	if json.Unmarshal(out, &s) == nil {
		return s, nil // its exit status may only say that a group has no leader
	}
	return s, fmt.Errorf("no status: %w", err)
}

func sumOfTerms(s server.Status) int64 {
	sum := s.Placement.Term
	for _, g := range s.Groups {
		sum += g.Term
	}
	return int64(sum)
}

// awaitSteadyLeaders waits for two windows without an election, but tries only a few times.
func (t *trial) awaitSteadyLeaders() error {
	was, err := t.status()
	for try := 0; try < 3 && err == nil; try++ {
		sleep.For(t.ctx, 2*t.Window)
		terms := sumOfTerms(was)
		was, err = t.status()
		if sumOfTerms(was) == terms {
			break
		}
	}
	return err
}

// waitFor returns a function that waits for so many windows.
func (t *trial) waitFor(windows time.Duration) func() error {
	return func() error {
		sleep.For(t.ctx, windows*t.Window)
		return t.ctx.Err()
	}
}

// profiledNodes is about how many nodes give a profile, besides the controller.
const profiledNodes = 40

// profile begins to take profiles for one window, if they are wanted.
func (t *trial) profile(phase, controller string) (wait func()) {
	if t.Profiles == "" {
		return func() {}
	}
	var wg sync.WaitGroup
	nodes := t.cluster.Running()
	for i, n := range nodes {
		name := n.Name
		if name == controller {
			name = "controller"
		} else if i%max(len(nodes)/profiledNodes, 1) != 0 {
			continue
		}
		wg.Go(func() { t.saveProfile(n, fmt.Sprintf("%s-%s-%s.pprof", t.name, phase, name)) })
	}
	return wg.Wait
}

// saveProfile leaves no file if the node dies meanwhile.
func (t *trial) saveProfile(n *local.Node, file string) {
	res, err := http.Get(n.URL(fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", max(t.Window.Seconds(), 1))))
	if err != nil {
		return
	}
	defer res.Body.Close()
	profile, err := io.ReadAll(res.Body)
	if err == nil {
		err = os.WriteFile(filepath.Join(t.Profiles, file), profile, 0o644)
	}
	if err != nil {
		t.printf("no profile of %s: %v", n.Name, err)
	}
}
