package client

import "context"

// A Script is the source of a Lua script, as for Redis's EVAL. It runs as one write, at most
// once for an ID, and changes nothing if it fails. It is sent whole, so no node can lack it.
type Script string

// Eval runs script. It needs at least one key, and may use any that share their {tag}. [Outcome.Reply] has
// what it returns. It has won unless that is nil, false, 0 or an error, which is also in Outcome.Err.
func (c *Command) Eval(script Script, keys [][]byte, args ...[]byte) *Command {
	c.begin("EVAL").word(string(script)).number(int64(len(keys)))
	for _, key := range keys {
		c.key(key)
	}
	for _, arg := range args {
		c.value(arg)
	}
	return c
}

// Eval runs script with KEYS and ARGV, as [Command.Eval] describes.
func (c *Client) Eval(ctx context.Context, script Script, keys, args []string, opts ...WriteOption) Outcome {
	w := c.newWaiter()
	return c.do(ctx, w, w.command.Eval(script, asBytes(keys), asBytes(args)...), opts)
}
