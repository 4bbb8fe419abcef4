package server

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyhoe/verdict/internal/network/names"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// namesInterval paces a member's first look-ups of names that it has not needed yet, and its retries of a save.
const namesInterval = 250 * time.Millisecond

// keepNames gets an answer for each of the peers' addresses, and keeps r's answers in dir. Only a
// member runs it, so an empty folder stays empty. A failure to save stops nothing.
func keepNames(ctx context.Context, r *names.Resolver, dir *os.Root, me *identity, log *slog.Logger) {
	warnings := rate.Sometimes{Interval: time.Minute}
	var listed *record
	var unlearnt []string // of its addresses
	for every := time.Tick(namesInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-every:
			if latest := me.record.Load(); latest != listed {
				listed, unlearnt = latest, me.peerAddrs()
			}
			unlearnt = r.Learn(unlearnt)
		case <-r.Changed():
			err := r.Save(dir)
			if err != nil && sleep.For(ctx, namesInterval) {
				warnings.Do(func() {
					log.Warn("cannot save the addresses of peers; a restart will need the name service", "err", err)
				})
			}
		}
	}
}

// peerAddrs returns every address that this member may dial.
func (me *identity) peerAddrs() []string {
	addrs := slices.Clone(me.cfg.Join)
	for _, n := range me.cached().Nodes {
		if n.ID != me.self {
			addrs = append(addrs, me.addrOf(n))
		}
	}
	return addrs
}

// followRecords runs work for every record of addrs, and follows their changes until stop is closed.
// The context of a call ends when its record has gone.
func followRecords(ctx context.Context, r *names.Resolver, addrs []string, stop <-chan struct{}, work func(ctx context.Context, record string)) {
	running := map[string]context.CancelFunc{}
	for {
		records := r.Expand(addrs)
		for record, cancel := range running {
			if !slices.Contains(records, record) {
				cancel()
				delete(running, record)
			}
		}
		for _, record := range records {
			if running[record] == nil {
				ctx, cancel := context.WithCancel(ctx)
				running[record] = cancel
				go work(ctx, record)
			}
		}
		select {
		case <-time.After(joinInterval / 4): // so that all records are asked before one admits the node
		case <-stop:
			return
		case <-ctx.Done():
			return
		}
	}
}
