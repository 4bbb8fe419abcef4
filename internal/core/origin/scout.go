package origin

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/core/message"
)

// This file tries all relays at once, after one has failed on a detour. Probes are too small to
// show which of them carries a forward, and each that is tried in its turn costs several timeouts.

// scoutTimeouts is how many election timeouts lie between two such trials. It bounds their copies.
const scoutTimeouts = 2

// scout sends a copy of f, which begins a run of forwards, through each other follower.
func (ws *writes) scout(f *message.Forward) {
	v := ws.view
	failing := v.onDetour() && v.via != 0 && (ws.retries > 0 || v.relayFailed > ws.silence.since)
	if !failing || ws.w.Since(ws.scouted) < scoutTimeouts*ws.w.ElectionTimeout {
		return
	}
	ws.w.Mark("route.scouted")
	ws.scouted, ws.scouting = ws.w.Now.Running, true
	for _, m := range v.Members.List {
		if m.Node != ws.w.Self && m.Node != v.Leader && m.Node != v.via && !ws.w.Health.Stuck(m.Node) {
			ws.w.Send(v.group, message.Route{To: v.Leader, Via: m.Node}, f)
		}
	}
}

// hearScout takes the way by which a receipt has come. The leader replies along that of the last forward to reach it.
func (ws *writes) hearScout(back message.Route) {
	v := ws.view
	awaited := ws.scouting && v.onDetour() && back.To == v.Leader
	ws.scouting = false
	if awaited && back.Via != 0 && back.Then == 0 && !slices.Contains(v.failed, back.Via) {
		v.goThrough(back.Via, 0, ws.w.Now.Running)
	}
}
