package main

import (
	"errors"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/netns"
)

func TestMain(m *testing.M) {
	if netns.Isolated() || len(os.Args) > 1 && os.Args[1] == asEtcd {
		main()
		return
	}
	m.Run()
}

func need(t *testing.T, program string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
}

// The long timeouts keep a busy machine from deciding anything.
func TestEachStoreIsMeasuredAndJudged(t *testing.T) {
	t.Parallel()
	need(t, "ip")
	for _, c := range []struct {
		setup, kind string
		losesSeats  bool
	}{
		{"verdict", kill, false},
		{"etcd --timeout 500ms --deadline 250ms", freeze, false},
		{"valkey --timeout 3s", peak, false},
		{"valkey --timeout 1s --no-wait", cut, true},
	} {
		t.Run(c.setup, func(t *testing.T) {
			t.Parallel()
			if strings.HasPrefix(c.setup, "valkey") {
				need(t, "valkey-server")
			}
			dir := t.TempDir()
			flags := strings.Fields("--runs 1 --keys 2000 --rate 1000 --warmup 3s --duration 1s --outage 4s --dir " + dir)
			p, err := parsePlan(append(flags, "--trials", c.kind, c.setup+" --in-flight 16"))
			if err != nil {
				t.Fatal(err)
			}
			results, err := p.measure(t.Context())
			if errors.Is(err, netns.ErrUnavailable) {
				t.Skip(err)
			} else if err != nil {
				t.Fatal(err)
			}
			r := results[0]
			if r.rate == 0 || r.failed > 0 || (r.lost > 0) != c.losesSeats || (r.wrong > 0) != c.losesSeats {
				t.Errorf("%v; seats should be lost: %v", r, c.losesSeats)
			}
			if left, _ := os.ReadDir(dir); len(left) > 0 {
				t.Errorf("left behind: %v", left)
			}
		})
	}
}

func TestTableFromLines(t *testing.T) {
	text := "A heading\n"
	for _, r := range []result{
		{name: "a", kind: peak, rate: 3000, cores: 2, p99: 7},
		{name: "b", kind: kill, slowest: math.Inf(1), failed: 4},
		{name: "a", kind: peak, rate: 1000, cores: 2, p99: 9, wrong: 1},
		{name: "a", kind: peak, rate: 2000, cores: 2, p99: 8},
		{name: "a", kind: cut, slowest: 30, lost: 1, twice: 2, wrong: 5},
	} {
		text += "    " + r.String() + "\n"
	}
	file := filepath.Join(t.TempDir(), "lines")
	if err := os.WriteFile(file, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	results, err := readResults(file)
	const want = "| a | 2,000 (1,000) | 1,000 (500) | 8 (9) | - | - | 30 | 0 | 1 | 2 | 6 |\n| b | - | - | - | never | - | - | 4 | 0 | 0 | 0 |\n"
	if got := table(results); err != nil || !strings.HasSuffix(got, want) {
		t.Errorf("got %v and\n%swant rows\n%s", err, got, want)
	}
}

func TestBadArguments(t *testing.T) {
	for arg, want := range map[string]string{
		"mongo": "name one store", "": "name one store", "valkey --copies 6": "between 1 and 5", "valkey --shards 0": "at least 1",
		"etcd --deadline soon": "invalid duration", "--trials=pause": "choose among", "--runs=0": "above 0",
	} {
		if _, err := parsePlan([]string{arg}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", arg, err, want)
		}
	}
}
