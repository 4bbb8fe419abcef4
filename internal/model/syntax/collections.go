package syntax

import (
	"strings"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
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

// sortedSetCommands have the numbers from 120 to 159.
var sortedSetCommands = since(cluster.CollectionLevel, []*Command{
	{Name: "zadd", Number: 120, Arity: -4, Keys: OneKey},
	{Name: "zincrby", Number: 121, Arity: 4, Keys: OneKey},
	{Name: "zrem", Number: 122, Arity: -3, Keys: OneKey},
	{Name: "zpopmin", Number: 123, Arity: -2, Keys: OneKey},
	{Name: "zpopmax", Number: 124, Arity: -2, Keys: OneKey},
	{Name: "zmpop", Number: 125, Arity: -4, Keys: Movable, FindKeys: countedKeys},
	{Name: "zremrangebyrank", Number: 126, Arity: 4, Keys: OneKey},
	{Name: "zremrangebyscore", Number: 127, Arity: 4, Keys: OneKey},
	{Name: "zremrangebylex", Number: 128, Arity: 4, Keys: OneKey},
	{Name: "zrangestore", Number: 129, Arity: -5, Keys: twoKeys},
	{Name: "zunionstore", Number: 130, Arity: -4, Keys: Movable, FindKeys: destinationAndCountedKeys},
	{Name: "zinterstore", Number: 131, Arity: -4, Keys: Movable, FindKeys: destinationAndCountedKeys},
	{Name: "zdiffstore", Number: 132, Arity: -4, Keys: Movable, FindKeys: destinationAndCountedKeys},
	{Name: "zcard", Number: 133, Arity: 2, Keys: OneKey, Reads: true},
	{Name: "zscore", Number: 134, Arity: 3, Keys: OneKey, Reads: true},
	{Name: "zmscore", Number: 135, Arity: -3, Keys: OneKey, Reads: true},
	{Name: "zrank", Number: 136, Arity: -3, Keys: OneKey, Reads: true},
	{Name: "zrevrank", Number: 137, Arity: -3, Keys: OneKey, Reads: true},
	{Name: "zscan", Number: 138, Arity: -3, Keys: OneKey, Reads: true},
	{Name: "zrandmember", Number: 139, Arity: -2, Keys: OneKey, Reads: true},
	{Name: "zcount", Number: 140, Arity: 4, Keys: OneKey, Reads: true},
	{Name: "zlexcount", Number: 141, Arity: 4, Keys: OneKey, Reads: true},
	{Name: "zrange", Number: 142, Arity: -4, Keys: OneKey, Reads: true},
	{Name: "zrevrange", Number: 143, Arity: -4, Keys: OneKey, Reads: true},
	{Name: "zrangebyscore", Number: 144, Arity: -4, Keys: OneKey, Reads: true},
	{Name: "zrevrangebyscore", Number: 145, Arity: -4, Keys: OneKey, Reads: true},
	{Name: "zrangebylex", Number: 146, Arity: -4, Keys: OneKey, Reads: true},
	{Name: "zrevrangebylex", Number: 147, Arity: -4, Keys: OneKey, Reads: true},
	{Name: "zunion", Number: 148, Arity: -3, Keys: Movable, FindKeys: countedKeys, Reads: true},
	{Name: "zinter", Number: 149, Arity: -3, Keys: Movable, FindKeys: countedKeys, Reads: true},
	{Name: "zdiff", Number: 150, Arity: -3, Keys: Movable, FindKeys: countedKeys, Reads: true},
	{Name: "zintercard", Number: 151, Arity: -3, Keys: Movable, FindKeys: countedKeys, Reads: true},
})

// countedKeys finds the keys of "name numkeys key…". If numkeys is wrong it takes the next word, and the command's function says so.
func countedKeys(args [][]byte) (KeyRange, error) {
	return KeyRange{First: 2, Last: 1 + max(keyCount(args[1:]), 1), Step: 1}, nil
}

// destinationAndCountedKeys is that for "name destination numkeys key…".
func destinationAndCountedKeys(args [][]byte) (KeyRange, error) {
	if n := keyCount(args[2:]); n > 0 {
		return KeyRange{First: 1, Last: 2 + n, Step: command.AroundSecond}, nil
	}
	return OneKey, nil
}

// keyCount returns the number in the first word if so many words follow, and otherwise 0.
func keyCount(words [][]byte) int {
	if n, err := ParseInt(words[0]); err == nil && 0 < n && n < int64(len(words)) {
		return int(n)
	}
	return 0
}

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
