package redisimport

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const redisSlots = 16384

// A share is a master's part of a Redis Cluster. Masters are read one after the other, which would
// miss a slot that moved to one that has been read. So every share must stay as it is.
type share struct {
	epoch string // rises if a slot leaves and returns
	slots [redisSlots]bool
}

// covers reports whether a server with this share would have the key. Verdict's slots are Redis's.
func (h *share) covers(key string) bool { return h == nil || h.slots[cluster.Slot([]byte(key))] }

// addMasters adds each master that first knows of. It fails unless each slot has exactly one.
func (s *Source) addMasters(ctx context.Context, first *server, options redis.Options, db int) error {
	if err := first.judgeEviction(first.first); err != nil { // the others are likely to be as full
		return err
	}
	addrs, err := first.masters(ctx)
	if err != nil {
		return first.failed(err)
	}
	for _, addr := range addrs {
		master, err := connectMaster(ctx, options, addr)
		if err != nil {
			return err
		}
		if err := s.add(ctx, master, db); err != nil {
			return err
		}
		if master.share, err = master.readShare(ctx); err != nil {
			return err
		}
	}
	for slot := range redisSlots {
		owners := 0
		for _, master := range s.servers {
			if master.share.slots[slot] {
				owners++
			}
		}
		if owners != 1 {
			return fmt.Errorf("slot %d of the Redis Cluster has %d masters; give a node of the whole cluster, or see 'redis-cli --cluster check'", slot, owners)
		}
	}
	return nil
}

// connectMaster accepts a certificate for the host in the URL, or for the master's own.
func connectMaster(ctx context.Context, options redis.Options, addr string) (*server, error) {
	options.Addr = addr
	master, err := connect(ctx, options)
	if _, otherName := errors.AsType[x509.HostnameError](err); !otherName {
		return master, err
	}
	options.TLSConfig = options.TLSConfig.Clone()
	options.TLSConfig.ServerName, _, _ = net.SplitHostPort(addr)
	return connect(ctx, options)
}

// masters returns the address of each master that s knows of.
func (s *server) masters(ctx context.Context) (addrs []string, err error) {
	//lint:ignore SA1019 Redis 6 has no CLUSTER SHARDS
	ranges, err := s.ClusterSlots(ctx).Result()
	isLocal := func(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
	asked, _, _ := net.SplitHostPort(s.Options().Addr)
	for _, r := range ranges {
		if len(r.Nodes) == 0 {
			continue
		}
		host, port, _ := net.SplitHostPort(r.Nodes[0].Addr)
		if host == "" || isLocal(host) && !isLocal(asked) {
			host = asked
		}
		addrs = append(addrs, net.JoinHostPort(host, port))
	}
	slices.Sort(addrs)
	return slices.Compact(addrs), err
}

func (s *server) checkShare(ctx context.Context) error {
	if s.share == nil {
		return nil
	}
	now, err := s.readShare(ctx)
	if err == nil && *now != *s.share {
		return s.failed(errors.New("slots have moved meanwhile"))
	}
	return err
}

func (s *server) readShare(ctx context.Context) (*share, error) {
	const flagsAt, epochAt, slotsAt = 2, 6, 8 // in a line of CLUSTER NODES
	nodes, err := s.ClusterNodes(ctx).Result()
	if err != nil {
		return nil, s.failed(err)
	}
	for line := range strings.Lines(nodes) {
		fields := strings.Fields(line)
		if len(fields) < slotsAt || !strings.Contains(fields[flagsAt], "myself") {
			continue
		}
		h := &share{epoch: fields[epochAt]}
		for _, r := range fields[slotsAt:] { // such as "0-99" and "7"
			if strings.HasPrefix(r, "[") {
				return nil, s.unfit("is moving slots; let that finish, or end it with 'redis-cli --cluster fix'")
			}
			ends := strings.Split(r, "-")
			first, _ := strconv.Atoi(ends[0])
			last, _ := strconv.Atoi(ends[len(ends)-1])
			for slot := first; slot <= min(last, redisSlots-1); slot++ {
				h.slots[slot] = true
			}
		}
		return h, nil
	}
	return nil, s.unfit("does not list itself in CLUSTER NODES")
}
