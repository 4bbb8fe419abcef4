package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/load"
)

type benchTarget interface {
	load.Target
	Close()
}

var routings = map[string]client.Routing{"by-load": client.ByLoad, "leaders": client.ToLeaders, "homes": client.ToHomes}

// connect opens all connections before the sale, which would otherwise measure that.
// The Go client can do without some, as it must when a leader dies.
func (b *bench) connect(ctx context.Context, progress io.Writer) (benchTarget, error) {
	o, err := b.options()
	if err != nil {
		return nil, err
	}
	var known bool
	if o.Routing, known = routings[b.route]; !known {
		return nil, fmt.Errorf("--route is %q; give by-load, leaders or homes", b.route)
	}
	scout, err := client.Dial(ctx, b.addrs, o)
	if err != nil {
		return nil, err
	}
	addrs, groups := scout.Addrs(), scout.Groups()
	scout.Close()
	if b.plain {
		return load.NewCrowd(ctx, load.CrowdConfig{
			Addrs: addrs, Groups: groups, Connections: b.connections, Resends: b.resends, Options: o,
		})
	}

	b.Workers = b.WorkersFor(b.clients)
	runtime.GOMAXPROCS(b.Threads(b.clients))

	// A client has o.Connections to each node that leads a group.
	clients, leaders := cmp.Or(b.clients, b.WorkerCount()), min(len(addrs), groups)
	if b.connections > 0 {
		clients = min(clients, max(1, b.connections/leaders))
		o.Connections = 1 + (b.connections-1)/(clients*leaders)
	}
	o.MaxPending, o.SpreadReads = max(b.InFlight, 1<<16), b.spreadReads
	o.Patient = b.patient
	var gateways load.Gateways
	for i := range clients {
		if len(b.zones) > 0 {
			o.Zone = b.zones[i%len(b.zones)]
		}
		c, err := client.Dial(ctx, b.addrs, o)
		if err != nil {
			gateways.Close()
			return nil, err
		}
		gateways = append(gateways, &load.Gateway{Client: c, Resends: b.resends, UntilServed: b.untilServed})
		if err := c.Connect(ctx); err != nil {
			fmt.Fprintln(progress, "going on without some leaders:", err)
		}
	}
	return gateways, nil
}
