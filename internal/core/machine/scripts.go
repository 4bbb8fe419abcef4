package machine

import (
	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/lua"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// Work is what writes have taken in this process, in the steps of a script.
type Work struct {
	Steps int
	long  bool // some write's scripts were
	large bool // some write may have left much memory in the evaluator
}

// stepWork is what a script's step comes to in the units of [eval.MaxWork].
const stepWork = 1 << 10

// add counts e's last write.
func (w *Work) add(e *eval.Evaluator) {
	w.Steps += e.Scripts().Work() + int(e.Work()/stepWork)
	w.long = w.long || e.Scripts().Long()
	w.large = w.large || e.Work() >= eval.WorkOfBytes(largeEntry)
}

// A Pacer limits the processor time that a node gives to long scripts.
type Pacer interface {
	// BeginLongScript reports whether a leader may go on with a script that has proved long. If so, EndLongScript follows.
	BeginLongScript() bool
	EndLongScript()

	// NoteLongScript is called several times a millisecond while one runs, with its latest steps.
	NoteLongScript(steps int)
}

// SetPacer has p told of the long scripts that m applies. Only the first call counts.
func (m *Machine) SetPacer(p Pacer) {
	if b := m.eval.Scripts(); b.OnLong == nil {
		b.OnLong = func(steps int) bool {
			p.NoteLongScript(steps)
			return true
		}
	}
}

// SetPacer lets p put off the long scripts that f is to decide. Only the first call counts.
func (f *Forecast) SetPacer(p Pacer) {
	if f.permit.pacer == nil {
		f.permit.pacer, f.eval.Scripts().OnLong = p, f.permit.onLong
	}
}

// A permit is the Pacer's consent to the long scripts of one new entry. It is asked for when the first proves long.
type permit struct {
	pacer           Pacer
	needed          bool // not so for the scripts that are in the log already
	granted, denied bool
}

func (p *permit) onLong(steps int) (goOn bool) {
	if p.needed && !p.granted && !p.denied {
		p.granted = p.pacer.BeginLongScript()
		p.denied = !p.granted
	}
	if !p.denied {
		p.pacer.NoteLongScript(steps)
	}
	return !p.denied
}

func (p *permit) end() {
	if p.granted {
		p.pacer.EndLongScript()
	}
	*p = permit{pacer: p.pacer}
}

// roomOf returns what a write's scripts take of the room for an entry's sequences. So a sequence ends after a script that has run away.
func roomOf(b *lua.Budget) int { return 3 * b.Steps() }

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
