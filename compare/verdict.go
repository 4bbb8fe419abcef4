package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The ports of Verdict and of etcd on each machine.
const (
	clientPort = 7400
	peerPort   = 7500
	httpPort   = 7600
)

// A verdictStore is run through its own command line alone, so it can be of any version.
type verdictStore struct {
	binary string
	addrs  []string
}

func startVerdict(ctx context.Context, s setup, f fleet) (store, error) {
	for _, m := range f.machines {
		argv := []string{s.Binary, "serve", "--name", m.name, "--data", filepath.Join(m.dir, "data"),
			"--addr", m.addr(clientPort), "--peer", m.addr(peerPort), "--admin", m.addr(httpPort)}
		if s.Timeout != 0 {
			argv = append(argv, "--election-timeout", s.Timeout.String())
		}
		if err := m.start(argv...); err != nil {
			return nil, err
		}
	}
	if err := awaitOK(ctx, f.addrs(httpPort), "/healthz"); err != nil {
		return nil, err
	}
	v := verdictStore{s.Binary, f.addrs(clientPort)}
	_, err := v.run(ctx, "init", "--nodes", strings.Join(f.addrs(peerPort), ","), fmt.Sprint("--replicas=", cmp.Or(s.Copies, machineCount)))
	if err != nil {
		return nil, err
	}
	return v, awaitOK(ctx, f.addrs(httpPort), "/readyz")
}

func awaitOK(ctx context.Context, addrs []string, path string) error {
	client := http.Client{Timeout: time.Second}
	return until(ctx, func(context.Context) error {
		for _, addr := range addrs {
			reply, err := client.Get("http://" + addr + path)
			if err != nil {
				return err
			}
			reply.Body.Close()
			if reply.StatusCode != http.StatusOK {
				return fmt.Errorf("%s%s says %s", addr, path, reply.Status)
			}
		}
		return nil
	})
}

func (v verdictStore) run(ctx context.Context, args ...string) ([]byte, error) {
	var messages bytes.Buffer
	cmd := exec.CommandContext(ctx, v.binary, append(args, "--addr", strings.Join(v.addrs, ","))...)
	cmd.Stderr = &messages
	text, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("verdict %s: %w: %s", args[0], err, &messages)
	}
	return text, err
}

func (v verdictStore) stock(ctx context.Context, cfg load.Config) error {
	_, err := v.run(ctx, "bench", "--duration=0", fmt.Sprint("--keys=", cfg.Keys))
	return err
}

func (v verdictStore) sell(ctx context.Context, cfg load.Config) (*load.Result, error) {
	text, failed := v.run(ctx, "bench", "--json", "--stocked", fmt.Sprint("--keys=", cfg.Keys),
		fmt.Sprint("--rate=", cfg.Rate), fmt.Sprint("--in-flight=", cfg.InFlight), "--start-at="+cfg.StartAt.Format(time.RFC3339Nano),
		fmt.Sprint("--warmup=", cfg.Warmup), fmt.Sprint("--duration=", cfg.Duration))
	sold := new(load.Result)
	if err := json.Unmarshal(text, sold); err != nil {
		return nil, errors.Join(failed, err)
	}
	return sold, nil // the command also fails for wrong answers, which the result counts
}

func (v verdictStore) leader(ctx context.Context, key string) (string, error) {
	text, err := ask(ctx, v.addrs[0], "TOPOLOGY")
	if err != nil {
		return "", err
	}
	var m cluster.Map
	if err := json.Unmarshal([]byte(text), &m); err != nil {
		return "", err
	}
	n, ok := m.Node(m.Groups[cluster.GroupOf(cluster.Slot([]byte(key)), len(m.Groups))].Leader)
	if !ok {
		return "", fmt.Errorf("the group of %s has no leader", key)
	}
	return n.Addr, nil
}
