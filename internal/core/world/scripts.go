package world

import "time"

// A SharedTime is an elapsed time, in nanoseconds, that a node's hosts share.
type SharedTime interface {
	Load() int64
	CompareAndSwap(old, new int64) bool
}

// restPerStep, in nanoseconds, keeps a node's long scripts to about a quarter of one processor. With more,
// a flood of them in many groups keeps the node from answering its peers: see journal/113-scripts.md.
const restPerStep time.Duration = 80

// restInAdvance keeps the node's other leaders from long scripts while one runs, even if that gets little of a processor.
const restInAdvance = 200 * time.Millisecond

// BeginLongScript implements machine.Pacer. It refuses during a rest, so a node's leaders run one long script at a time.
func (w *World) BeginLongScript() bool {
	if w.RestEnds == nil {
		return true
	}
	end := w.RestEnds.Load()
	return int64(w.Now.Elapsed) >= end && w.RestEnds.CompareAndSwap(end, int64(w.Now.Elapsed+restInAdvance))
}

// EndLongScript implements machine.Pacer.
func (w *World) EndLongScript() { w.addRest(-restInAdvance) }

// NoteLongScript implements machine.Pacer.
func (w *World) NoteLongScript(steps int) { w.addRest(time.Duration(steps) * restPerStep) }

func (w *World) addRest(d time.Duration) {
	for done := w.RestEnds == nil; !done; {
		end := w.RestEnds.Load()
		done = w.RestEnds.CompareAndSwap(end, max(end, int64(w.Now.Elapsed))+int64(d))
	}
}

// Resting reports whether leaders must put off scripts that may be long.
func (w *World) Resting() bool { return w.RestEnds != nil && int64(w.Now.Elapsed) < w.RestEnds.Load() }

// ScriptedEnough is [World.AnsweredEnough] for proposals, which may have scripts.
func (w *World) ScriptedEnough() bool { return w.Scripted >= 200_000 }
