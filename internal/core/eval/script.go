package eval

import (
	"iter"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/core/lua"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func init() {
	define("eval", func(t *Tx, args [][]byte) value.Value { return runScript(t, args, false) })
	define("eval_ro", func(t *Tx, args [][]byte) value.Value { return runScript(t, args, true) })
}

// Scripts returns what the scripts of the last Run have used.
func (e *Evaluator) Scripts() *lua.Budget { return &e.tx.scripts }

// SetID gives e the request ID of the next write, on which the random numbers of its scripts depend.
func (e *Evaluator) SetID(id outcome.ID) { e.tx.id = id }

// EVAL script numkeys key… arg…
func runScript(t *Tx, args [][]byte, readOnly bool) value.Value {
	keys, _ := syntax.ScriptKeys(args)
	s := lua.Script{Source: args[1], Keys: args[keys.First : keys.Last+1], Args: args[keys.Last+1:], Seed: uint64(t.Time())<<24 ^ t.version()}
	s.Unrevised, s.WithStruct = t.rules.Level.Old(), t.rules.Level >= cluster.CollectionLevel
	s.WithMsgpack, s.WithBatches = t.rules.Level >= cluster.ListLevel, t.rules.Level >= cluster.ScriptBatchLevel
	switch { // the second argument tells the scripts of one transaction apart
	case t.rules.Level >= cluster.MemberChargeLevel:
		s.Seed ^= xxh3.HashSeed(t.id[:], t.scriptsRun)
	case !s.Unrevised:
		s.Seed ^= xxh3.HashSeed(t.id[:], uint64(t.oldSteps()))
	}
	t.scriptsRun++
	host := &scriptHost{tx: t, slot: noSlot, readOnly: readOnly}
	if len(s.Keys) > 0 {
		host.slot = cluster.Slot(s.Keys[0])
	}
	if len(t.prefix) > 0 {
		s.Keys = t.shownKeys(s.Keys)
	}
	record, ofCart := t.recordOfScript(s.Keys, s.Args)
	draws, unsureSeed := t.scripts.Draws(), t.old.steps.Most > 0
	endStep := t.beginStepOfScript(s.Keys, s.Args)
	reply := lua.Run(s, host, &t.scripts)
	endStep()
	t.old.drew = t.old.drew || unsureSeed && t.scripts.Draws() > draws
	if ofCart && len(t.prefix) == 0 {
		reply = t.followScript(record, reply)
	}
	t.beyond = t.scripts.MetLimit() || t.beyond
	return reply
}

const noSlot = -1

// A scriptHost evaluates a script's commands as parts of its write.
type scriptHost struct {
	tx       *Tx
	slot     int // of the declared keys
	readOnly bool
	steps    int // of the current command
}

// What a command costs a script, in steps.
const (
	keySteps     = 15
	effectSteps  = 50
	memberSteps  = 5 // one that is read
	errorSteps   = 30
	floatSteps   = 5000 // for decimal arithmetic of extended precision
	bytesPerStep = 128  // of its keys' values, which it may copy

	effectOverhead = 32 // bytes
)

// Call implements [lua.Host].
func (h *scriptHost) Call(args [][]byte) (value.Value, lua.Cost) {
	before, reads, overcharge := len(h.tx.effects), h.tx.reads, h.tx.old.members
	h.steps = 0
	reply, err := h.evaluate(args)
	h.tx.old.noteCall(overcharge)
	h.tx.beyond = h.tx.beyond || syntax.IsLimit(err) || reply.Kind == value.TooLarge || reply.Kind == value.ReplyTooLarge
	if err != nil {
		reply, h.steps = value.ErrorOf(err.Error()), h.steps+errorSteps
	}
	cost := lua.Cost{Steps: h.steps + memberSteps*(h.tx.reads-reads)}
	for _, e := range h.tx.effects[before:] {
		cost.Steps += effectSteps
		if e.Kind == effect.Patch { // which counts as a Put of the whole value
			e.Value = h.tx.Get(e.Key).Value
		}
		cost.Written += effectOverhead + len(e.Key) + len(e.Value)
	}
	return reply, cost
}

func (h *scriptHost) evaluate(args [][]byte) (none value.Value, err error) {
	c := syntax.Named(args[0])
	if c != nil && c.Level > h.tx.rules.Level {
		c = nil // as on the replicas of an older release
	}
	switch {
	case c == nil && len(args) == 1 && syntax.Is(args[0], "time"):
		now := h.tx.Time()
		return value.ArrayOf(decimalOf(now/1000), decimalOf(now%1000*1000)), nil
	case c == nil && len(args) == 1 && syntax.Is(args[0], "ping"):
		return value.WithBody(value.Status, []byte("PONG")), nil
	case c == nil || c.IsScript() || c == syntax.Cart:
		h.tx.beyond = true
		has := "strings, collections, keys and pools"
		if h.tx.rules.Level < cluster.CollectionLevel {
			has = "strings, keys and pools"
		}
		return none, syntax.Failf("ERR Unknown Redis command called from script: %s; a script has those on %s, and TIME", syntax.Quote(args[0]), has)
	case !c.Takes(len(args)):
		return none, syntax.ErrArity(c.Name)
	case h.readOnly && !c.Reads:
		return none, syntax.Failure("ERR Write commands are not allowed from read-only scripts.")
	case c.Name == "incrbyfloat" || c.Name == "increx" || c.Name == "hincrbyfloat":
		h.steps += floatSteps
	}
	if len(h.tx.prefix) > 0 {
		args, err = h.tx.prefix.Apply(c, args)
	}
	if err != nil {
		return none, err
	}
	if c.Reads {
		return h.read(c, args)
	}
	return h.write(c, args)
}

func decimalOf(n int64) value.Value { return value.BytesOf(strconv.AppendInt(nil, n, 10)) }

func (h *scriptHost) read(c *syntax.Command, args [][]byte) (none value.Value, err error) {
	q, err := c.Query(make([]byte, 0, encodedSize(args)), args)
	if err != nil {
		return none, err
	}
	slot, err := syntax.SlotOfQuery(q)
	if err == nil {
		err = h.admit(slot, q.Keys())
	}
	if err != nil {
		return none, err
	}
	return h.tx.Read(c.Number, q), nil
}

func (h *scriptHost) write(c *syntax.Command, args [][]byte) (none value.Value, err error) {
	w, err := c.Write(make([]byte, 0, encodedSize(args)), args) // the effects will point into it
	if err != nil {
		return none, err
	}
	slot, err := syntax.SlotOfWrite(w)
	if err == nil {
		err = h.admit(slot, w.Keys())
	}
	if err != nil {
		return none, err
	}
	return h.tx.Write(w), nil
}

// encodedSize is about that of a command with these words.
func encodedSize(args [][]byte) (size int) {
	for _, word := range args {
		size += len(word) + 4
	}
	return size + len(args[1])
}

// admit charges for a command's keys, if they are in the script's slot.
func (h *scriptHost) admit(slot int, keys iter.Seq[[]byte]) error {
	if slot != h.slot {
		h.tx.beyond = true
		return syntax.Failure("ERR Script attempted to access a key outside the slot of its KEYS; declare a key, and give all a common {tag}")
	}
	for key := range keys {
		h.steps += keySteps + len(key)/4 + len(h.tx.Get(key).Value)/bytesPerStep
	}
	return nil
}
