package syntax

import (
	"math"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A Block says how a command in the general form waits until it has something to give. Package front runs the command
// again whenever one of its keys has changed. The core never waits, so in a transaction or a script the command runs once.
type Block struct {
	Millis  int64                  // for how long; 0 is for ever
	IsEmpty func(value.Value) bool // whether a reply is one to wait after. The last such is given when the time is up.

	// A write must have a Probe, so that waiting logs nothing: a read that gives the write's reply if that would be empty.
	// A read may have one, whose first reply gives Fix the query to run from then on. Only a probe's keys are waited on.
	Probe command.Query
	Fix   func(q command.Query, probed value.Value) command.Query

	// CanWait tells by a write's probe that it would change something, and still give an empty reply.
	// A write with an ID then goes on waiting, since it can run only once.
	CanWait func(probed value.Value) bool

	// Line is set if the command takes what it finds. Of those that wait on one key in the same line, a change wakes only the first.
	Line string
}

// maxTimeout is in milliseconds. Redis adds it to the time of day.
const maxTimeout = math.MaxInt64 - 1<<42

const (
	errNegativeTimeout Failure = "ERR timeout is negative"
	errLongTimeout     Failure = "ERR timeout is out of range"
)
