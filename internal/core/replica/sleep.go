package replica

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/grouptime"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file makes many groups cheap: the echoes between two nodes stand for the heartbeats of all their groups.
//
// A leader offers that in a heartbeat, and a follower agrees in its reply, each for about a second.
// A follower that hears its leader in this way is calm, and runs one tick in CalmTicks. So is a leader
// whose followers know that its whole log is committed. That sends no heartbeats, and the group sleeps.
// The next entry ends that, so a write wakes the group without a message of its own.
//
// This only decides when a member counts as heard. No commit, vote or read rests on that.

// CalmTicks is how many ticks are run as one for a replica that is [Replica.Calm].
const CalmTicks = 5

// A sleep is an agreement between a leader and one follower. The zero value is none.
type sleep struct {
	commit uint64 // the other's commit index
	until  time.Duration
}

// agreeToSleep returns an agreement that lasts for so many election timeouts after the next idle stamp is due.
// So a replica that stops while its node runs on is found out.
func agreeToSleep(w *world.World, commit uint64, timeouts time.Duration) sleep {
	return sleep{commit, w.Now.Running + idleStamp + timeouts*w.ElectionTimeout}
}

func (s sleep) holds(w *world.World) bool { return s.commit != 0 && w.Now.Running < s.until }

// sleepField returns [message.Raft.Sleep] for a heartbeat or its reply.
func (r *Replica) sleepField() uint64 {
	if r.w.GroupsSleep() && r.maySleep() && (r.lead != nil || r.leader.sleep.holds(r.w)) {
		return r.state.Commit
	}
	return 0
}

// hearSleepOffer takes the offer in a heartbeat. A follower's agreement outlasts its leader's.
func (r *Replica) hearSleepOffer(commit uint64) {
	r.leader.sleep = sleep{}
	if commit != 0 && r.maySleep() && r.w.Health.SinceEcho(r.net.nodeOf(r.leader.id)) < r.w.ElectionTimeout/2 {
		r.leader.sleep = agreeToSleep(r.w, commit, 2)
	}
}

// maySleep reports whether the replica has nothing to tell the others of itself.
func (r *Replica) maySleep() bool { return r.self.Trusted() && r.w.Short == 0 && !r.writes.unfit() }

// everyFollower reports whether ok holds for all but those whose nodes are down. One of those may still hear
// the leader, so it counts for a timeout longer, in which heartbeats tell it that it is not heard.
func (ps *peerSet) everyFollower(ok func(*peer) bool) bool {
	for _, m := range ps.sm.Members.List {
		switch {
		case m.Replica == ps.id:
		case ps.w.Since(ps.of(m.Replica).heard) < 2*ps.w.ElectionTimeout:
			if !ok(ps.of(m.Replica)) {
				return false
			}
		case !ps.w.Health.Silent(m.Node):
			return false
		}
	}
	return true
}

// Calm reports whether no timer needs the next CalmTicks ticks. Ask after each Flush.
func (r *Replica) Calm() bool {
	if !r.w.GroupsSleep() || !r.maySleep() || r.commitUnsaved() {
		return false
	}
	if r.sender.Active() || r.replies.Busy() || r.receiver.Behind() || len(r.reads.closing) > 0 {
		return false
	}
	if r.lead == nil {
		return r.leader.sleep.holds(r.w) && r.heardLately(r.leader.id, r.leader.heard)
	}
	last := r.log.last().Index
	if r.sm.Applied.Index < last || r.sm.KV.VersionsAhead() || r.lead.proposer.paused() || !r.HearsFollowers() {
		return false
	}
	informed := r.lead.peers.everyFollower(func(p *peer) bool { return p.sleep.commit == last && p.match == last })
	return informed && r.raft.node.BasicStatus().LeadTransferee == 0
}

// HearsFollowers reports whether the replica leads, and hears by echoes each follower that is not down.
func (r *Replica) HearsFollowers() bool {
	return r.w.GroupsSleep() && r.established() && r.lead.peers.everyFollower(func(p *peer) bool {
		return p.sleep.holds(r.w) && p.trusted && r.heardLately(p.id, p.heard)
	})
}

