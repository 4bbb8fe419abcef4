package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

type etcdStore struct {
	target *etcdTarget
	addrs  []string
}

// startEtcd sets etcd up for a long load. Its default quota would stop it within minutes, so it gets more, and compacts often.
// It keeps many entries, so that a member that was away catches up from the log. See journal/32-a-fair-shot-for-etcd.md.
func startEtcd(ctx context.Context, s setup, f fleet) (store, error) {
	var members []string
	for _, m := range f.machines {
		members = append(members, m.name+"=http://"+m.addr(peerPort))
	}
	for _, m := range f.machines {
		client, peer := "http://"+m.addr(clientPort), "http://"+m.addr(peerPort)
		argv := []string{
			"/proc/self/exe", asEtcd, "--name=" + m.name, "--data-dir=" + filepath.Join(m.dir, "data"),
			"--listen-client-urls=" + client, "--advertise-client-urls=" + client,
			"--listen-peer-urls=" + peer, "--initial-advertise-peer-urls=" + peer,
			"--listen-client-http-urls=http://" + m.addr(httpPort), "--initial-cluster=" + strings.Join(members, ","),
			fmt.Sprint("--quota-backend-bytes=", int64(8<<30)),
			"--auto-compaction-mode=periodic", "--auto-compaction-retention=30s",
			"--snapshot-count=100000", "--snapshot-catchup-entries=100000", "--log-level=error",
		}
		if ms := s.Timeout.Milliseconds(); ms != 0 {
			argv = append(argv, fmt.Sprint("--election-timeout=", ms), fmt.Sprint("--heartbeat-interval=", max(1, ms/10)))
		}
		if err := m.start(argv...); err != nil {
			return nil, err
		}
	}
	addrs := f.addrs(clientPort)
	target, err := newEtcdTarget(ctx, addrs, s.Deadline)
	return etcdStore{target, addrs}, err
}

func (e etcdStore) stock(ctx context.Context, cfg load.Config) error {
	return stockTarget(ctx, e.target, cfg)
}

func (e etcdStore) sell(ctx context.Context, cfg load.Config) (*load.Result, error) {
	e.target.saleEnds = cfg.StartAt.Add(cfg.Warmup + cfg.Duration)
	return sellTarget(ctx, e.target, cfg)
}

func (e etcdStore) leader(ctx context.Context, _ string) (string, error) {
	for _, addr := range e.addrs {
		status, err := e.target.clients[0].Status(ctx, addr)
		if err != nil || status.Leader == status.Header.MemberId {
			return addr, err
		}
	}
	return "", errors.New("etcd has no leader")
}
