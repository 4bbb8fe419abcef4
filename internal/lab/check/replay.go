package check

import (
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A replayJudge is what the judges of pools and of collections share. Each replays
// writes in the order of their positions on a model of its own, and fits reads between them.
type replayJudge struct {
	*slot
	check  Check
	writes []*event
	open   *event   // a write that may have taken effect, and is left out
	reads  []*event // by call; those that have no cut yet
	bounds func(span) window
}

// add takes the events in the order of their calls.
func (j *replayJudge) add(e *event) {
	switch {
	case e.read:
		j.reads = append(j.reads, e)
	case e.answer == nil:
		j.open = e
	default:
		j.writes = append(j.writes, e)
	}
}

// sortWrites reports false if one has no position.
func (j *replayJudge) sortWrites() bool {
	if slices.ContainsFunc(j.writes, func(e *event) bool { return e.position() == history.Position{} }) {
		return false
	}
	slices.SortStableFunc(j.writes, func(a, b *event) int { return comparePositions(a.position(), b.position()) })
	j.bounds = (&witness{writes: j.writes}).bounds()
	return true
}

func (j *replayJudge) undecided(format string, args ...any) {
	j.report.Results[j.check].Undecided++
	j.report.Results[j.check].cite(format, args...)
}

// unexplained reports a violation, unless a write that was left out may be the explanation.
func (j *replayJudge) unexplained(format string, args ...any) {
	if j.open == nil {
		j.fail(j.check, format, args...)
	} else {
		j.undecided("%s\nbut this write is open: %v", fmt.Sprintf(format, args...), j.open)
	}
}

// placeReads gives cut to each read that the model explains there, unless the read follows
// one that it does not. It returns a read that it does not explain and that can have no later cut, or nil.
func (j *replayJudge) placeReads(cut int, explains func(*event) bool) (unexplained *event) {
	var waiting []*event
	firstReturn := int64(never) // of those that wait
	for ; len(j.reads) > 0 && j.bounds(j.reads[0].span).lo <= cut; j.reads = j.reads[1:] {
		e := j.reads[0]
		switch {
		case e.call <= firstReturn && explains(e):
		case j.bounds(e.span).hi <= cut:
			return e
		default:
			waiting, firstReturn = append(waiting, e), min(firstReturn, e.ret)
		}
	}
	if len(waiting) > 0 {
		j.reads = append(waiting, j.reads...)
	}
	return nil
}