// heardLately reports whether a member that was last heard then cannot time out before the next calm tick.
func (r *Replica) heardLately(id cluster.ReplicaID, heard time.Duration) bool {
	return r.w.Since(heard) < r.w.ElectionTimeout-CalmTicks*r.w.Tick() && !r.w.Health.Silent(r.net.nodeOf(id))
}

// A Rest lets a host leave out even the calm ticks of an idle follower, without reading the replica. The zero value never holds.
type Rest struct {
	leader cluster.NodeID
	until  time.Duration
}

// Rest returns the rest of a replica that is [Replica.Calm]. It ends a timeout before the agreement with the leader does.
func (r *Replica) Rest() Rest {
	if r.lead != nil {
		return Rest{}
	}
	return Rest{r.net.nodeOf(r.leader.id), r.leader.sleep.until - r.w.ElectionTimeout}
}

// Holds reports whether a tick would only find that the leader's node still answers.
func (rest Rest) Holds(w *world.World) bool {
	well := !w.Unfit && w.Short == 0
	return w.Now.Running < rest.until && well && w.Health.SinceEcho(rest.leader) < w.ElectionTimeout/2-w.Tick() && !w.Health.Suspects(rest.leader)
}

// SkipTicks says that the next tick is the last of CalmTicks.
func (r *Replica) SkipTicks() { r.ticks += CalmTicks - 1 - r.ticks%CalmTicks }

// ExpiresSoon reports whether the replica leads, and a key may fall due between two calm ticks. It then needs a Flush at every tick.
func (r *Replica) ExpiresSoon() bool {
	if r.lead == nil {
		return false
	}
	next := r.sm.KV.NextExpiry()
	return next != 0 && next-r.time.Stopwatch.Now() <= r.w.ElectionTimeout.Milliseconds()
}

// asleep reports whether the replica leads, and has no need of heartbeats.
func (r *Replica) asleep() bool { return r.lead != nil && r.reads.queue.Len() == 0 && r.Calm() }

// appendsServeAsHeartbeats reports whether the log has grown within a heartbeat's period, and every follower has what it held before.
// Raft then gets one tick in CalmTicks, since the appends carry the commit index and echoes do the rest. A leader calls it on every tick.
func (r *Replica) appendsServeAsHeartbeats() bool {
	l, last := r.lead, r.log.last().Index
	before := l.reached[0]
	l.reached = [heartbeatTicks]uint64{l.reached[1], last}
	return last > before && r.HearsFollowers() && r.maySleep() && l.peers.everyFollower(func(p *peer) bool { return p.match >= before })
}

// hearEchoes counts the members that sleep as heard when their nodes were.
func (r *Replica) hearEchoes() {
	if r.lead == nil {
		if r.leader.sleep.holds(r.w) {
			r.leader.heard = max(r.leader.heard, r.lastEcho(r.leader.id))
		}
		return
	}
	for _, p := range r.lead.peers.list {
		if p.sleep.holds(r.w) {
			p.heard = max(p.heard, r.lastEcho(p.id))
		}
	}
}

func (r *Replica) lastEcho(id cluster.ReplicaID) time.Duration {
	return max(r.w.Now.Running-r.w.Health.SinceEcho(r.net.nodeOf(id)), world.Never)
}

// keepSleepersClocks lets the clocks of the followers that sleep count for a stamp. Otherwise the leader's alone would move an idle group's time.
func (ps *peerSet) keepSleepersClocks(clock *grouptime.Clock) {
	for _, p := range ps.list {
		if p.sleep.holds(ps.w) && ps.active(p.id) {
			clock.Keep(p.id)
		}
	}
}

// Wake has a sleeping follower ask for a heartbeat, and time out if none comes. Call it when some node doubts the leader.
func (r *Replica) Wake() {
	if !r.leader.sleep.holds(r.w) {
		return
	}
	r.w.Mark("sleep.doubted")
	r.hearEchoes()
	r.leader.sleep = sleep{}
	r.sendRaft(r.heartbeatReply())
}
