package client

import (
	"context"
	"iter"
)

// Keys yields the names of the keys that match a pattern of SCAN, in pages, which may be empty. It gives every key that is
// present from its start to its end. Unless the pattern has a whole {tag} before its first wildcard, it looks at all of the
// cluster's keys. It treats errors as [Client.Changes] does.
func (c *Client) Keys(ctx context.Context, pattern string) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		for next := "0"; ; {
			cmd := new(Command).begin("SCAN").word(next).word("MATCH").word(pattern).word("COUNT").word("1000")
			cmd.keys = 1 // any node can answer
			reply, err := c.readParts(ctx, cmd, 2)
			if err != nil {
				if !yield(nil, err) || !mayRetry(ctx, err) {
					return
				}
				continue
			}
			next = string(reply[0].Body)
			var keys []string
			for key := range reply[1].Elements() {
				keys = append(keys, string(key.Body))
			}
			if !yield(keys, nil) || next == "0" {
				return
			}
		}
	}
}
