package e2e

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// This is the node's part in why cluster clients stay with it. To it, frozen peers are the same as a cut.
func TestANodeThatIsCutOffSendsClusterClientsElsewhere(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 3, Groups: 1})
	conn := dial(t, c.Node("n1").Addr)
	conn.served("SET", "seat", "ann")
	c.Node("n2").Pause()
	c.Node("n3").Pause()
	eventually(t, "n1 knows of no leader", func() bool {
		return isError(conn.do("GET", "seat"), "REFUSED") && conn.do("LOCATE", "seat").([]any)[2] == ""
	})
	eventually(t, "n1 lists another node", func() bool {
		return conn.do("CLUSTER", "SLOTS").([]any)[0].([]any)[2].([]any)[2] != conn.do("CLUSTER", "MYID")
	})
}
