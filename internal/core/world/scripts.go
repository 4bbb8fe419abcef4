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

// RanScripts is told the steps that scripts have taken, and how many of those were of long ones.
func (w *World) RanScripts(steps, long int) {
	w.Scripted += steps
	for done := long == 0 || w.RestEnds == nil; !done; {
		end := w.RestEnds.Load()
		done = w.RestEnds.CompareAndSwap(end, max(end, int64(w.Now.Elapsed))+int64(long)*int64(restPerStep))
	}
}

// Resting reports whether leaders must put off scripts that may be long.
func (w *World) Resting() bool { return w.RestEnds != nil && int64(w.Now.Elapsed) < w.RestEnds.Load() }

// ScriptedEnough is [World.AnsweredEnough] for proposals, which may have scripts.
func (w *World) ScriptedEnough() bool { return w.Scripted >= 200_000 }
