package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

// A clockReading is what another machine's clock showed at one instant of this one's monotonic clock.
type clockReading struct {
	name string
	wall int64 // in Unix milliseconds; zero if there is no reading
	at   time.Time
}

// operatorClock takes the time that a command has just sent with its request.
func operatorClock(wall int64) clockReading {
	return clockReading{"the machine that runs this command", wall, time.Now()}
}

// readClocks asks each of nodes for its time. A node that does not answer gets no reading.
func (c *caller) readClocks(ctx context.Context, nodes []cluster.Node) []clockReading {
	readings, _ := each(nodes, func(n cluster.Node) (clockReading, error) {
		d, asked, err := timedCall[description](ctx, c, askTimeout, transport.Callee{Addr: n.Peer, Node: n.ID}, "describe", nil)
		return clockReading{n.Name, d.Clock, asked.Add(time.Since(asked) / 2)}, err
	})
	return readings
}

// agreedTime returns the present time, if the operator's clock and those of all the
// nodes that answer agree on it. The nodes that are named as required must answer.
func (c *caller) agreedTime(ctx context.Context, operator clockReading, nodes []cluster.Node, required ...string) (int64, error) {
	if operator.wall == 0 {
		return 0, errors.New("the request has no clock, which is its sender's time in Unix milliseconds")
	}
	readings := append(c.readClocks(ctx, nodes), operator)
	now := time.Now()
	var clocks []placement.Clock
	for _, r := range readings {
		if r.wall != 0 {
			clocks = append(clocks, placement.Clock{Name: r.name, Time: r.wall + now.Sub(r.at).Milliseconds()})
		} else if slices.Contains(required, r.name) {
			return 0, fmt.Errorf("%s did not say what time it is; try again", r.name)
		}
	}
	return placement.AgreedTime(clocks)
}
