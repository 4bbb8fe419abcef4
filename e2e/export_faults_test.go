package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestAnExportHasAWholeLineForEachChange(t *testing.T) {
	t.Parallel()
	addr, dir := startCluster(t, local.Config{Nodes: 1, Groups: 1}).Addrs()[0], t.TempDir()
	c, file, cursor := dial(t, addr), filepath.Join(dir, "sales"), filepath.Join(dir, "cursor")
	export := func(script string) *exec.Cmd {
		return background(t, "sh", "-c", script, file, binary(t), "changes", "--addr", addr, "--cursor-file", cursor)
	}
	awaitLine := func(key string) {
		eventually(t, key+" is exported", func() bool {
			text := textOf(t, file)
			return strings.Contains(text, "\n"+`{"kind":"set","group":0,"key":"`+key) && strings.HasSuffix(text, "\n")
		})
	}
	tear := func() { must(t, os.WriteFile(file, []byte(textOf(t, file)+`{"kind":"se`), 0o600)) }

	// The limit on a file's size stands in for a full disk.
	c.store("seat1", strings.Repeat("v", 5000))
	if export(`ulimit -f 2; exec "$@" >> "$0"`).Wait() == nil {
		t.Fatal("the export did not notice the limit")
	}
	if text := textOf(t, file); !strings.HasSuffix(text, "\n") {
		t.Fatalf("the export has left part of a line: %.100q", text)
	}

	tear() // as a kill may
	second := export(`exec "$@" >> "$0"`)
	awaitLine("seat1")
	exitsWith(t, "another run is using it", "changes", "--addr", addr, "--cursor-file", cursor)
	must(t, second.Process.Signal(syscall.SIGKILL))
	second.Wait()
	jsonLines[any](t, []byte(textOf(t, file)))

	// Through a pipe, the part cannot be cut off, but it swallows nothing.
	tear()
	c.store("seat2", "bob")
	out, err := os.OpenFile(file, os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	defer out.Close()
	third := exec.CommandContext(t.Context(), binary(t), "changes", "--addr", addr, "--cursor-file", cursor)
	third.Stdout = struct{ *os.File }{out}
	must(t, third.Start())
	awaitLine("seat2")
	must(t, third.Process.Signal(syscall.SIGTERM))
	must(t, third.Wait())
}

// A loader may have read them, and would go on behind them.
func TestAFullDiskTakesBackNoWholeLineOfAnExport(t *testing.T) {
	t.Parallel()
	addr, file := startCluster(t, local.Config{Nodes: 1, Groups: 1}).Addrs()[0], filepath.Join(t.TempDir(), "sales")
	dial(t, addr).served("EVAL", "for i = 1, 100 do redis.call('SET', KEYS[1] .. i, 'sold') end", 1, "{gig}")
	if background(t, "sh", "-c", `ulimit -f 2; exec "$@" >> "$0"`, file, binary(t), "changes", "--addr", addr, "--cursor-file", file+".cursor").Wait() == nil {
		t.Fatal("the export did not notice the limit")
	}
	if text := textOf(t, file); len(text) < 900 || !strings.HasSuffix(text, "}\n") {
		t.Errorf("the export has left %q", text)
	}
}
