package client

import (
	"context"
	"fmt"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// Read makes any other read whose first argument is a key, such as HGETALL, and returns its reply. name may end with a subcommand, as in "XINFO STREAM".
func (c *Client) Read(ctx context.Context, name, key string, args ...string) (Value, error) {
	first, sub, hasSub := strings.Cut(name, " ")
	if row := syntax.Named([]byte(first)); row == nil || !row.Reads { // a read is sent again without an ID
		return Value{}, fmt.Errorf("verdict: %q is no read of a key; send a write with Command.Raw", name)
	}
	cmd := new(Command).begin(first)
	if hasSub {
		cmd.word(sub)
	}
	cmd.key([]byte(key))
	for _, arg := range args {
		cmd.value([]byte(arg))
	}
	return c.readReply(ctx, cmd)
}
