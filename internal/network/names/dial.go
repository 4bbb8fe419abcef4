package names

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/tallyhoe/verdict/internal/network/socket"
	"github.com/tallyhoe/verdict/internal/sys/stagger"
)

// headStart is how long one record has before the next is tried too.
const headStart = 250 * time.Millisecond

// A Dialer makes connections of type C to any record of a name.
type Dialer[C any] struct {
	Resolver *Resolver

	// Connect dials one record. It includes any handshake, so that a record is passed over if the wrong server is there, or a frozen one.
	Connect func(ctx context.Context, record string) (C, error)
	Close   func(C)

	// AwaitLookup lets a dial that has failed at a kept answer wait a moment for a new one. It is for callers that dial only once.
	AwaitLookup bool
}

// TCP connects to a record.
func TCP(ctx context.Context, record string) (net.Conn, error) {
	return (&net.Dialer{Control: socket.Prepare}).DialContext(ctx, "tcp", Target(record))
}

// Dial returns the first connection that one of addr's records gives. If it fails
// and so has the name's last look-up, the error wraps a [*net.DNSError].
func (d Dialer[C]) Dial(ctx context.Context, addr string) (c C, err error) {
	a := parse(addr)
	if !a.needsLookup() {
		return d.Connect(ctx, addr)
	}
	kept, err := d.Resolver.answered(ctx, a.name)
	if err != nil {
		return c, err
	}
	c, err = d.dialRecords(ctx, a, kept)
	if err == nil {
		return c, nil
	}
	if d.AwaitLookup {
		kept.pending.await(ctx)
	}
	now := d.Resolver.peek(a.name)
	if addsTo(kept.ips, now.ips) {
		return d.dialRecords(ctx, a, entry{ips: now.ips})
	} else if now.err != nil {
		err = Doubt(err, now.err)
	}
	return c, err
}

// Doubt adds to a failure at a kept address that the look-up of its name fails too.
func Doubt(failure, lookup error) error {
	return fmt.Errorf("%w; that address may be out of date: %w", failure, lookup)
}

// dialRecords tries e's addresses. It gives up as soon as e's pending look-up brings another.
func (d Dialer[C]) dialRecords(ctx context.Context, a address, e entry) (C, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if e.pending != nil {
		go func() {
			select {
			case <-ctx.Done():
			case <-e.pending.done:
				if addsTo(e.ips, d.Resolver.peek(a.name).ips) {
					cancel()
				}
			}
		}()
	}
	return stagger.First(ctx, a.records(e.ips), headStart, func(ctx context.Context, record string) (C, error) {
		c, err := d.Connect(ctx, record)
		if err == nil {
			d.Resolver.prefer(a.name, parse(record).ip)
		}
		return c, err
	}, d.Close)
}
