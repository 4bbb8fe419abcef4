package e2e

import (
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
	t.Run("in one run", func(t *testing.T) { testExportAfterAListing(t, false) })
	t.Run("after a restart", func(t *testing.T) { testExportAfterAListing(t, true) })
}

func testExportAfterAListing(t *testing.T, restart bool) {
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
	cursorFile := t.TempDir() + "/cursor"
	start := func() (*exec.Cmd, *json.Decoder) {
		export := exec.CommandContext(ctx, binary(t), "changes", "--addr", c.Addrs()[0], "--cursor-file", cursorFile)
		pipe, err := export.StdoutPipe()
		must(t, err)
		must(t, export.Start())
		t.Cleanup(func() {
			export.Process.Kill()
			export.Wait()
		})
		return export, json.NewDecoder(pipe)
	}
	export, lines := start()
	versions := map[string]uint64{}
	readUntil := func(kind, keyPrefix string) {
		for {
			var line struct {
				Kind, Key string
				Version   uint64
			}
			must(t, lines.Decode(&line))
			if line.Version < versions[line.Key] {
				t.Fatalf("%s went from version %d back to %d", line.Key, versions[line.Key], line.Version)
			}
			versions[line.Key] = line.Version
			if line.Kind == kind && strings.HasPrefix(line.Key, keyPrefix) {
				return
			}
		}
	}
	readUntil("set", "seat")
	setAll("held")
	setAll("sold")
	readUntil("listed", "")
	listing := maps.Clone(versions)
	if restart { // the pipe holds it up again, with most of the changes still to come
		must(t, export.Process.Signal(os.Interrupt))
		for lines.More() {
			readUntil("set", "seat")
		}
		must(t, export.Wait())
		_, lines = start()
		versions = listing // it repeats the changes that went into a pipe
	}
	must(t, gateway.Set(ctx, "end", "", 0).Err)
	readUntil("set", "end")
}
