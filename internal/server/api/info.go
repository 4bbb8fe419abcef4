package api

import (
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// Figures is what a node tells Redis's tools about itself.
type Figures struct {
	Keys, Expiring      int64            // of the groups that it leads, so that the nodes' counts add up to the cluster's
	Memory, MemoryLimit int64            // of all its replicas, in bytes
	Silent              []cluster.NodeID // the nodes that share a group with it, and do not answer
}

// recentFigures spares the node a question for each of many clients that connect at once.
type recentFigures struct {
	mu     sync.Mutex
	latest Figures
	at     time.Time
}

const figuresLast = 50 * time.Millisecond

func (s *Server) figures() Figures {
	r := &s.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.cfg.Figures != nil && time.Since(r.at) > figuresLast {
		r.latest, r.at = s.cfg.Figures(), time.Now()
	}
	return r.latest
}

// A spreadCounter is a count to which many connections add, mostly in different cache lines.
type spreadCounter [64]struct {
	atomic.Int64
	_ [56]byte
}

func (n *spreadCounter) add(conn int64) { n[uint64(conn)%uint64(len(n))].Add(1) }

func (n *spreadCounter) load() (sum int64) {
	for i := range n {
		sum += n[i].Load()
	}
	return sum
}

// INFO [section]…
func info(c *conn, args [][]byte) error {
	var parts []string
	for _, section := range c.server.infoSections() {
		asks := func(word []byte) bool {
			return syntax.Is(word, strings.ToLower(section.name)) || syntax.Is(word, "all") || syntax.Is(word, "default") || syntax.Is(word, "everything")
		}
		if len(args) == 1 || slices.ContainsFunc(args[1:], asks) {
			parts = append(parts, "# "+section.name+"\r\n"+section.text)
		}
	}
	c.Reply(func(dst []byte) []byte { return c.Version.AppendText(dst, strings.Join(parts, "\r\n")) })
	return nil
}

type infoSection struct{ name, text string }

func (s *Server) infoSections() []infoSection {
	mode, clusterEnabled := s.mode()
	f, held := s.figures(), s.Budget.All.Load()
	loading := 1
	if isClosed(s.attached) {
		loading = 0
	}
	var prefix, keyspace string
	if s.cfg.Prefix != nil {
		prefix = fields("verdict_key_prefix", string(s.cfg.Prefix))
	}
	if f.Keys > 0 {
		keyspace = fields("db0", fmt.Sprintf("keys=%d,expires=%d", f.Keys, f.Expiring))
	}
	return []infoSection{
		{"Server", fields(
			"redis_version", redisVersion,
			"redis_mode", mode,
			"verdict_version", s.cfg.Version,
			"process_id", os.Getpid(),
			"run_id", runID,
			"uptime_in_seconds", int(time.Since(s.started).Seconds())) + prefix},
		{"Clients", fields("connected_clients", s.Budget.Conns.Load(), "blocked_clients", s.Blocked.Load(), "held_bytes", held)},
		{"Memory", fields("used_memory", f.Memory+held, "maxmemory", f.MemoryLimit, "maxmemory_policy", "noeviction")},
		{"Persistence", fields("loading", loading)},
		{"Stats", fields("total_connections_received", s.lastID.Load(), "total_commands_processed", s.commandsRun.load(), "evicted_keys", 0)},
		{"Replication", fields("role", "master", "connected_slaves", 0)},
		{"Cluster", fields("cluster_enabled", clusterEnabled)},
		{"Keyspace", keyspace},
	}
}

// fields writes names and values, given in turn, as INFO does.
func fields(namesAndValues ...any) string {
	return fmt.Sprintf(strings.Repeat("%s:%v\r\n", len(namesAndValues)/2), namesAndValues...)
}

// TIME
func timeOfDay(c *conn, _ [][]byte) error {
	now := time.Now()
	c.Reply(func(dst []byte) []byte {
		return resp.AppendBulks(dst, []string{fmt.Sprint(now.Unix()), fmt.Sprint(now.Nanosecond() / 1000)})
	})
	return nil
}

// runID names this process, and so its monotonic clock.
var runID = rand.Text()
