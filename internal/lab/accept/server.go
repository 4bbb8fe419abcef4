package accept

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// serve is a server's role: it answers the probe, runs a node, and injects that node's faults.
func serve(ctx context.Context, p *part, me int, data, snapshots string) error {
	r, name := p.run, p.run.Title()+"-"+serverName(me)
	dir := filepath.Join(data, name)
	if _, err := os.Stat(p.path(logFile)); err == nil {
		p.note(event{Resumed: true})
	}
	if err := os.MkdirAll(filepath.Join(dir, "data"), 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if snapshots != "" {
		snapshots = filepath.Join(snapshots, name)
		defer os.RemoveAll(snapshots)
		if err := linkFolder(snapshots, filepath.Join(dir, "data", "snapshots")); err != nil {
			return err
		}
	}
	if time.Now().Before(r.nodesStart()) {
		p.problem(answerProbes(ctx, p, me, dir))
	}

	log, err := appendTo(p.path(logFile))
	if err != nil {
		return err
	}
	defer log.Close()
	n := &node{argv: serveCommand(p, me, dir), log: log, exited: p.problem}
	if err := n.start(); err != nil {
		return err
	}
	defer n.kill()

	var watchers sync.WaitGroup
	watchers.Go(func() { p.noteUsage(ctx, r, n.pid) })
	watchers.Go(func() { p.problem(observe(ctx, p, me)) })
	for i, f := range r.Faults {
		if f.Kind.byServer() && time.Now().Before(r.At(f.At)) && sleepUntil(ctx, r.At(f.At-notice)) {
			p.problem(inject(ctx, p, me, n, i))
		}
	}
	watchers.Wait()
	<-ctx.Done()
	return nil
}

// linkFolder makes a folder and a link to it, unless they exist.
func linkFolder(dir, link string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	if err := os.Symlink(dir, link); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return os.MkdirAll(dir, 0o700)
}

func serveCommand(p *part, me int, dir string) []string {
	f, r := p.fleet, p.run
	listen := func(which int) string { return listenAddr(f.Servers[me], f.port(r, which)) }
	argv := []string{
		p.binary, "serve", "--name", serverName(me), "--data", filepath.Join(dir, "data"), "--log-format", "json",
		"--addr", listen(clientPort), "--peer", listen(peerPort), "--admin", listen(adminPort),
		"--advertise-addr", f.addr(r, me, clientPort), "--advertise-peer", f.addr(r, me, peerPort),
		"--join", commas(f.seedAddrs(r, me+1, peerPort)),
	}
	if zone := f.zone(me); zone != "" {
		argv = append(argv, "--zone", zone)
	}
	return slices.Concat(argv, p.serveFlags, r.Serve)
}

// observe saves the node's metrics and a profile from the middle of the time before the faults, and its metrics as the sale opens and closes.
func observe(ctx context.Context, p *part, me int) error {
	usual := p.run.usual()
	if opens := p.run.At(0); time.Now().Before(opens) && sleepUntil(ctx, opens) {
		metrics, err := p.page(ctx, me, "/metrics")
		p.problem(errors.Join(err, p.saveCompressed(firstMetrics, metrics)))
	}
	if middle := p.run.At(usual / 2); time.Now().Before(middle) && sleepUntil(ctx, middle) {
		metrics, err := p.page(ctx, me, "/metrics")
		if err != nil {
			return err
		}
		clients, err := countClients(ctx, p, me)
		if err != nil {
			return err
		}
		p.note(event{Clients: clients})
		profile, err := p.page(ctx, me, fmt.Sprint("/debug/pprof/profile?seconds=", min(max(int(usual.Seconds()/4), 1), 5)))
		err = errors.Join(err, os.WriteFile(p.path("cpu.pprof"), profile, 0o644), p.saveCompressed(usualMetrics, metrics))
		if err != nil {
			return err
		}
	}
	sleepUntil(ctx, p.run.closes())
	metrics, err := p.page(ctx, me, "/metrics")
	return errors.Join(err, p.saveCompressed("last-metrics.gz", metrics))
}

// usual returns for how long the sale runs before any operation can meet a fault.
func (r *Run) usual() time.Duration {
	if len(r.Faults) == 0 {
		return r.Length
	}
	return r.Faults[0].At - interval
}
