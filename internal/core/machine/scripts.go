package machine

import (
	"github.com/tallyhoe/verdict/internal/core/lua"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// Work counts the steps that scripts have taken in this process.
type Work struct {
	Steps int
	Long  int // of those, the steps of writes that took over longSteps
}

// longSteps take about a millisecond.
const longSteps = 50_000

func (w *Work) add(b *lua.Budget) (long bool) {
	steps := b.Work()
	w.Steps += steps
	if steps > longSteps {
		w.Long += steps
	}
	return steps > longSteps
}

// roomOf returns what a write's scripts take of the room for an entry's sequences. A leader cannot cut
// a sequence, so that bounds its time: it ends after a script that has run away.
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
	return (f.Resting || f.work.Long > 0) && !f.lastWasShort && hasScript(w)
}
