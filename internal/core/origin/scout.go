package origin

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
)

// This file tries all relays at once, after one has failed on a detour. Probes are too small to
// show which of them carries a forward, and each that is tried in its turn costs several timeouts.

// scoutTimeouts is how many election timeouts lie between two such trials. It bounds their copies.
const scoutTimeouts = 2

// A scout makes those trials, and moves the view's detour to the relay that wins.
type scout struct {
	w    *world.World
	view *view

	sent       time.Duration // the latest trial
	unanswered bool          // no receipt has come since
}

// send sends a copy of f, which begins a run of forwards, through each other follower.
func (s *scout) send(f *message.Forward, retries int, silentSince time.Duration) {
	v := s.view
	failing := v.onDetour() && v.via != 0 && (retries > 0 || v.relayFailed > silentSince)
	if !failing || s.w.Since(s.sent) < scoutTimeouts*s.w.ElectionTimeout {
		return
	}
	s.w.Mark("route.scouted")
	s.sent, s.unanswered = s.w.Now.Running, true
	for _, m := range v.Members.List {
		if m.Node != s.w.Self && m.Node != v.Leader && m.Node != v.via && !s.w.Health.Stuck(m.Node) {
			s.w.Send(v.group, message.Route{To: v.Leader, Via: m.Node}, f)
		}
	}
}

// hear takes the way by which a receipt has come. The leader replies along that of the last forward to reach it.
func (s *scout) hear(back message.Route) {
	v := s.view
	awaited := s.unanswered && v.onDetour() && back.To == v.Leader
	s.unanswered = false
	if awaited && back.Via != 0 && back.Then == 0 && !slices.Contains(v.failed, back.Via) {
		v.goThrough(back.Via, 0, s.w.Now.Running)
	}
}
