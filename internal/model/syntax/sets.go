package syntax

import "github.com/tallyhoe/verdict/internal/model/cluster"

// setCommands have the numbers from 160 to 179.
var setCommands = since(cluster.CollectionLevel, []*Command{
	{Name: "sadd", Number: 160, Arity: -3, Keys: OneKey},
	{Name: "srem", Number: 161, Arity: -3, Keys: OneKey},
	{Name: "spop", Number: 162, Arity: -2, Keys: OneKey},
	{Name: "smove", Number: 163, Arity: 4, Keys: twoKeys},
	{Name: "sunionstore", Number: 164, Arity: -3, Keys: AllKeys},
	{Name: "sinterstore", Number: 165, Arity: -3, Keys: AllKeys},
	{Name: "sdiffstore", Number: 166, Arity: -3, Keys: AllKeys},
	{Name: "scard", Number: 167, Arity: 2, Keys: OneKey, Reads: true},
	{Name: "sismember", Number: 168, Arity: 3, Keys: OneKey, Reads: true},
	{Name: "smismember", Number: 169, Arity: -3, Keys: OneKey, Reads: true},
	{Name: "smembers", Number: 170, Arity: 2, Keys: OneKey, Reads: true},
	{Name: "sscan", Number: 171, Arity: -3, Keys: OneKey, Reads: true},
	{Name: "srandmember", Number: 172, Arity: -2, Keys: OneKey, Reads: true},
	{Name: "sunion", Number: 173, Arity: -2, Keys: AllKeys, Reads: true},
	{Name: "sinter", Number: 174, Arity: -2, Keys: AllKeys, Reads: true},
	{Name: "sdiff", Number: 175, Arity: -2, Keys: AllKeys, Reads: true},
	{Name: "sintercard", Number: 176, Arity: -3, Keys: Movable, FindKeys: countedKeys, Reads: true},
})

// bitCommands take a string for an array of bits. They have the numbers from 180 to 189.
var bitCommands = since(cluster.CollectionLevel, []*Command{
	{Name: "setbit", Number: 180, Arity: 4, Keys: OneKey},
	{Name: "bitop", Number: 181, Arity: -4, Keys: KeyRange{First: 2, Last: -1, Step: 1}},
	{Name: "bitfield", Number: 182, Arity: -2, Keys: OneKey},
	{Name: "getbit", Number: 183, Arity: 3, Keys: OneKey, Reads: true},
	{Name: "bitcount", Number: 184, Arity: -2, Keys: OneKey, Reads: true},
	{Name: "bitpos", Number: 185, Arity: -3, Keys: OneKey, Reads: true},
	{Name: "bitfield_ro", Number: 186, Arity: -2, Keys: OneKey, Reads: true},
})
