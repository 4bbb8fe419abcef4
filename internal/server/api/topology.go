package api

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// mapReply returns the handler of a command that is answered from the map.
func mapReply(f func(dst []byte, c *conn, m *cluster.Map, args [][]byte) []byte) func(*conn, [][]byte) error {
	return func(c *conn, args [][]byte) error {
		if err := c.needNode(); err != nil {
			return err
		}
		return c.replyIfRoom(func(dst []byte) []byte { return f(dst, c, c.clusterMap(), args) })
	}
}

// LOCATE key
func locate(dst []byte, c *conn, m *cluster.Map, args [][]byte) []byte {
	id := c.groupOf(cluster.Slot(args[1]))
	g := m.Group(id)
	leader, _ := m.Node(g.Leader)
	var replicas []string
	for voter := range g.Members.Voters() {
		if n, ok := m.Node(voter.Node); ok {
			replicas = append(replicas, n.Addr)
		}
	}
	dst = appendInts(resp.AppendArray(dst, 4), int64(id), int64(g.Term))
	return appendBulks(resp.AppendBulk(dst, leader.Addr), replicas)
}

func topology(dst []byte, c *conn, m *cluster.Map, _ [][]byte) []byte {
	text, err := json.Marshal(struct {
		*cluster.Map
		Self            cluster.NodeID `json:"self"`
		ElectionTimeout int64          `json:"election_timeout_ms"`
	}{m, c.server.self, cmp.Or(m.Settings.ElectionTimeout, c.server.cfg.ElectionTimeout).Milliseconds()})
	if err != nil {
		return resp.AppendError(dst, "ERR "+err.Error())
	}
	return resp.AppendBulk(dst, text)
}

// To Redis Cluster's clients, every node is a master without replicas, and
// owns the slots of the groups that it leads.

// masterOf returns the node that is listed for group g. A client gives up on a
// slot that is not listed, so in an election it is self, which serves any key.
func masterOf(m *cluster.Map, g int, self cluster.NodeID) cluster.Node {
	if n, ok := m.Node(m.Groups[g].Leader); ok {
		return n
	}
	if n, ok := m.Node(self); ok {
		return n
	}
	return m.Nodes[0] // self has been removed
}

// redisName returns a node's name as Redis Cluster has them: 40 hex digits.
func redisName(m *cluster.Map, id cluster.NodeID) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s/%d", m.Cluster, id))
	return hex.EncodeToString(sum[:20])
}

func splitAddr(addr string) (host string, port int64) {
	host, digits, _ := net.SplitHostPort(addr)
	port, _ = strconv.ParseInt(digits, 10, 32)
	return host, port
}

func clusterSlots(dst []byte, c *conn, m *cluster.Map, _ [][]byte) []byte {
	c.maySum = true
	dst = resp.AppendArray(dst, len(m.Groups))
	for g := range m.Groups {
		first, last := cluster.SlotRange(cluster.GroupID(g), len(m.Groups))
		master := masterOf(m, g, c.server.self)
		host, port := splitAddr(master.Addr)
		dst = appendInts(resp.AppendArray(dst, 3), int64(first), int64(last))
		dst = resp.AppendInt(resp.AppendBulk(resp.AppendArray(dst, 3), host), port)
		dst = resp.AppendBulk(dst, redisName(m, master.ID))
	}
	return dst
}

// slotRanges returns each master's slots, as CLUSTER NODES writes them.
func slotRanges(m *cluster.Map, self cluster.NodeID) map[cluster.NodeID]string {
	ranges := map[cluster.NodeID]string{}
	for g := range m.Groups {
		first, last := cluster.SlotRange(cluster.GroupID(g), len(m.Groups))
		ranges[masterOf(m, g, self).ID] += fmt.Sprintf(" %d-%d", first, last)
	}
	return ranges
}

func clusterNodes(dst []byte, c *conn, m *cluster.Map, _ [][]byte) []byte {
	c.maySum = true
	var text strings.Builder
	ranges := slotRanges(m, c.server.self)
	for _, n := range m.Nodes {
		flags := "master"
		if n.ID == c.server.self {
			flags = "myself,master"
		}
		host, port := splitAddr(n.Addr)
		_, peerPort := splitAddr(n.Peer)
		fmt.Fprintf(&text, "%s %s:%d@%d %s - 0 0 %d connected%s\n", redisName(m, n.ID), host, port, peerPort, flags, n.ID, ranges[n.ID])
	}
	return c.version.AppendText(dst, text.String())
}

func clusterInfo(dst []byte, c *conn, m *cluster.Map, _ [][]byte) []byte {
	return c.version.AppendText(dst, fields(
		"cluster_state", "ok",
		"cluster_slots_assigned", cluster.Slots,
		"cluster_slots_ok", cluster.Slots,
		"cluster_slots_pfail", 0,
		"cluster_slots_fail", 0,
		"cluster_known_nodes", len(m.Nodes),
		"cluster_size", len(slotRanges(m, c.server.self)),
		"cluster_current_epoch", m.Version,
	))
}

func clusterKeySlot(c *conn, args [][]byte) error {
	c.replyInt(int64(cluster.Slot(args[2])))
	return nil
}
