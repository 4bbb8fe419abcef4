package local

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Config describes a cluster. Only Dir is required.
type Config struct {
	Dir    string
	Binary string // the verdict command; by default, this process's own

	NodeBinary string // the one that nodes run, if it is another

	// The shape. A Dir that already holds a cluster keeps the shape that it has.
	Nodes    int  // 5
	Groups   int  // 64
	Replicas int  // 5, or Nodes if that is fewer
	BasePort int  // the first of 3×Nodes ports; by default, any that are free
	Secure   bool // TLS on every port, and users; see [Cluster.Access]

	Zones []string // the nodes get these in turn, and so do those that are added

	Memory int64 // bytes that the nodes divide among them; 0 lets each reckon with the whole machine

	Backup       string // a file to found the cluster from, which must have as many Groups
	Regroup      bool   // unless this is set
	RestoreFlags []string

	Finalize bool // a cluster that is resumed is upgraded, if its nodes wait for that

	// A cluster that is resumed keeps those of its settings that are zero here.
	ElectionTimeout time.Duration // 200 ms
	Grace           time.Duration // serve's default
	Retention       time.Duration // serve's default
	ServeFlags      []string      // further arguments for every node
	Env             []string      // further environment for every node, as KEY=value

	// Advertise, if set, is called once for each node before it starts. It
	// returns the addresses at which clients and other nodes are told to find
	// it, such as those of proxies in front of n.Addr and n.Peer.
	Advertise func(n *Node) (addr, peer string, err error)

	// IP, if set, returns the address on which a node listens, instead of 127.0.0.1.
	IP func(name string) string

	// PrepareThread, if set, is called on the thread that is about to start a
	// node's process, and that ends afterwards. It may enter a namespace.
	PrepareThread func(n *Node) error

	// SlowDisks allows [Node.SlowDisk]. Each sync then waits for this process to let it go on.
	SlowDisks bool

	GrowsTo     int  // how many nodes it will have, if more than Nodes; see [Config.crowded]
	ExactTimers bool // even if the cluster is crowded; see coarsenTimers
}

// crowded reports whether many nodes share each core.
func (cfg *Config) crowded() bool { return max(cfg.Nodes, cfg.GrowsTo) > 4*runtime.GOMAXPROCS(0) }

// DefaultElectionTimeout is the election timeout of a Config that gives none.
const DefaultElectionTimeout = 200 * time.Millisecond

func (cfg *Config) complete() (err error) {
	cfg.Nodes = cmp.Or(cfg.Nodes, 5)
	cfg.Groups = cmp.Or(cfg.Groups, 64)
	cfg.Replicas = cmp.Or(cfg.Replicas, min(5, cfg.Nodes))
	cfg.ElectionTimeout = cmp.Or(cfg.ElectionTimeout, DefaultElectionTimeout)
	switch {
	case cfg.Dir == "":
		return errors.New("a local cluster needs a folder for its data")
	case cfg.Nodes < 0 || cfg.Groups < 0 || cfg.Replicas < 0:
		return errors.New("nodes, groups and replicas must each be at least 1")
	case cfg.Groups > placement.MaxGroups || cfg.Replicas > cluster.MaxReplicas:
		return fmt.Errorf("a cluster has at most %d groups, of at most %d replicas", placement.MaxGroups, cluster.MaxReplicas)
	case cfg.Replicas > cfg.Nodes:
		return fmt.Errorf("%d replicas a group need as many nodes, not %d", cfg.Replicas, cfg.Nodes)
	case cfg.BasePort < 0 || cfg.BasePort+portsPerNode*cfg.Nodes > 1<<16:
		return fmt.Errorf("%d nodes need %d ports, which do not fit between %d and 65535", cfg.Nodes, portsPerNode*cfg.Nodes, cfg.BasePort)
	}
	if cfg.Binary == "" {
		cfg.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	cfg.Dir, err = filepath.Abs(cfg.Dir)
	if err != nil {
		return err
	}
	return os.MkdirAll(cfg.Dir, 0o755)
}
