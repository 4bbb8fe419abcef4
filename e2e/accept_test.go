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
)

// The stages have several times what they need, since a timetable cannot wait.
const acceptancePlan = `
[[run]]
keys = 2000
rate = 300
groups = 2
history = 2
floor = "2s"
setup = "10s"
warmup = "500ms"
length = "9s"
audit = "4s"
fault = [
  { kind = "kill", at = "3s", for = "500ms", leaders = 1, pending = 100 },
  { kind = "backup", at = "6s" },
]`

func TestAcceptanceRunsAPlanAndJudgesItsRecords(t *testing.T) {
	heavy(t)
	if runtime.GOOS != "linux" {
		t.Skip("needs several loopback addresses")
	}
	t.Parallel()
	var hosts []string
	for subnet := 1 + rand.N(250); len(hosts) < 5; {
		hosts = append(hosts, fmt.Sprintf("127.44.%d.%d", subnet, len(hosts)+1))
	}
	fleet := accept.Fleet{Servers: hosts[:3], Generators: hosts[3:], Operator: hosts[3], Port: 7700}
	binaries, data, out := map[string]string{"": binary(t)}, t.TempDir(), t.TempDir()
	plan, err := accept.ParsePlan([]byte(acceptancePlan), &fleet, time.Now())
	must(t, err)
	var machines errgroup.Group
	for _, host := range hosts {
		m := accept.Machine{Fleet: fleet, Self: host, Binaries: binaries, Data: data, Out: filepath.Join(out, host), Progress: io.Discard}
		machines.Go(func() error { return m.Follow(t.Context(), plan) })
	}
	must(t, machines.Wait())

	report := func() *accept.Report {
		reports, err := accept.Reports(out)
		must(t, err)
		reports[0].Print(t.Output(), false)
		return reports[0]
	}
	r := report()
	if len(r.Problems) > 0 || r.Wrong > 0 || r.Check.Err() != nil || r.Writes == 0 || r.FloorP50 == 0 || r.Connections == 0 {
		t.Fatal("want a whole run, with a floor and a history that passes")
	}
	if kill := r.Faults[0]; len(kill.Victims) == 0 || kill.Burst.Sent != 100 || kill.Burst.Pending == 0 {
		t.Errorf("want a leader killed with holds pending, got %+v", kill)
	}
	if backup := r.Faults[1].Order; backup.Failure != "" {
		t.Errorf("the backup failed: %s", backup.Failure)
	}
	if left, _ := os.ReadDir(data); len(left) > 0 {
		t.Errorf("data was left behind: %v", left)
	}

	must(t, os.RemoveAll(filepath.Join(out, hosts[4])))
	r = report()
	if r.Passed() || !slices.ContainsFunc(r.Problems, func(p string) bool { return strings.HasPrefix(p, "g1:") }) {
		t.Error("want the run to fail without the second generator's records")
	}
}
