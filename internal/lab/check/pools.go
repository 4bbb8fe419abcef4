package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// A poolState is what can be known of a pool from outside. As with a cell, a hold
// that may have expired stays until something shows that it has.
type poolState struct {
	present     bool
	limit, sold int64
	holds       map[string]poolHold
}

type poolHold struct {
	units           int64
	soonest, latest int64 // when it expires
	aliveTo         int   // the cut of a later write that found it still there, or 0
}

// held returns the least and the most that the holds of other tokens than except can add up to, for an event that is just after cut.
func (p *poolState) held(except *string, at span, cut int) (least, most int64) {
	for token, h := range p.holds {
		if except != nil && token == *except || at.call > h.latest {
			continue
		}
		most += h.units
		if at.ret < h.soonest || cut < h.aliveTo {
			least += h.units
		}
	}
	return least, most
}

func (p *poolState) describe(at span, cut int) string {
	if !p.present {
		return "absent"
	}
	least, most := p.held(nil, at, cut)
	return fmt.Sprintf("limit %d, sold %d, held %d to %d", p.limit, p.sold, least, most)
}

// A poolJudge replays one pool's writes in the order of their positions, and fits its reads between them.
// A RESERVE may win only if there was room beside every hold that cannot have expired, or that was
// claimed later. It may lose only if there was none beside the holds that can still have been there.
type poolJudge struct {
	replayJudge
	name  string
	state poolState
}

// judgePools judges the events that have steps on pools.
func (s *slot) judgePools() {
	slices.SortStableFunc(s.poolEvents, func(a, b *event) int { return cmp.Compare(a.call, b.call) })
	judges := map[string]*poolJudge{}
	for _, e := range s.poolEvents {
		for i, step := range e.pools {
			j := judges[step.pool]
			if j == nil {
				j = &poolJudge{replayJudge: replayJudge{slot: s, check: Pools}, name: step.pool, state: poolState{holds: map[string]poolHold{}}}
				judges[step.pool] = j
			}
			if i == slices.IndexFunc(e.pools, j.concerns) {
				j.add(e)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(judges)) {
		judges[name].run()
	}
}

func (j *poolJudge) concerns(s poolStep) bool { return s.pool == j.name }

func (j *poolJudge) run() {
	_, alsoString := j.numbers[j.name]
	if alsoString && j.touched(j.numbers[j.name]) || !j.sortWrites() {
		j.undecided("the pool %s has a committed write without a position, or other commands than those of pools", j.name)
		return
	}
	j.saw(Pools, len(j.writes)+len(j.reads))
	lives := j.lives()
	for cut := 0; j.explainReads(cut) && cut < len(j.writes); cut++ {
		e := j.writes[cut]
		maps.DeleteFunc(j.state.holds, func(_ string, h poolHold) bool { return e.call > h.latest })
		for i, step := range e.pools {
			if j.concerns(step) && !j.write(step, e.span, cut, lives[&e.pools[i]]) {
				j.unexplained("the result of %s does not follow from the writes before it, which leave %s as %s, and the token's hold as %+v:\n%v",
					step.verb, j.name, j.state.describe(e.span, cut), j.state.holds[step.token], e)
				return
			}
		}
	}
}

// touched reports whether an event concerns the key. A write that was never applied does not count.
func (s *slot) touched(key int) bool {
	return slices.ContainsFunc(s.events, func(e *event) bool { return slices.Contains(e.keys, key) })
}

// lives returns, for each RESERVE whose hold a later write has ended, the cut after that write.
func (j *poolJudge) lives() map[*poolStep]int {
	lives, latest := map[*poolStep]int{}, map[string]*poolStep{}
	for cut, e := range j.writes {
		for i := range e.pools {
			s := &e.pools[i]
			won := len(s.result) == 0 && s.verb != "UNRESERVE" || len(s.result) > 0 && s.result[0] != 0
			switch {
			case !j.concerns(*s) || !won:
			case s.verb == "RESERVE":
				latest[s.token] = s
			case s.verb == "CLAIM" || s.verb == "UNRESERVE":
				lives[latest[s.token]] = cut + 1
				delete(latest, s.token)
			}
		}
	}
	return lives
}

// write applies a step of the write after cut, and reports whether its result is possible. If not, it changes nothing.
func (j *poolJudge) write(s poolStep, at span, cut, aliveTo int) bool {
	p := &j.state
	switch s.verb {
	case "RESERVE":
		return j.reserve(s, at, cut, aliveTo)
	case "POOLLIMIT":
		p.present, p.limit = true, s.n
		return s.result[0] == 1
	case "REFUND":
		if s.result[0] != min(s.n, p.sold) {
			return false
		}
		p.sold -= s.result[0]
		return true
	}
	h, held := p.holds[s.token]
	switch {
	case len(s.result) == 0 && s.verb == "CLAIM" && !held, len(s.result) > 0 && s.result[0] != 0 && s.result[0] != h.units:
		return false
	case len(s.result) > 0 && s.result[0] == 0:
		if held && at.ret < h.soonest {
			return false
		}
	case s.verb == "CLAIM":
		p.sold += h.units
	}
	delete(p.holds, s.token)
	return true
}

func (j *poolJudge) reserve(s poolStep, at span, cut, aliveTo int) bool {
	p, limit := &j.state, s.limit
	if p.present {
		limit = p.limit
	}
	least, most := p.held(&s.token, at, cut)
	if len(s.result) > 0 && s.result[0] != 1 {
		return s.result[0] == 0 && p.sold+most > limit-s.n
	}
	if p.sold+least > limit-s.n {
		return false
	}
	p.present, p.limit = true, limit
	p.holds[s.token] = poolHold{s.n, after(at.call-j.early, s.ttl), j.deadline(at.ret, s.ttl), aliveTo}
	return true
}

// explainReads places the reads that can have cut. It reports false after a violation.
func (j *poolJudge) explainReads(cut int) bool {
	e := j.placeReads(cut, func(e *event) bool { return j.state.shows(e.pools[0].result, e.span, cut) })
	if e != nil {
		j.unexplained("no cut explains a read; at the last that it can have, %s is %s:\n%v", j.name, j.state.describe(e.span, cut), e)
	}
	return e == nil
}

// shows reports whether POOL can have had the given result.
func (p *poolState) shows(result []int64, at span, cut int) bool {
	if len(result) == 0 || !p.present {
		return len(result) == 0 && !p.present
	}
	least, most := p.held(nil, at, cut)
	return result[0] == p.limit && result[1] == p.sold && least <= result[2] && result[2] <= most
}
