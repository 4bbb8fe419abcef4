package syntax

import "github.com/tallyhoe/verdict/internal/model/cluster"

// listCommands have the numbers from 233 to 254. Those that block are in pops.go.
var listCommands = since(cluster.ListLevel, []*Command{
	{Name: "lpush", Number: 233, Arity: -3, Keys: OneKey},
	{Name: "rpush", Number: 234, Arity: -3, Keys: OneKey},
	{Name: "lpushx", Number: 235, Arity: -3, Keys: OneKey},
	{Name: "rpushx", Number: 236, Arity: -3, Keys: OneKey},
	{Name: "lpop", Number: 237, Arity: -2, Keys: OneKey},
	{Name: "rpop", Number: 238, Arity: -2, Keys: OneKey},
	{Name: "lmpop", Number: 239, Arity: -4, Keys: Movable, FindKeys: countedKeys},
	{Name: "lmove", Number: 240, Arity: 5, Keys: twoKeys},
	{Name: "rpoplpush", Number: 241, Arity: 3, Keys: twoKeys},
	{Name: "linsert", Number: 242, Arity: 5, Keys: OneKey},
	{Name: "lset", Number: 243, Arity: 4, Keys: OneKey},
	{Name: "lrem", Number: 244, Arity: 4, Keys: OneKey},
	{Name: "ltrim", Number: 245, Arity: 4, Keys: OneKey},
	{Name: "llen", Number: 246, Arity: 2, Keys: OneKey, Reads: true},
	{Name: "lindex", Number: 247, Arity: 3, Keys: OneKey, Reads: true},
	{Name: "lrange", Number: 248, Arity: 4, Keys: OneKey, Reads: true},
	{Name: "lpos", Number: 249, Arity: -3, Keys: OneKey, Reads: true},
})
