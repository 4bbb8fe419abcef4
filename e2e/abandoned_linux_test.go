package e2e

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/lease"
)

// Each hang-up waits in its client's machine, behind input that the node has no credit to read.
func TestAPipelineThatIsAbandonedInAStallUndoesNoSale(t *testing.T) {
	mark.Large(t)
	if !local.CanSlowDisks() {
		t.Skip("this machine cannot slow a disk")
	}
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 3, Groups: 1, SlowDisks: true})
	var mend []func()
	for _, n := range c.Nodes() {
		mend = append(mend, n.SlowDisk(2500*time.Millisecond))
	}
	const clients = 12
	var all sync.WaitGroup
	sold := make([]bool, clients)
	for i := range clients {
		ann, bob := dial(t, c.Nodes()[i%3].Addr), dial(t, c.Nodes()[i/3%3].Addr)
		all.Go(func() {
			ann.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
			io.WriteString(ann, strings.Repeat(fmt.Sprintf("DEL seat%d\r\nSET pad %0200d\r\n", i, i), 5000))
			ann.Close()
			time.Sleep(2 * lease.Bound)
			bob.send("REQ", newID(), "SET", fmt.Sprint("seat", i), "bob")
			bob.flush()
			reply, _ := bob.receive()
			sold[i] = verdictOf(reply) == "committed"
		})
	}
	time.Sleep(2 * time.Second)
	for _, f := range mend {
		f()
	}
	all.Wait()
	time.Sleep(time.Second) // in which a late DEL would run
	reader := dial(t, c.Nodes()[0].Addr)
	t.Log("sold:", sold)
	for i := range clients {
		var owner any
		eventually(t, "the seat is read", func() bool { owner = reader.do("GET", fmt.Sprint("seat", i)); return !isError(owner, "REFUSED") })
		if sold[i] && owner != "bob" {
			t.Errorf("the sale of seat %d was undone", i)
		}
	}
}
