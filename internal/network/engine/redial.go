package engine

import (
	"context"
	"net"
	"time"
)

// A machine without power answers nothing, and the kernel repeats a lost SYN only after a second.
// So a node that has failed is dialled afresh while the first dial waits. At most five dials are open at once.
const (
	redialInterval = 60 * time.Millisecond // unless the client is one of a crowd
	redialLasts    = 4                     // intervals, for each dial but the first, which has all the time that a long link needs
)

// redial returns the first connection that a call of dial gives, or the first error that is not a repeat's timeout.
func redial(ctx context.Context, interval time.Duration, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	report := func(conn net.Conn, err error) {
		select {
		case results <- result{conn, err}:
		case <-returned:
			if err == nil {
				conn.Close()
			}
		}
	}
	repeat := func() {
		ctx, cancel := context.WithTimeout(ctx, redialLasts*interval)
		defer cancel()
		if conn, err := dial(ctx); err == nil || !ended(ctx) {
			report(conn, err)
		}
	}

	go func() { report(dial(ctx)) }()
	for every := time.Tick(interval); ; {
		select {
		case r := <-results:
			return r.conn, r.err
		case <-every:
			go repeat()
		}
	}
}
