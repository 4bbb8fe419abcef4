package main

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

func TestAnObstacleDoesNotLetFinalizeSkipItsComparison(t *testing.T) {
	const status = `{"level":11,"target":12,"obstacles":["n2 does not answer"]}`
	r := &remote{timeout: 20 * time.Second, addrs: []string{fakeNode(t, 0, fmt.Sprintf("$%d\r\n%s\r\n", len(status), status), new(atomic.Int32))}}
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	if err := compareBeforeFinalize(cmd, r); err == nil || !strings.Contains(err.Error(), "n2 does not answer") {
		t.Errorf("it has ended with %v", err)
	}
}
