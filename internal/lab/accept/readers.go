package accept

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// Readers counts the answers of leaders to readers that stayed with them while they were cut off.
type Readers struct {
	Fault   int   `json:"fault"`
	Writes  int64 `json:"writes"` // that committed meanwhile, wherever the leader was
	Served  int64 `json:"served"`
	Refused int64 `json:"refused"`
	Stale   int64 `json:"stale"`
}

const attachedReaders = 16

// attachReaders raises a counter in tag's group through the Go client, and reads it at one server, until end.
func attachReaders(ctx context.Context, p *part, server, fault int, tag string, end time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	writer, err := client.Dial(ctx, p.fleet.seedAddrs(p.run, server, clientPort), p.options)
	if err != nil {
		return err
	}
	defer writer.Close()
	key := fmt.Sprintf("%s:counter%d:%d", tag, fault, server)
	var acknowledged, served, refused, stale atomic.Int64
	var readers errgroup.Group
	for range attachedReaders {
		readers.Go(func() error {
			c, err := dialPlain(ctx, p, server)
			for err == nil && sleep.For(ctx, 5*time.Millisecond) {
				least := acknowledged.Load()
				reply, lost := c.ask("GET", key)
				if lost != nil {
					break
				}
				seen, _ := strconv.ParseInt(reply[0], 10, 64) // zero if absent
				switch {
				case strings.HasPrefix(reply[0], "-"):
					refused.Add(1)
				case seen < least:
					stale.Add(1)
				default:
					served.Add(1)
				}
			}
			return err
		})
	}
	for sleep.For(ctx, time.Millisecond) {
		if o := writer.Incr(ctx, key, 1); o.Status == client.Committed && o.Err == nil {
			acknowledged.Add(1)
		}
	}
	err = readers.Wait()
	p.note(event{Readers: &Readers{fault, acknowledged.Load(), served.Load(), refused.Load(), stale.Load()}})
	return err
}
