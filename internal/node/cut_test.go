package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestAPauseEndsByItself(t *testing.T) {
	nodes, _ := startNodes(t, 1, 1)
	increment(t, nodes[0])
	nodes[0].Pause(200 * time.Millisecond)
	increment(t, nodes[0])
}

func TestACutIsDroppedOnceItKeepsTooMuch(t *testing.T) {
	nodes, _ := startNodes(t, 1, 1)
	n := nodes[0]
	overwrite := func() {
		for key := range byte(8) {
			w := command.NewTxn(nil, command.ReplyOK).With(command.Step{Op: command.Set, Key: []byte{key}, Value: bytes.Repeat([]byte{key}, 512<<10)})
			if o := n.write(t.Context(), 0, w); o.Status != outcome.Committed {
				t.Fatal(o)
			}
		}
	}
	overwrite()
	for limit, fits := range map[int64]bool{1 << 20: false, 64 << 20: true} {
		cut := n.Pause(0)
		overwrite()
		n.LimitCuts(limit)
		x, err := n.ExportCut(t.Context(), 0, cut[0])
		if (err == nil) != fits {
			t.Fatalf("with a limit of %d bytes: %v", limit, err)
		} else if fits {
			x.Close()
		}
	}
}
