package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/netns"
)

// The clients give up after half an election timeout. Whatever that leaves
// unserved must be sent again. Whether the targets are met depends on the machine.
func TestBenchFaultsServesEverythingAndCleansUp(t *testing.T) {
	heavy(t)
	if _, err := exec.LookPath("ip"); err != nil {
		t.Skip("install iproute2")
	}
	dir, kept, out := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "rows.json")
	args := strings.Fields("bench faults power-off=1s --count 1 --groups 4 --keys 1000 --rate 1000 --warmup 0 --usual 2s --settle 0 --record --bench-flag=--timeout=100ms")
	text, err := exec.CommandContext(t.Context(), binary(t), append(args, "--dir", dir, "--keep", kept, "--out", out)...).CombinedOutput()
	if strings.Contains(string(text), netns.ErrUnavailable.Error()) {
		t.Skip(string(text))
	}
	t.Log(string(text))
	must(t, err)

	var rows []impact.Row
	saved, err := os.ReadFile(out)
	must(t, err)
	must(t, json.Unmarshal(saved, &rows))
	if r := rows[0]; r.Elections == 0 || r.CatchUp == 0 || len(r.Timeline) == 0 || slices.Contains(r.Missed, "unserved") {
		t.Error("want an election, a return, a timeline, and every operation served")
	}
	if !strings.Contains(string(text), "the history passed") {
		t.Error("no history was checked")
	}
	files, _ := filepath.Glob(filepath.Join(kept, "*", "faults.history"))
	h, err := history.Load(files...)
	must(t, err)
	if f := h.Faults[0]; f.Restarted <= f.Start || f.End < f.Restarted {
		t.Errorf("the history does not say when the node restarted: %+v", f)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}

// So short a sale is not flat, and a busy machine has time for fewer faults. But every answer must be right, and the archive whole.
func TestTheSaleOfAnHourRunsInSeconds(t *testing.T) {
	heavy(t)
	if _, err := exec.LookPath("ip"); err != nil {
		t.Skip("install iproute2")
	}
	out := filepath.Join(t.TempDir(), "rows.json")
	args := strings.Fields("bench faults hour=4s --groups 2 --keys 1000 --rate 500 --warmup 0 --clients 4")
	text, err := exec.CommandContext(t.Context(), binary(t), append(args, "--dir", t.TempDir(), "--out", out)...).CombinedOutput()
	if strings.Contains(string(text), netns.ErrUnavailable.Error()) {
		t.Skip(string(text))
	}
	t.Log(string(text))
	must(t, err)

	var rows []impact.Row
	saved, err := os.ReadFile(out)
	must(t, err)
	must(t, json.Unmarshal(saved, &rows))
	if r := rows[0]; r.Count == 0 || !strings.Contains(r.Note, "carts") || r.UsualP99.Write == 0 {
		t.Error("want a fault, a show, and a p99")
	}
}
