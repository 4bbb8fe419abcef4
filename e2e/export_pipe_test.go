package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// The first loader has read every line, and stored none. The export even ends in good order.
func TestAnExportRepeatsWhatALoaderMayNotHaveStored(t *testing.T) {
	t.Parallel()
	addr, cursor := startCluster(t, local.Config{Nodes: 1, Groups: 1}).Addrs()[0], filepath.Join(t.TempDir(), "cursor")
	c := dial(t, addr)
	start := func() (export *exec.Cmd, readUntil func(line string) []string) {
		export = exec.CommandContext(bounded(t), binary(t), "changes", "--addr", addr, "--cursor-file", cursor)
		pipe, err := export.StdoutPipe()
		must(t, err)
		must(t, export.Start())
		lines := json.NewDecoder(pipe)
		return export, func(last string) (read []string) {
			for len(read) == 0 || read[len(read)-1] != last {
				var line struct{ Kind, Key string }
				must(t, lines.Decode(&line))
				read = append(read, line.Kind+":"+line.Key)
			}
			return read
		}
	}
	stop := func(export *exec.Cmd) {
		must(t, export.Process.Signal(os.Interrupt))
		must(t, export.Wait())
	}
	c.store("listed", "ann")
	export, readUntil := start()
	readUntil("listed:")
	c.store("brief", "bob")
	c.served("DEL", "brief")
	readUntil("del:brief")
	stop(export)

	export, readUntil = start()
	defer stop(export)
	same(t, readUntil("listed:"), "[set:brief del:brief listing: set:listed listed:]")
	c.store("later", "cy")
	same(t, readUntil("set:later"), "[set:later]")
}

// The pipe holds the second run up, first in its repeats and then in its listing, while keys change.
func TestAnExportThatListsAgainSkipsNoChange(t *testing.T) {
	t.Parallel()
	addr, cursor := startCluster(t, local.Config{Nodes: 1, Groups: 1}).Addrs()[0], filepath.Join(t.TempDir(), "cursor")
	c := dial(t, addr)
	export, lines := startExport(t, addr, cursor, nil)
	lines.readUntil("listed", "")
	interrupt(t, export)

	const plans = 8
	for i := range plans {
		c.store(fmt.Sprint("plan", i), strings.Repeat("x", 200_000))
	}
	_, lines = startExport(t, addr, cursor, nil)
	changeAll := func() {
		for i := range plans {
			c.store(fmt.Sprint("plan", i), strings.Repeat("y", 100_000))
			c.store(fmt.Sprint("order", i), "paid")
			c.served("DEL", fmt.Sprint("order", i))
		}
	}
	lines.readUntil("set", "plan")
	changeAll()
	lines.readUntil("listing", "")
	lines.readUntil("set", "")
	changeAll()
	c.store("end", "")
	lines.readUntil("set", "end")
	same(t, []int{lines.kinds["del"], lines.kinds["trimmed"]}, fmt.Sprint([]int{2 * plans, 0}))
}

// A growingFile gives the whole lines of a file as they are written, until it has ended.
type growingFile struct {
	writer *os.File
	read   int64
	ended  atomic.Bool
}

func newGrowingFile(t *testing.T) *growingFile {
	f, err := os.Create(filepath.Join(t.TempDir(), "lines"))
	must(t, err)
	t.Cleanup(func() { f.Close() })
	return &growingFile{writer: f}
}

func (f *growingFile) Read(b []byte) (int, error) {
	for {
		ended := f.ended.Load()
		n, _ := f.writer.ReadAt(b, f.read)
		if n < len(b) {
			n = bytes.LastIndexByte(b[:n], '\n') + 1
		}
		f.read += int64(n)
		if n > 0 {
			return n, nil
		} else if ended {
			return 0, io.EOF
		}
		time.Sleep(time.Millisecond)
	}
}
