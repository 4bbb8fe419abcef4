package api

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// mapReply returns the handler of a command that is answered from the map.
func mapReply(f func(dst []byte, c *conn, m *cluster.Map, args [][]byte) []byte) func(*conn, [][]byte) error {
	return func(c *conn, args [][]byte) error {
		if err := c.needNode(); err != nil {
			return err
		}
		return c.ReplyIfRoom(func(dst []byte) []byte { return f(dst, c, c.ClusterMap(), args) })
	}
}

// LOCATE key [PREFIX]
func startLocate(c *conn, args [][]byte) error {
	if len(args) > 3 || len(args) == 3 && !syntax.Is(args[2], "prefix") {
		return syntax.ErrSyntax
	}
	return mapReply(locate)(c, args)
}

func locate(dst []byte, c *conn, m *cluster.Map, args [][]byte) []byte {
	id := c.GroupOf(cluster.Slot(args[1]))
	g := m.Group(id)
	leader, _ := m.Node(g.Leader)
	var replicas []string
	for voter := range g.Members.Voters() {
		if n, ok := m.Node(voter.Node); ok {
			replicas = append(replicas, n.Addr)
		}
	}
	options := len(args) - 2
	dst = wording.AppendInts(resp.AppendArray(dst, 4+options), int64(id), int64(g.Term))
	dst = resp.AppendBulks(resp.AppendBulk(dst, leader.Addr), replicas)
	if options > 0 {
		dst = resp.AppendBulk(dst, []byte(c.server.cfg.Prefix))
	}
	return dst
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

func clusterSlots(dst []byte, c *conn, m *cluster.Map, silent []cluster.NodeID) []byte {
	c.library = true
	if hearsALeader(m, silent) {
		silent = nil
	}
	dst = resp.AppendArray(dst, len(m.Groups))
	for g := range m.Groups {
		first, last := cluster.SlotRange(cluster.GroupID(g), len(m.Groups))
		master := masterOf(m, g, standIn(m, g, c.server.self, silent))
		host, port := splitAddr(master.Addr)
		dst = wording.AppendInts(resp.AppendArray(dst, 3), int64(first), int64(last))
		dst = resp.AppendInt(resp.AppendBulk(resp.AppendArray(dst, 3), host), port)
		dst = resp.AppendBulk(dst, redisName(m, master.ID))
	}
	return dst
}

// healthReply is mapReply for a command that also tells which nodes are silent.
func healthReply(f func(dst []byte, c *conn, m *cluster.Map, silent []cluster.NodeID) []byte) func(*conn, [][]byte) error {
	return func(c *conn, args [][]byte) error {
		if err := c.needNode(); err != nil {
			return err
		}
		silent := c.server.figures().Silent
		return c.ReplyIfRoom(func(dst []byte) []byte { return f(dst, c, c.ClusterMap(), silent) })
	}
}

// groupsByMaster returns the groups for which each node is listed.
func groupsByMaster(m *cluster.Map, self cluster.NodeID) map[cluster.NodeID][]cluster.GroupID {
	groups := map[cluster.NodeID][]cluster.GroupID{}
	for g := range m.Groups {
		master := masterOf(m, g, self).ID
		groups[master] = append(groups[master], cluster.GroupID(g))
	}
	return groups
}

func clusterNodes(dst []byte, c *conn, m *cluster.Map, silent []cluster.NodeID) []byte {
	var text strings.Builder
	groups := groupsByMaster(m, c.server.self)
	c.ownGroups = append([]cluster.GroupID{}, groups[c.server.self]...)
	for _, n := range m.Nodes {
		flags, link := "master", "connected"
		if n.ID == c.server.self {
			flags = "myself,master"
		} else if slices.Contains(silent, n.ID) {
			flags, link = "master,fail", "disconnected"
		}
		host, port := splitAddr(n.Addr)
		_, peerPort := splitAddr(n.Peer)
		fmt.Fprintf(&text, "%s %s:%d@%d %s - 0 0 %d %s", redisName(m, n.ID), host, port, peerPort, flags, n.ID, link)
		for _, g := range groups[n.ID] {
			first, last := cluster.SlotRange(g, len(m.Groups))
			fmt.Fprintf(&text, " %d-%d", first, last)
		}
		text.WriteByte('\n')
	}
	return c.Version.AppendText(dst, text.String())
}

func clusterShards(dst []byte, c *conn, m *cluster.Map, silent []cluster.NodeID) []byte {
	c.library = true
	groups := groupsByMaster(m, c.server.self)
	dst = resp.AppendArray(dst, len(m.Nodes))
	for _, n := range m.Nodes {
		dst = resp.AppendArray(resp.AppendBulk(c.Version.AppendMap(dst, 2), "slots"), 2*len(groups[n.ID]))
		for _, g := range groups[n.ID] {
			first, last := cluster.SlotRange(g, len(m.Groups))
			dst = wording.AppendInts(dst, int64(first), int64(last))
		}
		health := "online"
		if slices.Contains(silent, n.ID) {
			health = "fail"
		}
		host, port := splitAddr(n.Addr)
		texts := [][2]string{{"id", redisName(m, n.ID)}, {"ip", host}, {"endpoint", host}, {"role", "master"}, {"health", health}}
		dst = c.Version.AppendMap(resp.AppendArray(resp.AppendBulk(dst, "nodes"), 1), len(texts)+2)
		for _, field := range texts {
			dst = resp.AppendBulk(resp.AppendBulk(dst, field[0]), field[1])
		}
		dst = resp.AppendInt(resp.AppendBulk(dst, "port"), port)
		dst = resp.AppendInt(resp.AppendBulk(dst, "replication-offset"), 0)
	}
	return dst
}

func clusterMyID(dst []byte, c *conn, m *cluster.Map, _ [][]byte) []byte {
	return resp.AppendBulk(dst, redisName(m, c.server.self))
}

// clusterInfo counts the slots of a group without a leader as failed. The state is fail only if most are,
// as in a Redis Cluster that does not require full coverage, since ioredis will not connect while it is.
func clusterInfo(dst []byte, c *conn, m *cluster.Map, silent []cluster.NodeID) []byte {
	state, failed := "ok", 0
	for id, g := range m.Groups {
		if g.Leader == 0 || slices.Contains(silent, g.Leader) {
			first, last := cluster.SlotRange(cluster.GroupID(id), len(m.Groups))
			failed += last - first + 1
		}
	}
	if failed > cluster.Slots/2 {
		state = "fail"
	}
	return c.Version.AppendText(dst, fields(
		"cluster_state", state,
		"cluster_slots_assigned", cluster.Slots,
		"cluster_slots_ok", cluster.Slots-failed,
		"cluster_slots_pfail", 0,
		"cluster_slots_fail", failed,
		"cluster_known_nodes", len(m.Nodes),
		"cluster_size", len(groupsByMaster(m, c.server.self)),
		"cluster_current_epoch", m.Version,
	))
}

func clusterKeySlot(c *conn, args [][]byte) error {
	c.replyInt(int64(cluster.Slot(args[2])))
	return nil
}
