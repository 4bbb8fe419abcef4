package e2e

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A write that gets OOM has committed and not won. The generator once took that for a wrong answer, and went on.
func TestBenchNamesALackOfRoomAndCallsNoAnswerWrong(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1, ServeFlags: []string{"--memory-limit", "1MiB"}})
	out, err := c.Run(bounded(t), "bench", "--keys", "50000", "--rate", "100", "--warmup", "0s", "--duration", "100ms")
	if err == nil {
		t.Fatalf("the seats cannot have fitted: %s", out)
	}
	if said := string(out) + err.Error(); !strings.Contains(said, "OOM") || strings.Contains(said, "wrong answer") {
		t.Errorf("want the cause, and no wrong answer; got %s", said)
	}
}
