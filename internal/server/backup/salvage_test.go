package backup

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhoe/verdict/internal/server"
)

func TestASalvageMakesNoFileIfANodeThatIsGoneMayHaveComeBack(t *testing.T) {
	for name, c := range map[string]struct {
		after    server.NodeStatus
		wantFile bool
	}{
		"silent":     {wantFile: true},
		"up":         {after: server.NodeStatus{Up: true}},
		"heard":      {after: server.NodeStatus{Unreachable: true}},
		"unresolved": {after: server.NodeStatus{Unresolved: true}},
	} {
		c.after.Name = "n2"
		ask := func(_ context.Context, _, _ string, _, reply any) error {
			if status, ok := reply.(*server.Status); ok {
				status.Nodes = []server.NodeStatus{c.after}
			}
			return nil
		}
		path := filepath.Join(t.TempDir(), "salvaged")
		err := Salvage(t.Context(), ask, path, []string{"n2"}, func(int, int) {})
		if _, missing := os.Stat(path); (err == nil) != c.wantFile || (missing == nil) != c.wantFile {
			t.Errorf("%s: got %v, and for the file %v", name, err, missing)
		}
	}
}
