package accept

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A Machine is one of a Fleet.
type Machine struct {
	Fleet
	Self      string            // its host, as the Fleet has it
	Binaries  map[string]string // paths by label; that of "" is this program
	Secrets   string            // folder
	Data      string            // folder for the nodes' data, which is deleted after each run
	Snapshots string            // folder on another volume for their snapshots, if any
	Out       string            // folder for the records
	Progress  io.Writer
}

// Follow does the machine's part in each run that is not over. Called again
// after a power cut, it starts the machine's node on the folder that it had.
func (m *Machine) Follow(ctx context.Context, plan *Plan) error {
	roles := m.roles()
	if len(roles) == 0 {
		return fmt.Errorf("--self is %q, which is not a server, a generator or the operator", m.Self)
	}
	var parts []part
	var clock commonClock
	for i := range plan.Runs {
		r := &plan.Runs[i]
		binary, err := exec.LookPath(m.Binaries[r.Binary])
		if err != nil {
			return fmt.Errorf("the run %s needs --binary %s=PATH: %w", r.Name, r.Binary, err)
		}
		a, err := loadAccess(m.Secrets, r.TLS)
		if err != nil {
			return err
		}
		if time.Now().Before(r.End()) {
			parts = append(parts, part{fleet: &m.Fleet, run: r, access: a, binary: binary, clock: &clock})
		}
	}
	if len(parts) == 0 {
		return errors.New("by that --start, all runs are over")
	}
	if m.Self == m.Operator {
		listener, err := net.ListenPacket("udp", listenAddr(m.Self, m.Port))
		if err != nil {
			return err
		}
		defer listener.Close()
		go history.ServeClock(listener)
	}
	conn, err := net.Dial("udp", m.clockAddr())
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go clock.follow(ctx, conn)

	var failures []error
	for _, p := range parts {
		if !sleepUntil(ctx, p.run.Start) {
			return ctx.Err()
		}
		fmt.Fprintf(m.Progress, "%s: until %s\n", p.run.Title(), p.run.End().UTC().Format(time.TimeOnly))
		var all errgroup.Group
		for name, do := range roles {
			all.Go(func() error { return p.record(ctx, filepath.Join(m.Out, p.run.Title(), name), do) })
		}
		failures = append(failures, all.Wait())
	}
	return errors.Join(failures...)
}

type role func(context.Context, *part) error

func (m *Machine) roles() map[string]role {
	roles := map[string]role{}
	if i := slices.Index(m.Servers, m.Self); i >= 0 {
		roles[serverName(i)] = func(ctx context.Context, p *part) error { return serve(ctx, p, i, m.Data, m.Snapshots) }
	}
	if i := slices.Index(m.Generators, m.Self); i >= 0 {
		roles[generatorName(i)] = func(ctx context.Context, p *part) error { return generate(ctx, p, i) }
	}
	if m.Self == m.Operator {
		roles[operatorName] = func(ctx context.Context, p *part) error { return operate(ctx, p, m.Data) }
	}
	return roles
}

// A part is what one role needs for one run.
type part struct {
	fleet *Fleet
	run   *Run
	access
	binary string
	clock  *commonClock
	*recorder
}

// record does a role until the run's end at the latest, and notes its failure for the report.
func (p part) record(ctx context.Context, dir string, do role) (err error) {
	ctx, cancel := context.WithDeadline(ctx, p.run.End())
	defer cancel()
	p.recorder, err = newRecorder(dir)
	if err != nil {
		return err
	}
	err = do(ctx, &p)
	p.problem(err)
	p.note(event{Finished: true})
	return errors.Join(err, p.close())
}

// command returns a subcommand of the run's binary that talks to the cluster, through the given server and the next few.
func (p *part) command(ctx context.Context, server int, args ...string) *exec.Cmd {
	addrs := []string{"--addr", commas(p.fleet.seedAddrs(p.run, server, clientPort))}
	return exec.CommandContext(ctx, p.binary, slices.Concat(args, addrs, p.clientFlags)...)
}

func (p *part) dial(ctx context.Context, addr string) (net.Conn, error) {
	if p.options.TLS != nil {
		return (&tls.Dialer{Config: p.options.TLS}).DialContext(ctx, "tcp", addr)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

// page gets a page from a node's HTTP port.
func (p *part) page(ctx context.Context, server int, path string) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, "GET", "http://"+p.fleet.addr(p.run, server, adminPort)+path, nil)
	if err != nil {
		return nil, err
	}
	if p.run.TLS {
		req.URL.Scheme = "https"
		req.SetBasicAuth(p.options.Username, p.options.Password)
	}
	res, err := (&http.Transport{TLSClientConfig: p.options.TLS, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	if res.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s of %s: %s", path, serverName(server), res.Status)
	}
	return io.ReadAll(res.Body)
}

// due returns when a fault begins by this machine's clock.
func (p *part) due(f *Fault) time.Time { return p.clock.local(p.run.At(f.At)) }

func sleepUntil(ctx context.Context, t time.Time) bool { return sleep.For(ctx, time.Until(t)) }

// retry repeats try until it succeeds or the deadline has passed.
func retry(ctx context.Context, deadline time.Time, try func() error) error {
	for {
		err := try()
		if err == nil || time.Now().After(deadline) || !sleep.For(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

func appendTo(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}
