// Package names turns host names into addresses, for nodes and for clients.
//
// A name's last good answer is used at once, however old it is. Using a name also
// starts a look-up in the background, unless one is under way or has just ended. So a name
// server that is slow or down delays only a name that it has never answered.
//
// A record is one of a name's addresses, written name@ip:port. It keeps the name for TLS, and
// is accepted wherever this package takes an address.
package names

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// lookupInterval is the rest between two look-ups of a name. It does not
	// grow, because a node that was long dead may return at another address.
	lookupInterval = time.Second

	// lookupWait is for how long, from its start, a look-up is waited for by those that have an earlier answer and doubt it.
	lookupWait = time.Second

	// lookupTimeout allows for a silent first name server, and several search domains.
	lookupTimeout = time.Minute

	maxNames   = 4096 // beyond that, the name that has been unused for longest is forgotten
	maxRecords = 64   // of one name; beyond that, the lowest addresses are kept
)

// A Lookup asks the name service, as [net.Resolver.LookupNetIP] does.
type Lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)

// A Resolver remembers what the name service has said. It is safe for concurrent use.
//
// Invariants:
//  1. A name that it remembers has at most one look-up under way.
//  2. Only a good answer replaces a good answer.
//  3. A slice of addresses is replaced, never modified.
type Resolver struct {
	lookup  Lookup
	changed chan struct{} // holds a token when an answer has changed

	mu    sync.Mutex
	names map[string]*entry
}

type entry struct {
	ips     []netip.Addr // the last good answer; the address that last worked is first
	err     error        // of the last look-up that has ended; a [*net.DNSError]
	pending *query       // nil if no look-up is under way
	due     time.Time    // no look-up starts before this
	used    time.Time
}

// A query is one look-up.
type query struct {
	began time.Time
	done  chan struct{}
}

// New returns a Resolver that asks lookup or, if that is nil, the system.
func New(lookup Lookup) *Resolver {
	if lookup == nil {
		lookup = net.DefaultResolver.LookupNetIP
	}
	return &Resolver{lookup: lookup, changed: make(chan struct{}, 1), names: map[string]*entry{}}
}

// use returns what is known of name, having started a look-up if one is due.
func (r *Resolver) use(name string) entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.entry(name)
	e.used = time.Now()
	if e.pending == nil && !e.used.Before(e.due) {
		e.pending = &query{began: e.used, done: make(chan struct{})}
		go r.refresh(name, e)
	}
	return *e
}

// peek returns what is known of name, and starts nothing.
func (r *Resolver) peek(name string) entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e := r.names[name]; e != nil {
		return *e
	}
	return entry{}
}

// entry finds or adds name. The lock is held.
func (r *Resolver) entry(name string) *entry {
	if r.names[name] != nil {
		return r.names[name]
	}
	if len(r.names) == maxNames {
		var oldest string
		for other, e := range r.names {
			if oldest == "" || e.used.Before(r.names[oldest].used) {
				oldest = other
			}
		}
		delete(r.names, oldest)
	}
	r.names[name] = new(entry)
	return r.names[name]
}

// refresh makes e's pending look-up. It outlives the caller that started it.
func (r *Resolver) refresh(name string, e *entry) {
	ips, err := r.ask(name)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil && (addsTo(e.ips, ips) || addsTo(ips, e.ips)) {
		e.ips = ips
		r.noteChange()
	}
	close(e.pending.done)
	e.err, e.pending, e.due = err, nil, time.Now().Add(lookupInterval)
}

func (r *Resolver) noteChange() {
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

// ask returns at least one address, or a [*net.DNSError].
func (r *Resolver) ask(name string) (ips []netip.Addr, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	found, err := r.lookup(ctx, "ip", name)
	if failure, ok := errors.AsType[*net.DNSError](err); ok {
		return nil, failure
	} else if err != nil {
		return nil, &net.DNSError{Name: name, Err: err.Error()}
	} else if len(found) == 0 {
		return nil, &net.DNSError{Name: name, Err: "the name has no address", IsNotFound: true}
	}
	for _, ip := range found {
		ips = append(ips, ip.Unmap())
	}
	if len(ips) > maxRecords {
		slices.SortFunc(ips, netip.Addr.Compare)
		ips = slices.Clone(ips[:maxRecords])
	}
	return ips, nil
}

// addsTo reports whether ips has an address that known lacks.
func addsTo(known, ips []netip.Addr) bool {
	return slices.ContainsFunc(ips, func(ip netip.Addr) bool { return !slices.Contains(known, ip) })
}

// prefer puts ip first among name's addresses.
func (r *Resolver) prefer(name string, ip netip.Addr) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.entry(name)
	if i := slices.Index(e.ips, ip); i > 0 {
		e.ips = slices.Concat(e.ips[i:], e.ips[:i])
	}
}

// answered is use, but it waits for the look-up if there is no earlier answer. Its error is a [*net.DNSError].
func (r *Resolver) answered(ctx context.Context, name string) (entry, error) {
	e := r.use(name)
	if len(e.ips) == 0 && e.pending != nil {
		select {
		case <-e.pending.done:
		case <-ctx.Done():
		}
		e = r.peek(name)
	}
	switch {
	case len(e.ips) > 0:
		return e, nil
	case e.err != nil:
		return e, e.err
	}
	return e, errOverdue(name)
}

// await reports whether q has ended within lookupWait of its start. A nil query has.
func (q *query) await(ctx context.Context) bool {
	if q == nil {
		return true
	}
	select {
	case <-q.done:
		return true
	case <-time.After(lookupWait - time.Since(q.began)):
	case <-ctx.Done():
	}
	return false
}

func errOverdue(name string) error {
	return &net.DNSError{Name: name, Err: "no answer from the name server in time", IsTimeout: true}
}

// Check returns a [*net.DNSError] unless addr needs no look-up, or the name service answers for it at present.
// After such an error, silence at a kept address says nothing about the name's owner, who may have moved.
func (r *Resolver) Check(ctx context.Context, addr string) error {
	a := parse(addr)
	if !a.needsLookup() {
		return nil
	}
	if e := r.use(a.name); !e.pending.await(ctx) && e.err == nil {
		return errOverdue(a.name)
	}
	return r.peek(a.name).err
}

// Learn starts a look-up for the first of addrs whose name has never had one, so that an answer is there when it is needed.
// It returns the addresses after that one.
func (r *Resolver) Learn(addrs []string) (rest []string) {
	for i, addr := range addrs {
		a := parse(addr)
		if !a.needsLookup() {
			continue
		}
		if r.peek(a.name).used.IsZero() {
			r.use(a.name)
			return addrs[i+1:]
		}
	}
	return nil
}
