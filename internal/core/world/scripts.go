package world

import "time"

// A SharedTime is an elapsed time, in nanoseconds, that a node's hosts share.
type SharedTime interface {
	Load() int64
	CompareAndSwap(old, new int64) bool
}

// Long scripts rest for a time that follows what they have taken. Without that, a flood of them
// in many groups keeps a node from answering its peers: see journals 143 and 327.
//
//  1. They have a quarter of the node's processors, on average.
//  2. Its leaders run them on at most half of the processors at once.
//  3. They have about half of one host's time, unless each is as quick as other turns.
const (
	scriptShare = 4
	quickScript = time.Millisecond

	// restSlack is how far scripts may be ahead of their share. A host cannot wake from a shorter rest in time.
	restSlack = 2 * time.Millisecond

	// In nanoseconds: a step's time where there is no Stopwatch, and the most that it counts for, since the process may have been paused.
	usualStep, slowestStep time.Duration = 20, 80
)

// ScriptLimits are what a host needs to pace long scripts. The zero value lets all run.
type ScriptLimits struct {
	RestEnds    SharedTime // of the node; nil if scripts take no time, as in the simulator
	LongScripts Counter    // that the node's leaders are running; nil if it has one host
	Processors  int
	Stopwatch   func() time.Duration // runs within a turn, unlike [World.Now]

	ownRestEnds time.Duration
}

func (s *ScriptLimits) mostLongScripts() int32 { return int32(max(s.Processors/2, 1)) }

// BeginLongScript implements machine.Pacer.
func (w *World) BeginLongScript() bool {
	if w.Resting() {
		return false
	}
	if w.LongScripts != nil && w.LongScripts.Add(1) > w.mostLongScripts() {
		w.EndLongScript()
		return false
	}
	return true
}

// EndLongScript implements machine.Pacer.
func (w *World) EndLongScript() {
	if w.LongScripts != nil {
		w.LongScripts.Add(-1)
	}
}

// ScriptClock implements machine.Pacer.
func (w *World) ScriptClock() time.Duration {
	if w.Stopwatch == nil {
		return 0
	}
	return w.Stopwatch()
}

// NoteLongScript implements machine.Pacer.
func (w *World) NoteLongScript(began time.Duration, steps int) {
	if w.RestEnds == nil {
		return
	}
	took := time.Duration(steps) * usualStep
	if w.Stopwatch != nil {
		took = min(w.Stopwatch()-began, time.Duration(steps)*slowestStep)
	}
	if took > quickScript {
		w.ownRestEnds = w.Now.Elapsed + 2*took
	}
	rest := took * scriptShare / time.Duration(max(w.Processors, 1))
	for done := false; !done; {
		end := w.RestEnds.Load()
		done = w.RestEnds.CompareAndSwap(end, max(end, int64(w.Now.Elapsed))+int64(rest))
	}
}

// Resting reports whether leaders must put off scripts that may be long.
func (w *World) Resting() bool {
	if w.RestEnds == nil {
		return false
	}
	full := w.LongScripts != nil && w.LongScripts.Load() >= w.mostLongScripts()
	return full || w.Now.Elapsed < w.ownRestEnds || int64(w.Now.Elapsed+restSlack) < w.RestEnds.Load()
}

// ScriptedEnough is [World.AnsweredEnough] for proposals, which may have scripts.
func (w *World) ScriptedEnough() bool { return w.Scripted >= 200_000 }
