package host

import "github.com/tallyhoe/verdict/internal/core/message"

// This file keeps the old members of a group from serving again after it has been
// recovered without them. Their disks know nothing of that, so it works only if they
// reach a node that does. The operator is told to empty those disks.

// askAboutRecovery asks one node after another what it knows of the group, while a
// restarted replica waits for a leader. Members are not asked: they answer its standing.
// In a large cluster it asks the hubs, and no faster than a node asks them for members.
func (g *group) askAboutRecovery() {
	if g.replica.Trusted() || g.told.leader != 0 || len(g.w.Nodes) == 0 {
		return
	}
	node := g.w.Nodes[(int(g.w.Self)+g.ticks)%len(g.w.Nodes)]
	if g.w.Large() {
		node = g.hub(g.ticks / maxAskTicks)
	}
	_, member := g.tracker.View().Members.On(node)
	if !member && node != g.w.Self {
		g.w.Send(g.id, message.Direct(node), &message.Probe{})
	}
}

// destroyIfSuperseded destroys a replica at once if its group has been recovered without
// it. Unlike one that was removed, it must not stay to vote: it could only revive the old group.
func (g *group) destroyIfSuperseded() {
	if g.replica == nil || !g.replica.Superseded(g.tracker.View().Members) {
		return
	}
	g.w.Mark("replica.superseded")
	g.w.Log.Warn("the group has been recovered without this replica, which is now destroyed", "group", g.id, "replica", g.latest)
	g.closeReplica()
	g.writeTombstone(g.latest)
}
