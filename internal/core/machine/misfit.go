package machine

import (
	"fmt"
	"strings"
)

// A Misfit is the panic of a replica whose log does not fit its state, or its group's log. It concerns
// that replica alone, so its host stops it and goes on. The replica's memory is then only fit to be closed.
type Misfit string

func (m Misfit) Error() string { return string(m) }

// BlameEntry, if deferred, makes a Misfit of a panic.
func BlameEntry() {
	if cause := recover(); cause != nil {
		panic(misfitOf(cause))
	}
}

// misfitOf panics again if the cause is in the allocator, which all the node's groups share.
func misfitOf(cause any) Misfit {
	text := fmt.Sprint(cause)
	if strings.HasPrefix(text, "arena: ") {
		panic(cause)
	}
	return Misfit(text)
}
