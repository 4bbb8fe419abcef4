package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// The replies of plain writes are kept for a moment, beyond the memory limit. Here they fill all the room that there is for them.
func TestABackupAmidLargeRepliesIsMadeAndFitsOnALikeNode(t *testing.T) {
	mark.Large(t)
	flags := []string{"--memory-limit", "4MiB", "--process-memory", "128MiB"}
	o := operate(t, local.Config{Nodes: 1, Groups: 1, ServeFlags: flags})
	c := dial(t, o.Node("n1").Addr)
	c.store("map", strings.Repeat("x", 500_000))
	const write = "GETEX map EX 9999\r\n"
	var flood sync.WaitGroup
	begun := make(chan struct{})
	flood.Go(func() {
		begin := sync.OnceFunc(func() { close(begun) })
		defer begin()
		for i := 0; ; i++ {
			fmt.Fprint(c.Conn, write)
			if _, err := c.receive(); err != nil {
				return
			}
			if i == 100 {
				begin()
			}
		}
	})
	<-begun
	var paths []string
	for range 4 {
		paths = append(paths, filepath.Join(t.TempDir(), "backup"))
		o.run("backup", paths[len(paths)-1])
	}
	c.Close()
	flood.Wait()
	o.Close()

	for _, path := range paths {
		n := newLoneNode(t)
		n.start(t, flags...)
		output(t, "", binary(t), "restore", path, "--beside-old", "--addr", n.addr)
	}
}
