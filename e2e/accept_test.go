package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/lab/accept"
	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// The stages have several times what they need, since a timetable cannot wait.
const acceptancePlan = `
[[run]]
keys = 2000
rate = 300
groups = 2
history = 2
archive = true
floor = "2500ms"
setup = "10s"
warmup = "500ms"
length = "9s"
audit = "4s"
fault = [
  { kind = "kill", at = "3s", for = "500ms", leaders = 1, pending = 100 },
  { kind = "backup", at = "6s" },
]`

// followPlan runs a plan on loopback addresses, with two generators. The dead servers, which are the first, do nothing.
// It returns the folder of the nodes' data, and that of the records, which has a folder for each host.
func followPlan(t *testing.T, text string, servers, dead int) (fleet accept.Fleet, data, out string) {
	if runtime.GOOS != "linux" {
		t.Skip("needs several loopback addresses")
	}
	var hosts []string
	for subnet := 1 + rand.N(250); len(hosts) < servers+2; {
		hosts = append(hosts, fmt.Sprintf("127.%d.%d.%d", 44+dead, subnet, len(hosts)+1))
	}
	fleet = accept.Fleet{Servers: hosts[:servers], Generators: hosts[servers:], Operator: hosts[servers], Port: 7700}
	binaries, data, out := map[string]string{"": binary(t)}, t.TempDir(), t.TempDir()
	plan, err := accept.ParsePlan([]byte(text), &fleet, time.Now())
	must(t, err)
	var machines errgroup.Group
	for _, host := range hosts[dead:] {
		m := accept.Machine{Fleet: fleet, Self: host, Binaries: binaries, Data: data, Out: filepath.Join(out, host), Progress: io.Discard}
		machines.Go(func() error { return m.Follow(t.Context(), plan) })
	}
	must(t, machines.Wait())
	return fleet, data, out
}

func acceptanceReport(t *testing.T, out string) *accept.Report {
	reports, err := accept.Reports(out)
	must(t, err)
	reports[0].Print(t.Output(), false)
	return reports[0]
}

func TestAcceptanceRunsAPlanAndJudgesItsRecords(t *testing.T) {
	heavy(t)
	t.Parallel()
	fleet, data, out := followPlan(t, acceptancePlan, 3, 0)
	r := acceptanceReport(t, out)
	if len(r.Problems) > 0 || r.Wrong > 0 || r.Check.Err() != nil || r.Writes == 0 || r.FloorP50 == 0 || r.Connections == 0 {
		t.Fatal("want a whole run, with a floor and a history that passes")
	}
	if kill := r.Faults[0]; len(kill.Victims) == 0 || kill.Burst.Sent != 100 || kill.Burst.Pending == 0 {
		t.Errorf("want a leader killed with holds pending, got %+v", kill)
	}
	if backup := r.Faults[1].Order; backup.Failure != "" {
		t.Errorf("the backup failed: %s", backup.Failure)
	}
	if r.ArchiveLag == 0 || r.ArchiveLag > 9000 {
		t.Errorf("want cuts of the archive during the sale, and it lagged by %v ms", r.ArchiveLag)
	}
	if r.AtNodes.Request.Write == 0 || r.AtNodes.Sync == 0 || r.Phases[1].All == 0 || r.Phases[2].Slowest == "" {
		t.Errorf("want the times inside the nodes and of the phases, got %+v and %+v", r.AtNodes, r.Phases)
	}
	if left, _ := os.ReadDir(data); len(left) > 0 {
		t.Errorf("data was left behind: %v", left)
	}

	must(t, os.RemoveAll(filepath.Join(out, fleet.Generators[1])))
	r = acceptanceReport(t, out)
	if r.Passed() || !slices.ContainsFunc(r.Problems, func(p string) bool { return strings.HasPrefix(p, "g1:") }) {
		t.Error("want the run to fail without the second generator's records")
	}
	if r.Violations != nil || r.Check.Violations() > 0 || r.Check.Results[check.Positions].Status != check.Passed {
		t.Errorf("want only a part of the history checked, and no count of violations; got %v", r.Check)
	}
}

func TestAcceptanceGoesOnWithoutADeadServer(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	plan := strings.Replace(acceptancePlan, `setup = "10s"`, `setup = "20s"`+"\nspread_reads = true", 1)
	_, _, out := followPlan(t, plan, 4, 1)
	r := acceptanceReport(t, out)
	if r.Passed() || !slices.ContainsFunc(r.Problems, func(p string) bool { return strings.Contains(p, "on the 3 servers that answered") }) {
		t.Error("want the run to fail, and to say that a server was left out")
	}
	if r.Violations == nil || r.Check.Err() != nil || r.Wrong > 0 || r.Writes == 0 || r.FloorP50 == 0 || r.Faults[0].Burst.Sent != 100 {
		t.Error("want a floor, a sale, its fault and a history that passes, all the same")
	}
}
