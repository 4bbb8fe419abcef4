package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const (
	valkeyCopies = 3
	valkeySlots  = 16384

	// firstShardPort plus a shard's number is the port of its server on any machine.
	firstShardPort = 6000
)

// valkeySettings favour Valkey: its log is never rewritten, a replica catches up from a large backlog and may always
// stand for election, and other shards serve while one is down. See journal/149-the-peers-at-their-best.md.
const valkeySettings = `--protected-mode no --appendonly yes --auto-aof-rewrite-percentage 0
	--repl-diskless-sync-delay 0 --repl-backlog-size 64mb
	--cluster-enabled yes --cluster-require-full-coverage no
	--cluster-replica-validity-factor 0 --cluster-allow-replica-migration no`

type valkeyStore struct{ target *valkeyTarget }

// A valkeyServer holds one copy of one shard.
type valkeyServer struct {
	machine *machine
	shard   int
	primary string // the address of the shard's first primary
	epoch   int
}

func (v valkeyServer) addr() string { return v.machine.addr(firstShardPort + v.shard) }
func (v valkeyServer) port() string { return strconv.Itoa(firstShardPort + v.shard) }

// startValkey spreads the primaries evenly, and puts each shard's copies on different machines.
func startValkey(ctx context.Context, s setup, f fleet) (store, error) {
	s.Copies = cmp.Or(s.Copies, valkeyCopies)
	var servers []valkeyServer
	onePerMachine := map[*machine]string{}
	for shard := range s.Shards {
		for i := range s.Copies {
			v := valkeyServer{
				machine: f.machines[(shard+i)%machineCount], shard: shard,
				primary: f.machines[shard%machineCount].addr(firstShardPort + shard),
				// Each has its own, and a primary the highest of its shard. Servers ignore a replica that once had a higher one.
				epoch: (shard+1)*s.Copies - i,
			}
			if err := v.start(s); err != nil {
				return nil, err
			}
			servers, onePerMachine[v.machine] = append(servers, v), v.addr()
		}
	}
	steps := []func(valkeyServer) error{
		func(v valkeyServer) error { return v.configure(ctx, s.Shards) },
		func(v valkeyServer) error { return v.join(ctx, servers) },
		func(v valkeyServer) error { return v.awaitCluster(ctx, len(servers)-s.Shards) },
	}
	for _, step := range steps {
		var all errgroup.Group
		for _, v := range servers {
			all.Go(func() error { return step(v) })
		}
		if err := all.Wait(); err != nil {
			return nil, err
		}
	}
	routes := newValkeyRoutes(ctx, s.Shards)
	for _, addr := range onePerMachine {
		go routes.watch(ctx, addr)
	}
	return valkeyStore{newValkeyTarget(ctx, s, routes)}, nil
}

func (v valkeyServer) start(s setup) error {
	dir := filepath.Join(v.machine.dir, v.port())
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	argv := []string{cmp.Or(s.Binary, "valkey-server"), "--bind", v.machine.host.IP, "--port", v.port(), "--dir", dir, "--save", ""}
	if !s.NoWait {
		argv = append(argv, "--appendfsync", "always")
	}
	if s.Timeout != 0 {
		argv = append(argv, "--cluster-node-timeout", fmt.Sprint(s.Timeout.Milliseconds()))
	}
	return v.machine.start(append(argv, strings.Fields(valkeySettings)...)...)
}

// await repeats a command until its reply has want in it so many times.
func (v valkeyServer) await(ctx context.Context, want string, times int, command ...string) error {
	return until(ctx, func(ctx context.Context) error {
		text, err := ask(ctx, v.addr(), command...)
		if err == nil && strings.Count(text, want) != times {
			err = fmt.Errorf("%s should answer %s with %d of %q, but says:\n%s", v.addr(), command, times, want, text)
		}
		return err
	})
}

// configure waits for v to answer, and gives it its epoch and, if it is a primary, its slots.
func (v valkeyServer) configure(ctx context.Context, shards int) error {
	if err := v.await(ctx, "PONG", 1, "PING"); err != nil {
		return err
	}
	_, err := ask(ctx, v.addr(), "CLUSTER", "SET-CONFIG-EPOCH", strconv.Itoa(v.epoch))
	if err != nil || v.addr() != v.primary {
		return err
	}
	command := []string{"CLUSTER", "ADDSLOTS"}
	for slot := range valkeySlots {
		if int(cluster.GroupOf(slot, shards)) == v.shard {
			command = append(command, strconv.Itoa(slot))
		}
	}
	_, err = ask(ctx, v.addr(), command...)
	return err
}

// join introduces each pair of servers, which is quicker than gossip, and has a replica copy its primary.
func (v valkeyServer) join(ctx context.Context, servers []valkeyServer) error {
	for _, other := range servers {
		if other == v {
			break
		}
		if _, err := ask(ctx, v.addr(), "CLUSTER", "MEET", other.machine.host.IP, other.port()); err != nil {
			return err
		}
	}
	if v.addr() == v.primary {
		return nil
	}
	id, err := ask(ctx, v.primary, "CLUSTER", "MYID")
	if err != nil {
		return err
	}
	if err := v.await(ctx, "OK", 1, "CLUSTER", "REPLICATE", id); err != nil {
		return err
	}
	return v.await(ctx, "master_link_status:up", 1, "INFO", "replication")
}

// awaitCluster waits until v knows of every replica, logs its writes, and serves.
func (v valkeyServer) awaitCluster(ctx context.Context, replicas int) error {
	if err := v.await(ctx, "slave", replicas, "CLUSTER", "NODES"); err != nil {
		return err
	}
	if err := v.await(ctx, "aof_rewrite_in_progress:0\r\naof_rewrite_scheduled:0", 1, "INFO", "persistence"); err != nil {
		return err
	}
	return v.await(ctx, "cluster_state:ok", 1, "CLUSTER", "INFO")
}

func (v valkeyStore) stock(ctx context.Context, cfg load.Config) error {
	return stockTarget(ctx, v.target, cfg)
}

func (v valkeyStore) sell(ctx context.Context, cfg load.Config) (*load.Result, error) {
	return sellTarget(ctx, v.target, cfg)
}

func (v valkeyStore) leader(_ context.Context, key string) (string, error) {
	return v.target.routes.primary(v.target.shardOf([]byte(key))).addr, nil
}
