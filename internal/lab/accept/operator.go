package accept

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// An Order is what became of one of the operator's commands.
type Order struct {
	Fault     int           `json:"fault"`
	Took      time.Duration `json:"took_ns"`
	Failure   string        `json:"failure,omitempty"`
	Groups    int           `json:"groups"`  // that committed a change of members
	Changes   int           `json:"changes"` // of members
	Undecided int           `json:"changes_without_verdict"`
}

// operate is the operator's role: it founds the cluster, and gives the run's orders.
func operate(ctx context.Context, p *part, data string) error {
	r := p.run
	p.noteSetup()
	log, err := appendTo(p.path(logFile))
	if err != nil {
		return err
	}
	defer log.Close()

	sleepUntil(ctx, r.nodesStart())
	founders := awaitServers(ctx, p, p.fleet.following(0, len(p.fleet.Servers)), "/healthz")
	if len(founders) == 0 {
		return errors.New("no node answered within the run's setup")
	} else if len(founders) < len(p.fleet.Servers) {
		p.problem(fmt.Errorf("the cluster was founded on the %d servers that answered, of %d", len(founders), len(p.fleet.Servers)))
	}
	args := []string{"init", "--groups", strconv.Itoa(r.Groups), "--nodes", commas(p.fleet.addrs(r, founders, peerPort))}
	if r.Retention > 0 {
		args = append(args, "--retention", r.Retention.String())
	}
	err = retry(ctx, r.warms(), func() error {
		cmd := p.command(ctx, founders[0], args...)
		cmd.Stdout, cmd.Stderr = log, log
		return cmd.Run()
	})
	if err != nil {
		return fmt.Errorf("the cluster was not founded: %w: %s", err, p.lastLogged())
	}
	fmt.Fprintf(log, "founded after %.1f s\n", time.Since(r.nodesStart()).Seconds())

	var orders sync.WaitGroup
	if r.Archive {
		orders.Go(func() { p.problem(keepArchive(ctx, p, filepath.Join(data, r.Title()+"-archive"), log)) })
	}
	for i, f := range r.Faults {
		if f.Kind.byOperator() && sleepUntil(ctx, r.At(f.At)) {
			orders.Go(func() { p.note(event{Order: giveOrder(ctx, p, i, log)}) })
		}
	}
	sleepUntil(ctx, r.closes())
	status, err := p.command(ctx, 0, "status", "--json").Output()
	if err != nil {
		err = fmt.Errorf("status after the sale: %w", err)
	}
	orders.Wait()
	<-ctx.Done() // the audit needs the clock
	return errors.Join(err, p.saveCompressed("status.json.gz", status))
}

func giveOrder(ctx context.Context, p *part, index int, log io.Writer) *Order {
	f, o, began := p.run.Faults[index], &Order{Fault: index}, time.Now()
	var err error
	switch f.Kind {
	case Drain:
		err = o.changeMembers(ctx, p, log, "drain", serverName(f.Servers[0]), "--json")
	case Move:
		err = o.changeMembers(ctx, p, log, "move", "--all", "--json")
	case Backup:
		err = pipe(p.command(ctx, 0, "backup", "-"), exec.CommandContext(ctx, p.binary, "backup", "--verify", "-"), log)
	}
	o.Took = time.Since(began)
	if err != nil {
		o.Failure = err.Error()
	}
	return o
}

// changeMembers gives an order again if it is refused, as it is during any group's election. The run
// has then not gone as planned, but it still shows what the order does.
func (o *Order) changeMembers(ctx context.Context, p *part, log io.Writer, args ...string) error {
	const tries = 5
	for try := 1; ; try++ {
		err := o.follow(p.command(ctx, 0, args...), log)
		if err == nil || o.Changes > 0 || try == tries || !sleep.For(ctx, time.Second) {
			return err
		}
		p.problem(fmt.Errorf("the %s was ordered again after: %s", args[0], p.lastLogged()))
	}
}

// follow runs a command that prints changes of members, and counts them.
func (o *Order) follow(cmd *exec.Cmd, log io.Writer) error {
	var lines bytes.Buffer
	cmd.Stdout, cmd.Stderr = io.MultiWriter(&lines, log), log
	err := cmd.Run()
	changed := map[string]bool{}
	for line := range bytes.Lines(lines.Bytes()) {
		var change struct {
			Group   json.RawMessage
			Outcome string
		}
		err = errors.Join(err, json.Unmarshal(line, &change))
		o.Changes++
		if change.Outcome == "committed" {
			changed[string(change.Group)] = true
		} else if change.Outcome != "not-applied" {
			o.Undecided++
		}
	}
	o.Groups = len(changed)
	return err
}

// pipe runs two commands, with the output of the first as the input of the second.
func pipe(from, to *exec.Cmd, log io.Writer) error {
	input, err := to.StdinPipe()
	if err != nil {
		return err
	}
	from.Stdout, from.Stderr, to.Stdout, to.Stderr = input, log, log, log
	if err := to.Start(); err != nil {
		return err
	}
	return errors.Join(from.Run(), input.Close(), to.Wait())
}
