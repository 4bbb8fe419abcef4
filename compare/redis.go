package main

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// redisBenchmark gives both servers the same number of requests: the settings'
// rate for their duration. The stock tool records no history.
func redisBenchmark(r *run) error {
	m, err := r.read(r.trial("redis").name(), benchBoth)
	if err != nil {
		return err
	}
	for _, command := range []string{"SET", "GET"} {
		ours, theirs := m[command], m["redis-"+command]
		r.atLeast(command+"/s", ours, noBar)
		r.atMost(command+"/s of redis-server", theirs, noBar)
		r.atLeast(command+": times redis-server", ours/theirs, 1)
	}
	return nil
}

func benchBoth(r *run) (m readout, err error) {
	theirs, err := r.benchRedisServer()
	if err != nil {
		return nil, err
	}
	err = r.onStage(false, func(s *stage) error {
		ours, err := r.redisBench(s.Addrs()[0], "--cluster")
		m = readout{"SET": ours["SET"], "GET": ours["GET"], "redis-SET": theirs["SET"], "redis-GET": theirs["GET"]}
		return err
	})
	return m, err
}

func (r *run) benchRedisServer() (map[string]float64, error) {
	ports, claim, err := local.ClaimPorts()
	if err != nil {
		return nil, err
	}
	defer claim.Close()
	dir, err := os.MkdirTemp(r.dir, "")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	host, port, _ := net.SplitHostPort(ports[0])
	server := exec.Command("redis-server", "--bind", host, "--port", port, "--dir", dir, "--save", "", "--appendonly", "yes", "--appendfsync", "always")
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := server.Start(); err != nil {
		return nil, fmt.Errorf("%w; install redis-server and redis-tools", err)
	}
	defer server.Wait()
	defer server.Process.Signal(syscall.SIGTERM) // which also ends a child that is rewriting the log
	if err := until(r.ctx, func(ctx context.Context) error { _, err := dial(ctx, ports[0]); return err }); err != nil {
		return nil, err
	}
	return r.redisBench(ports[0])
}

// redisBench returns the requests a second of each command.
func (r *run) redisBench(addr string, flags ...string) (map[string]float64, error) {
	host, port, _ := net.SplitHostPort(addr)
	out, err := exec.CommandContext(r.ctx, "redis-benchmark", append(flags, "-h", host, "-p", port, "--csv",
		"-t", "set,get", "-P", "32", "-c", "50", "--threads", "5", "-d", strconv.Itoa(load.Defaults().ValueSize),
		"-r", strconv.Itoa(r.Keys), "-n", strconv.Itoa(int(r.Rate*r.Duration.Seconds())))...).CombinedOutput()
	rates := map[string]float64{}
	for line := range bytes.Lines(out) {
		if fields, _ := csv.NewReader(bytes.NewReader(line)).Read(); len(fields) > 1 {
			rates[fields[0]], _ = strconv.ParseFloat(fields[1], 64)
		}
	}
	if err != nil || rates["SET"] == 0 || rates["GET"] == 0 {
		return nil, fmt.Errorf("redis-benchmark gave no figures (%v): %s", err, out)
	}
	return rates, nil
}
