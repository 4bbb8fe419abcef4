package syntax

import (
	"strings"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// hashCommands have the numbers from 100 to 119.
var hashCommands = since(cluster.CollectionLevel, []*Command{
	{Name: "hset", Number: 100, Arity: -4, Keys: OneKey, Check: checkPairs},
	{Name: "hmset", Number: 101, Arity: -4, Keys: OneKey, Check: checkPairs},
	{Name: "hsetnx", Number: 102, Arity: 4, Keys: OneKey},
	{Name: "hdel", Number: 103, Arity: -3, Keys: OneKey},
	{Name: "hincrby", Number: 104, Arity: 4, Keys: OneKey},
	{Name: "hincrbyfloat", Number: 105, Arity: 4, Keys: OneKey},
	{Name: "hget", Number: 106, Arity: 3, Keys: OneKey, Reads: true},
	{Name: "hmget", Number: 107, Arity: -3, Keys: OneKey, Reads: true},
	{Name: "hexists", Number: 108, Arity: 3, Keys: OneKey, Reads: true},
	{Name: "hstrlen", Number: 109, Arity: 3, Keys: OneKey, Reads: true},
	{Name: "hlen", Number: 110, Arity: 2, Keys: OneKey, Reads: true},
	{Name: "hgetall", Number: 111, Arity: 2, Keys: OneKey, Reads: true},
	{Name: "hkeys", Number: 112, Arity: 2, Keys: OneKey, Reads: true},
	{Name: "hvals", Number: 113, Arity: 2, Keys: OneKey, Reads: true},
	{Name: "hscan", Number: 114, Arity: -3, Keys: OneKey, Reads: true},
	{Name: "hrandfield", Number: 115, Arity: -2, Keys: OneKey, Reads: true},
})

// since gives a family of commands its level.
func since(level cluster.Level, family []*Command) []*Command {
	for _, c := range family {
		c.Level = level
	}
	return family
}

// checkPairs demands that the words after the key come in pairs.
func checkPairs(args [][]byte) error {
	if len(args)%2 != 0 {
		return ErrArity(strings.ToLower(string(args[0])))
	}
	return nil
}

// ParseScanOptions reads [MATCH pattern] [COUNT n]. The pattern is nil if any name will do.
func ParseScanOptions(words [][]byte) (pattern []byte, count int64, err error) {
	for count = 10; len(words) > 0; words = words[2:] {
		switch {
		case len(words) > 1 && Is(words[0], "match"):
			pattern = append([]byte{}, words[1]...)
		case len(words) > 1 && Is(words[0], "count"):
			count, err = ParseInt(words[1])
			if err != nil {
				return nil, 0, err
			}
			if count < 1 {
				return nil, 0, ErrSyntax
			}
		default:
			return nil, 0, ErrSyntax
		}
	}
	if string(pattern) == "*" {
		pattern = nil
	}
	return pattern, count, nil
}
