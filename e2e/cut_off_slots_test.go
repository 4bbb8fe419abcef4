package e2e

import (
	"fmt"
	"slices"
	"strings"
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

func TestANodeThatServesSomeGroupsListsNoDeadNode(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 5, Replicas: 3, Groups: 10})
	o.run("pause")
	voters := o.status().Groups[0].Voters
	conn := dial(t, o.Node(voters[0]).Addr)
	var dead []any
	for _, name := range voters[1:] {
		dead = append(dead, dial(t, o.Node(name).Addr).do("CLUSTER", "MYID"))
		o.Node(name).Kill()
	}
	eventually(t, "it finds both silent, and lists neither for their group", func() bool {
		silent := strings.Count(fmt.Sprint(conn.do("CLUSTER", "NODES")), "master,fail") == len(dead)
		leaderless := conn.do("LOCATE", keyIn(o.Cluster, 0)).([]any)[2] == ""
		return silent && leaderless && !slices.Contains(dead, conn.do("CLUSTER", "SLOTS").([]any)[0].([]any)[2].([]any)[2])
	})
}
