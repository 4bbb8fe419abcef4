package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A full pipe holds the listing up while every seat changes twice.
func TestAnExportPrintsNoChangeThatIsOlderThanTheListing(t *testing.T) {
	t.Parallel()
	t.Run("in one run", func(t *testing.T) { testExportAfterAListing(t, "") })
	t.Run("after a restart", func(t *testing.T) { testExportAfterAListing(t, "pipe") })
	t.Run("after restarts into files", func(t *testing.T) { testExportAfterAListing(t, "files") })
}

func testExportAfterAListing(t *testing.T, restartInto string) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1})
	ctx, gateway := bounded(t), dialClient(t, c, client.Options{})
	const seats = 5000
	setAll := func(state string) {
		outcomes := make(chan client.Outcome, seats)
		for i := range seats {
			cmd := new(client.Command).Set(fmt.Append(nil, "seat", i), []byte(state+strings.Repeat(" ", 300)), 0)
			gateway.Start(cmd, func(o client.Outcome) { outcomes <- o })
		}
		for range seats {
			if o := <-outcomes; !o.Won() {
				t.Fatalf("%+v", o)
			}
		}
	}
	setAll("free")
	addr, cursor := c.Addrs()[0], t.TempDir()+"/cursor"
	export, lines := startExport(t, addr, cursor, nil)
	lines.readUntil("set", "seat")
	setAll("held")
	setAll("sold")
	lines.readUntil("listed", "")
	restart := func(file *growingFile, versions map[string]uint64) {
		must(t, export.Process.Signal(os.Interrupt))
		for lines.More() {
			lines.readUntil("", "")
		}
		must(t, export.Wait())
		export, lines = startExport(t, addr, cursor, file)
		lines.versions = versions
	}
	listing := maps.Clone(lines.versions) // what went into the pipe after it is repeated
	switch restartInto {
	case "pipe":
		restart(nil, listing)
	case "files": // the second goes on behind the first, with most of the changes still to come
		first := newGrowingFile(t)
		restart(first, listing)
		lines.readUntil("set", "seat")
		interrupt(t, export)
		first.ended.Store(true)
		for lines.More() {
			lines.readUntil("", "")
		}
		versions := lines.versions
		_, lines = startExport(t, addr, cursor, newGrowingFile(t))
		lines.versions = versions
	}
	must(t, gateway.Set(ctx, "end", "", 0).Err)
	lines.readUntil("set", "end")
}

// exportLines reads an export, and fails the test if a key goes back to an older version.
type exportLines struct {
	*json.Decoder
	t        *testing.T
	versions map[string]uint64
	kinds    map[string]int // how many of each have been read
}

// startExport runs verdict changes into a file, or into a pipe if that is nil.
func startExport(t *testing.T, addr, cursorFile string, file *growingFile) (*exec.Cmd, *exportLines) {
	ctx := bounded(t)
	export := exec.CommandContext(ctx, binary(t), "changes", "--addr", addr, "--cursor-file", cursorFile)
	lines := &exportLines{t: t, versions: map[string]uint64{}, kinds: map[string]int{}}
	if file != nil {
		export.Stdout, lines.Decoder = file.writer, json.NewDecoder(file)
		context.AfterFunc(ctx, func() { file.ended.Store(true) })
	} else {
		pipe, err := export.StdoutPipe()
		must(t, err)
		lines.Decoder = json.NewDecoder(pipe)
	}
	must(t, export.Start())
	t.Cleanup(func() {
		export.Process.Kill()
		export.Wait()
	})
	return export, lines
}

func interrupt(t *testing.T, export *exec.Cmd) {
	must(t, export.Process.Signal(os.Interrupt))
	must(t, export.Wait())
}

// readUntil reads through the next line of a kind, or of any if that is empty, whose key has the prefix.
func (l *exportLines) readUntil(kind, keyPrefix string) {
	for {
		var line struct {
			Kind, Key string
			Version   uint64
		}
		must(l.t, l.Decode(&line))
		if line.Version < l.versions[line.Key] {
			l.t.Fatalf("%s went from version %d back to %d", line.Key, l.versions[line.Key], line.Version)
		}
		l.versions[line.Key] = line.Version
		l.kinds[line.Kind]++
		if (kind == "" || line.Kind == kind) && strings.HasPrefix(line.Key, keyPrefix) {
			return
		}
	}
}
