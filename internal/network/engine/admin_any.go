package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/names"
)

const (
	// adminStagger is how long a node has to answer its greeting before the next is greeted too.
	adminStagger = 300 * time.Millisecond

	// How long a silent address is waited for, once a node has answered whose cluster does not list it. The verb
	// status then goes to that node, since it changes nothing and names its cluster. Any other is not sent.
	statusWait = 2 * time.Second
	verbWait   = 10 * time.Second
)

// ErrNotSent is wrapped by the error of [AdminAny] if no node could be reached.
var ErrNotSent = errors.New("nothing was sent")

// An adminGreeting is the result of greeting one of the addresses of [AdminAny].
type adminGreeting struct {
	index  int
	socket *socket
	err    error
	listed []string // those of the earlier addresses that are nodes of this one's cluster
}

// AdminAny is [Admin] at the first of addrs that can be reached. The Go client's AdminAny has the rules.
func AdminAny(ctx context.Context, addrs []string, o Options, verb string, arg func() []byte) ([]byte, error) {
	o = o.withNames()
	greetings := make(chan adminGreeting, len(addrs))
	var silent []int          // the addresses that have been greeted and have not answered, in order
	var ready []adminGreeting // those that have, in order
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for range silent {
			ready = append(ready, <-greetings)
		}
		for _, g := range ready {
			if g.err == nil {
				g.socket.Close()
			}
		}
	}()
	silentBefore := func(index int) (list []string) {
		for _, i := range silent {
			if i < index {
				list = append(list, addrs[i])
			}
		}
		return list
	}
	wait, anyCluster := verbWait, false
	if verb == "status" {
		wait = statusWait
	}
	hasTurn := func(g adminGreeting) bool {
		return anyCluster || !slices.ContainsFunc(silentBefore(g.index), func(addr string) bool { return !slices.Contains(g.listed, addr) })
	}
	doubt := func() error {
		return fmt.Errorf("%w: no answer from %s, and %s does not show that it is in the same cluster; if it is, leave out the silent addresses",
			ErrNotSent, strings.Join(silentBefore(ready[0].index), ", "), addrs[ready[0].index])
	}

	var notReady, refusedGreeting error
	var waited <-chan time.Time
	unreached := ErrNotSent
	for next := 0; next < len(addrs) || len(silent)+len(ready) > 0; {
		if i := slices.IndexFunc(ready, hasTurn); i >= 0 {
			g := ready[i]
			ready = slices.Delete(ready, i, i+1)
			reply, err := g.socket.callOnce(ctx, addrs[g.index], adminWords(verb, arg())...)
			refusal, refused := errors.AsType[ServerError](err)
			if err != nil && !refused {
				return nil, fmt.Errorf("no answer from %s, which may have acted all the same: %w", addrs[g.index], err)
			} else if err == nil || refusal.Code() != "NOTREADY" {
				return reply, err
			}
			notReady = fmt.Errorf("%s: %w", addrs[g.index], err)
			continue
		}
		var tooLong <-chan time.Time
		if next < len(addrs) {
			go func(index int, earlier []string) {
				g := adminGreeting{index: index}
				g.socket, g.err = openForVerbs(ctx, addrs[index], &o)
				if g.err == nil && len(earlier) > 0 {
					g.listed, g.err = g.socket.listedAmong(ctx, o.Names, earlier)
				}
				greetings <- g
			}(next, silentBefore(next))
			silent, next, tooLong = append(silent, next), next+1, time.After(adminStagger)
		}
		if waited == nil && len(ready) > 0 {
			waited = time.After(wait)
		}
		select {
		case <-tooLong:
		case <-waited:
			waited, anyCluster = nil, verb == "status"
			if !anyCluster && len(ready) > 0 {
				return nil, doubt()
			}
		case g := <-greetings:
			var err error
			refusal, refused := errors.AsType[ServerError](g.err)
			switch {
			case ended(ctx) && len(ready) > 0:
				err = doubt()
				ready = append(ready, g) // to be closed
			case g.err == nil:
				ready = append(ready, g)
				slices.SortFunc(ready, func(a, b adminGreeting) int { return a.index - b.index })
			case !refused:
				unreached = fmt.Errorf("%w; %w", unreached, g.err)
			case refusal.Code() == "NOTREADY":
				notReady = fmt.Errorf("%s: %w", addrs[g.index], g.err)
			case len(silentBefore(g.index)) == 0:
				err = g.err
			default: // it may be another cluster's refusal, and an earlier node may yet answer
				refusedGreeting = g.err
			}
			silent = slices.DeleteFunc(silent, func(i int) bool { return i == g.index })
			if err != nil {
				return nil, err
			}
		}
	}
	return nil, cmp.Or(notReady, refusedGreeting, unreached)
}

// ended is true from ctx's deadline on. A dial can fail for that deadline before ctx says so.
func ended(ctx context.Context) bool {
	deadline, limited := ctx.Deadline()
	return ctx.Err() != nil || limited && !time.Now().Before(deadline)
}

// listedAmong returns those of addrs at which the node's map lists a node. If it fails, it closes the socket.
func (s *socket) listedAmong(ctx context.Context, r *names.Resolver, addrs []string) (listed []string, err error) {
	m, err := s.askMap(ctx)
	if _, refused := err.(ServerError); refused { // it has no map yet
		return nil, nil
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("asking the node at %s for its map: %w", s.RemoteAddr(), err)
	}
	return listedIn(ctx, r, m, addrs), nil
}

// listedIn returns those of addrs that are of nodes in m.
func listedIn(ctx context.Context, r *names.Resolver, m *cluster.Map, addrs []string) (listed []string) {
	ctx, cancel := context.WithTimeout(ctx, statusWait) // for the names
	defer cancel()
	for _, addr := range addrs {
		exact := func(n cluster.Node) bool { return n.Addr == addr }
		resolved := func(n cluster.Node) bool { return sameAddress(ctx, r, n.Addr, addr) }
		if slices.ContainsFunc(m.Nodes, exact) || slices.ContainsFunc(m.Nodes, resolved) {
			listed = append(listed, addr)
		}
	}
	return listed
}

// sameAddress reports whether a and b have the same port, and hosts that share an IP address.
func sameAddress(ctx context.Context, r *names.Resolver, a, b string) bool {
	_, portA, _ := net.SplitHostPort(a)
	_, portB, _ := net.SplitHostPort(b)
	if portA != portB {
		return false
	}
	recordsA, _ := r.Records(ctx, a)
	recordsB, _ := r.Records(ctx, b)
	return slices.ContainsFunc(recordsA, func(x string) bool {
		return slices.ContainsFunc(recordsB, func(y string) bool { return names.Target(x) == names.Target(y) })
	})
}
