package syntax

import "github.com/tallyhoe/verdict/internal/model/cluster"

// messageCommands have the numbers 56 and 57. A channel counts as a key, so that its messages have one log.
var messageCommands = since(cluster.ListLevel, []*Command{
	{Name: "publish", Number: 56, Arity: 3, Keys: OneKey},
	{Name: "spublish", Number: 57, Arity: 3, Keys: OneKey},
})
