// Package lua runs Redis's scripts, which are in Lua 5.1. gopher-lua parses them. Its virtual machine cannot bound what one
// instruction costs, so this package compiles the syntax tree to Go closures, which charge a [Budget] for all that they do.
//
// A script's reply, its calls and its cost depend only on its source, its arguments and what its [Host] answers:
//
//  1. A table is traversed in the order in which its keys were first set.
//  2. No text shows an address, or the sign of a NaN.
//  3. Arithmetic uses only operations that IEEE 754 fixes, and none is fused.
//  4. A run shares nothing with another but its compiled code and the libraries, and can change neither.
//
// Every replica may run a script, so all of this, with each cost and message, belongs to the log's format.
//
// # Differences from Redis's Lua
//
//   - A script cannot create globals. There is no _G, arg, loadstring, coroutines, trigonometry or #!lua line.
//     There is no RESP3, so no reply such as {double=…} or {map=…}.
//   - These are errors: a zero byte in a pattern, in %c, or in a %s of under 100 bytes; a form feed; a comment that begins
//     --[= and is no long one; nan, inf or hexadecimal in JSON; getmetatable of a string; table.insert at a position below 1.
//   - pairs and cjson.encode go in the order in which keys were set, and table.sort keeps the order of equal elements.
//   - The length of a table with holes may be another of its borders. A statement may see a local variable from
//     before or after one of its calls has changed it. Lua leaves both open.
//   - tostring shows no address, the texts of errors differ, and a command gets -0 as 0.
//   - math.random differs from call to call, and is not fit for secrets. math.exp, log, log10 and ^ may differ in the last bit.
//   - Tail calls count towards the depth. In "local f = function", as in "local function f", f inside the body is the function itself.
//   - Two semicolons in a row are accepted, and so is a call whose opening parenthesis begins a line.
package lua

import (
	"fmt"

	"github.com/tallyhoe/verdict/internal/model/value"
)

// A Host executes a script's commands.
type Host interface {
	// Call returns a command's reply, which is good until the next call, and what the command has cost.
	Call(args [][]byte) (value.Value, Cost)
}

// Cost is what a command has taken, besides its arguments and its reply.
type Cost struct {
	Steps   int
	Written int // bytes of effects
}

// A Script is what to run.
type Script struct {
	Source     []byte
	Keys, Args [][]byte
	Seed       uint64 // for math.random

	// Unrevised keeps the differences from Redis that scripts had below level 10, since a log may hold such a script.
	Unrevised bool
	// WithStruct gives it the library struct, which scripts have from level 11. WithMsgpack gives it cmsgpack, from level 12.
	WithStruct, WithMsgpack bool
	// WithBatches gives it further steps for its source and its commands, from level 12.
	WithBatches bool
}

// A thread is the state of one run.
type thread struct {
	*Budget
	scratch
	host                    Host
	keys, args              *table
	random                  uint64
	unrevised               bool
	withStruct, withMsgpack bool
	withBatches             bool
	line                    int
	depth                   int      // of calls
	words                   [][]byte // of the last command
	text                    []byte   // their memory
}

// Run runs s, and returns its reply or an error. The caller must drop the effects of a script that fails.
func Run(s Script, host Host, budget *Budget) (reply value.Value) {
	if p := budget.Pacer; p != nil {
		defer budget.tellPacer(p.ScriptClock(), budget.Work())
	}
	t := threads.Get().(*thread)
	defer t.release()
	t.Budget, t.host, t.random, t.unrevised = budget, host, s.Seed, s.Unrevised
	t.withStruct, t.withMsgpack, t.withBatches = s.WithStruct, s.WithMsgpack, s.WithBatches
	defer func() {
		if cause := recover(); cause != nil {
			reply = t.failure(cause)
		}
	}()
	t.step(runSteps)
	p := t.load(s.Source)
	if p.err != nil {
		return errorReply(p.err.Error())
	}
	t.keys, t.args = t.listOf(s.Keys), t.listOf(s.Args)
	return t.reply(t.callForOne(&function{code: p.main}), 0)
}

// A thrown is the panic that carries a Lua error.
type thrown struct{ value any }

// fail raises an error that pcall can catch.
func (t *thread) fail(format string, args ...any) {
	panic(thrown{t.where() + fmt.Sprintf(format, args...)})
}

// failAtLimit is fail for what Redis would do.
func (t *thread) failAtLimit(format string, args ...any) {
	t.metLimit = true
	t.fail(format, args...)
}

func (t *thread) where() string { return fmt.Sprintf("user_script:%d: ", t.line) }

// BugPrefix begins the reply of a script that has met a bug in this package. A panic would stop every replica, at every start.
const BugPrefix = "ERR internal error in a script, which changed nothing; please report it: "

// failure returns the reply of a script that has ended with a panic.
func (t *thread) failure(cause any) value.Value {
	if t.exceeded != "" {
		return errorReply("ERR " + t.where() + "the script was stopped, and changed nothing: " + t.exceeded)
	}
	e, ok := cause.(thrown)
	if !ok {
		return errorReply(BugPrefix + t.where() + fmt.Sprint(cause))
	}
	switch v := e.value.(type) {
	case string:
		return errorReply("ERR " + v[:min(len(v), maxError)])
	case float64:
		return errorReply("ERR " + formatNumber(v))
	case *table:
		if text, ok := v.get("err").(string); ok {
			return errorReply(text)
		}
	}
	return errorReply("ERR " + t.where() + "the script raised an error that is a " + typeName(e.value))
}

func (t *thread) listOf(words [][]byte) *table {
	list := t.newTable(len(words))
	for _, word := range words {
		t.allocate(len(word) + stringSize)
		list.array = append(list.array, string(word))
	}
	return list
}
