package api

import (
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// This file has the commands of subscribers. PUBLISH is a write, and so a row of package syntax.

func pubSubTable() []*spec {
	return []*spec{
		{name: "subscribe", arity: -2, role: auth.Reader, run: subscribe(front.InChannel)},
		{name: "psubscribe", arity: -2, role: auth.Reader, run: subscribe(front.InPattern)},
		{name: "ssubscribe", arity: -2, role: auth.Reader, run: subscribe(front.InShardChannel)},
		{name: "unsubscribe", arity: -1, role: auth.Reader, run: unsubscribe(front.InChannel)},
		{name: "punsubscribe", arity: -1, role: auth.Reader, run: unsubscribe(front.InPattern)},
		{name: "sunsubscribe", arity: -1, role: auth.Reader, run: unsubscribe(front.InShardChannel)},
		{name: "pubsub", arity: -2, subs: []*spec{
			{name: "pubsub|channels", arity: -2, role: auth.Reader, run: listChannels(front.InChannel)},
			{name: "pubsub|shardchannels", arity: -2, role: auth.Reader, run: listChannels(front.InShardChannel)},
			{name: "pubsub|numsub", arity: -2, role: auth.Reader, run: countSubscribers(front.InChannel)},
			{name: "pubsub|shardnumsub", arity: -2, role: auth.Reader, run: countSubscribers(front.InShardChannel)},
			{name: "pubsub|numpat", arity: 2, role: auth.Reader, run: countPatterns},
		}},
	}
}

const (
	errTaggedSubscriber failure = "ERR a tagged connection has no subscriptions; open another"
	errLongChannel      failure = "ERR channel too long: the limit for a name or a pattern is 1 KiB"
	errManyChannels     failure = "ERR reply too large: the limit for channels is 4 MiB; give a narrower pattern"
)

// SUBSCRIBE channel…, and its like
func subscribe(in front.Interest) func(*conn, [][]byte) error {
	return func(c *conn, args [][]byte) error {
		prefix := c.server.cfg.Prefix
		switch {
		case c.IsTagged():
			return errTaggedSubscriber
		case slices.ContainsFunc(args[1:], func(name []byte) bool { return len(prefix)+len(name) > command.MaxKey }):
			return errLongChannel
		}
		if err := c.needNode(); err != nil {
			return err
		}
		return c.Subscribe(in, prefix, args[1:])
	}
}

// UNSUBSCRIBE [channel…], and its like
func unsubscribe(in front.Interest) func(*conn, [][]byte) error {
	return func(c *conn, args [][]byte) error {
		if c.IsTagged() {
			return errTaggedSubscriber
		}
		c.Unsubscribe(in, args[1:])
		return nil
	}
}

// onlyListens reports whether the client could not tell a reply from a message.
func (c *conn) onlyListens() bool { return c.Subscribed() && c.Version == resp.V2 }

// checkListening refuses what such a client may not send.
func checkListening(s *spec) error {
	if strings.HasSuffix(s.name, "subscribe") || s.name == "ping" || s.name == "quit" || s.name == "reset" {
		return nil
	}
	return syntax.Failf("ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", s.name)
}

// plainForm returns the form of a write without an ID. That of a PUBLISH counts this server's subscribers, as a node of Redis Cluster does.
func (c *conn) plainForm(s *spec, args [][]byte) front.Form {
	if sharded := s.name == "spublish"; (sharded || s.name == "publish") && isClosed(c.server.attached) {
		return front.CountingForm(c.server.Channels.Receivers(args[1], sharded))
	}
	return front.PlainForm
}

// PUBSUB CHANNELS [pattern], and SHARDCHANNELS
func listChannels(in front.Interest) func(*conn, [][]byte) error {
	return func(c *conn, args [][]byte) error {
		if len(args) > 3 {
			return syntax.ErrArity("pubsub|" + strings.ToLower(string(args[1])))
		}
		if len(args) == 3 && len(args[2]) > command.MaxKey {
			return errLongChannel
		}
		var names []string
		size := 0
		for _, name := range c.server.Channels.Names(in) {
			name = name[len(c.server.cfg.Prefix):]
			if len(args) == 2 || syntax.Match(args[2], []byte(name)) {
				names, size = append(names, name), size+len(name)
			}
			if size > command.MaxResponse {
				return errManyChannels
			}
		}
		if err := c.Claim(2*size, front.ForCommands); err != nil {
			return err
		}
		c.Reply(func(dst []byte) []byte { return resp.AppendBulks(dst, names) })
		return nil
	}
}

// PUBSUB NUMSUB [channel…], and SHARDNUMSUB
func countSubscribers(in front.Interest) func(*conn, [][]byte) error {
	return func(c *conn, args [][]byte) error {
		c.Reply(func(dst []byte) []byte {
			dst = resp.AppendArray(dst, 2*len(args[2:]))
			for _, name := range args[2:] {
				n := c.server.Channels.Count(in, slices.Concat(c.server.cfg.Prefix, name))
				dst = resp.AppendInt(resp.AppendBulk(dst, name), int64(n))
			}
			return dst
		})
		return nil
	}
}

// PUBSUB NUMPAT
func countPatterns(c *conn, _ [][]byte) error {
	c.replyInt(int64(len(c.server.Channels.Names(front.InPattern))))
	return nil
}

// HangUp implements [front.Driver].
func (c *conn) HangUp() {
	go func() {
		c.server.cfg.Logger.Warn("a subscriber has fallen too far behind, or its messages have left the feed, so its connection was closed", "client", c.ID)
		c.server.places.mu.Lock()
		defer c.server.places.mu.Unlock()
		c.server.places.giveUp(c)
	}()
}
