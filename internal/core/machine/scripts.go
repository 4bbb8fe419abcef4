package machine

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/lua"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// Work is what writes have taken in this process, in the steps of a script.
type Work struct {
	Steps   int
	Metered int64 // their work and the steps of their scripts, as every replica counts those
	long    bool  // some write's scripts were
	large   bool  // some write may have left much memory in the evaluator
}

// stepWork is what a script's step comes to in the units of [eval.MaxWork].
const stepWork = 1 << 10

// add counts e's last write.
func (w *Work) add(e *eval.Evaluator) {
	w.Steps += e.Scripts().Work() + int(e.Work()/stepWork)
	w.Metered += e.Work() + stepWork*int64(e.Scripts().Steps())
	w.long = w.long || e.Scripts().Long()
	w.large = w.large || e.Work() >= eval.WorkOfBytes(largeEntry)
}

// A Pacer limits the processor time that a node gives to long scripts.
type Pacer interface {
	// BeginLongScript reports whether a leader may go on with a script that has proved long. If so, EndLongScript follows.
	BeginLongScript() bool
	EndLongScript()

	// See [lua.Pacer].
	ScriptClock() time.Duration
	NoteLongScript(began time.Duration, steps int)
}

// SetPacer has p told of the long scripts that m applies. Only the first call counts.
func (m *Machine) SetPacer(p Pacer) {
	if b := m.eval.Scripts(); b.Pacer == nil {
		b.Pacer = &permit{Pacer: p}
	}
}

// SetPacer lets p put off the long scripts that f is to decide. Only the first call counts.
func (f *Forecast) SetPacer(p Pacer) {
	if f.permit.Pacer == nil {
		f.permit.Pacer, f.eval.Scripts().Pacer = p, &f.permit
	}
}

// A permit is the Pacer's consent to the long scripts of one new entry. It is asked for when the first proves long.
type permit struct {
	Pacer
	needed          bool // not so for the scripts that are in the log already
	granted, denied bool
}

// MayGoOn implements [lua.Pacer].
func (p *permit) MayGoOn() bool {
	if p.needed && !p.granted && !p.denied {
		p.granted = p.BeginLongScript()
		p.denied = !p.granted
	}
	return !p.denied
}

// NoteLongScript leaves out a script that was stopped, which counts as having taken all its steps.
func (p *permit) NoteLongScript(began time.Duration, steps int) {
	if !p.denied {
		p.Pacer.NoteLongScript(began, steps)
	}
}

func (p *permit) end() {
	if p.granted {
		p.EndLongScript()
	}
	*p = permit{Pacer: p.Pacer}
}

// roomOf returns what a write's scripts take of the room for an entry's sequences. So a sequence ends after a script that has run away.
func roomOf(b *lua.Budget) int { return stepRoom * b.Steps() }

const stepRoom = 3

// mostRoomOf is roomOf for e's last write, at the replica that is charged most.
func mostRoomOf(e *eval.Evaluator) int { return roomOf(e.Scripts()) + stepRoom*e.OldSteps().Most }

func hasScript(w command.Write) bool {
	switch w.Kind() {
	case command.General:
		return syntax.Numbered(w.Call().Number()).IsScript()
	case command.Multi:
		_, queue := w.Multi()
		for q := range queue.All() {
			if q.Write != nil && hasScript(q.Write) {
				return true
			}
		}
	case command.Sequence:
		for _, p := range w.Parts() {
			if p.Write != nil && hasScript(p.Write) {
				return true
			}
		}
	}
	return false
}

// Work returns that of the last Decide.
func (f *Forecast) Work() Work { return f.work }

// mustRest reports whether w has to wait, because it may have a long script, and the node has just run one.
func (f *Forecast) mustRest(w command.Write) bool {
	return (f.Resting || f.work.long) && !f.lastWasShort && hasScript(w)
}
