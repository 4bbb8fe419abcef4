package e2e

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// Every fault once, under a light load. How soon answers come is left to
// `verdict chaos`, since it depends on the machine.
func TestChaos(t *testing.T) {
	heavy(t)
	dir := t.TempDir()
	t.Cleanup(func() { reviewLogs(t, dir) })
	result, err := chaos.Run(t.Context(), chaos.Config{
		Cluster:  local.Config{Dir: dir, Binary: binary(t), Nodes: 6, Groups: 4, Env: []string{"GORACE=atexit_sleep_ms=0"}},
		Seed:     1,
		Rate:     2000,
		MaxDisk:  2 << 30,
		Check:    check.Options{Expect: check.All(), Skip: []check.Check{check.Prompt}},
		Progress: t.Output(),
	})
	if result != nil {
		t.Log(result)
	}
	must(t, err)
}
