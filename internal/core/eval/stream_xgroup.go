package eval

import (
	"bytes"
	"fmt"

	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has XGROUP, which makes and removes groups and consumers.

func init() {
	defineWithSubcommands("xgroup", []subcommand{
		{"create", -5, createGroup},
		{"setid", -5, setGroupID},
		{"destroy", 4, inGroupOr(value.Int(0), destroyGroup)},
		{"createconsumer", 5, inGroup(createConsumer)},
		{"delconsumer", 5, inGroup(deleteConsumer)},
	})
}

// A subcommand is named by the first argument of its command.
type subcommand struct {
	name  string
	arity int // as in a row of the table
	run   function
}

func defineWithSubcommands(name string, subs []subcommand) {
	define(name, func(t *Tx, args [][]byte) value.Value {
		for _, sub := range subs {
			switch row := (syntax.Command{Arity: sub.arity}); {
			case !syntax.Is(args[1], sub.name):
			case !row.Takes(len(args)):
				return failure(syntax.ErrArity(name + "|" + sub.name))
			default:
				return sub.run(t, args)
			}
		}
		return errorf("ERR unknown subcommand '%.128s'. Try %s HELP.", args[1], bytes.ToUpper(args[0]))
	})
}

// errorf returns an error that shows a client's words.
func errorf(format string, words ...any) value.Value {
	return value.ErrorOf(fmt.Sprintf(format, words...))
}

func errSubcommandSyntax(args [][]byte) error {
	return syntax.Failf("ERR unknown subcommand or wrong number of arguments for '%s'. Try %s HELP.", args[1], bytes.ToUpper(args[0]))
}

var (
	errNoStream  = value.ErrorOf("ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically.")
	errBusyGroup = value.ErrorOf("BUSYGROUP Consumer Group name already exists")
)

func errNoGroup(key, name []byte) value.Value {
	return errorf("NOGROUP No such consumer group '%.1024s' for key name '%s'", name, key)
}

// inGroup returns the function of XGROUP subcommand key group…, given one for the arguments after those.
func inGroup(f func(g *consumerGroup, args [][]byte) value.Value) function {
	return inGroupOr(value.Value{}, f)
}

// inGroupOr is inGroup with another reply than an error for an absent group.
func inGroupOr(absent value.Value, f func(g *consumerGroup, args [][]byte) value.Value) function {
	return func(t *Tx, args [][]byte) value.Value {
		return t.onStream(args[2], func(s *stream) value.Value {
			switch g := s.group(args[3]); {
			case g != nil:
				return f(g, args[4:])
			case !s.exists():
				return errNoStream
			case absent.Kind != 0:
				return absent
			}
			return errNoGroup(args[2], args[3])
		})
	}
}

// parseGroupOptions reads [MKSTREAM] [ENTRIESREAD n], of which only CREATE has the first.
func parseGroupOptions(args [][]byte, creates bool) (makesStream bool, read uint64, err error) {
	n := int64(-1)
	for words := args[5:]; len(words) > 0 && err == nil; words = words[1:] {
		switch {
		case creates && syntax.Is(words[0], "mkstream"):
			makesStream = true
		case syntax.Is(words[0], "entriesread") && len(words) > 1:
			words = words[1:]
			n, err = syntax.ParseInt(words[0])
			if n < -1 {
				err = syntax.Failure("ERR value for ENTRIESREAD must be positive or -1")
			}
		default:
			err = errSubcommandSyntax(args)
		}
	}
	return makesStream, uint64(n), err
}

// moveTo stores g with the ID in word as the last that it has delivered.
func (g *consumerGroup) moveTo(word []byte, parse func([]byte, uint64) (entryID, error), read uint64) (err error) {
	g.delivered, g.read = g.last, read
	if string(word) != "$" {
		g.delivered, err = parse(word, 0)
	}
	g.put()
	return err
}

// XGROUP CREATE key group id|$ [MKSTREAM] [ENTRIESREAD n]
func createGroup(t *Tx, args [][]byte) value.Value {
	makesStream, read, err := parseGroupOptions(args, true)
	if err != nil {
		return failure(err)
	}
	return t.onStream(args[2], func(s *stream) value.Value {
		if !s.exists() && !makesStream {
			return errNoStream
		}
		taken := s.group(args[3]) != nil
		g := consumerGroup{stream: s, name: args[3], number: s.newNumber()}
		if err := g.moveTo(args[4], parseEntryID, read); err != nil {
			return failure(err)
		}
		if taken {
			return errBusyGroup
		}
		return value.Of(value.OK)
	})
}

// XGROUP SETID key group id|$ [ENTRIESREAD n]
func setGroupID(t *Tx, args [][]byte) value.Value {
	_, read, err := parseGroupOptions(args, false)
	if err != nil {
		return failure(err)
	}
	return inGroup(func(g *consumerGroup, args [][]byte) value.Value {
		if err := g.moveTo(args[0], parseAnyID, read); err != nil {
			return failure(err)
		}
		return value.Of(value.OK)
	})(t, args)
}

// XGROUP DESTROY key group
func destroyGroup(g *consumerGroup, _ [][]byte) value.Value {
	g.acknowledgeAll(g.pendingRun())
	consumers := g.consumerRun()
	consumers.RemoveRange(consumers.bounds())
	g.Part(groupsPart).Remove(g.name)
	return value.Int(1)
}

// XGROUP CREATECONSUMER key group consumer
func createConsumer(g *consumerGroup, args [][]byte) value.Value {
	_, had := g.consumer(args[0])
	if !had {
		g.putConsumer(g.see(args[0]))
	}
	return value.Int(one(!had))
}

// XGROUP DELCONSUMER key group consumer has won if there was such, even with nothing pending.
func deleteConsumer(g *consumerGroup, args [][]byte) value.Value {
	c, had := g.consumer(args[0])
	if !had {
		return value.Int(0)
	}
	g.consumerRun().Remove(g.consumerName(c.name))
	return value.Sum(int64(g.acknowledgeAll(g.ownedBy(c))))
}
