package sim

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/command"
)

// This file is what may happen in a round of a [longPause], before its disk is lost.

// localFaults are those of a storm that leave the paused node's process alone.
var localFaults = faultsNamed(
	"kill", "power-cut", "pause", "weather", "split", "deaf", "mute", "hidden", "frayed", "false-alarm",
	"slow-disk", "stalled-disk", "unfit", "transfer",
)

func (l *longPause) disturb() {
	l.crowd(l.rand.IntN(3))
	for _, n := range l.currentNodes() {
		if l.chance(l.odds.copyDisk) {
			n.copyDisk()
		}
	}
	for _, d := range []struct {
		chance float64
		do     func()
	}{
		{l.odds.move, l.moveReplicas},
		{l.odds.replace, l.replacePaused},
		{l.odds.partition, l.partition},
		{l.odds.starve, l.starveOne},
		{l.odds.powerCut, l.powerCutAndVouch},
		{l.odds.storm, l.stormFault},
	} {
		if l.chance(d.chance) {
			d.do()
		}
	}
}

// moveReplicas takes a group a few random steps, or moves its oldest replicas
// as a drain would, away from the members that the paused node knows.
func (l *longPause) moveReplicas() {
	g := pick(l.rand, l.groups...)
	if l.chance(0.15) {
		l.move(g, 3)
		l.poll(6*timeout, func() bool { return l.moves == 0 })
	} else {
		for range 1 + l.rand.IntN(l.replicas) {
			l.moveOldest(g)
		}
	}
	l.publish(l.odds.publish)
}

func (l *longPause) moveOldest(g *referenceLog) {
	from := l.node(g.members.List[l.rand.IntN(2)].Node) // the list is by age
	spare := slices.DeleteFunc(l.currentNodes(), func(n *node) bool {
		member, ok := g.members.On(n.id)
		return ok && !member.Learner || l.knownToPaused(n)
	})
	if len(spare) > 0 && g.members.Size() == l.replicas {
		to := spare[0]
		l.changeMembers(g, func() *job { return l.change(g.id, command.AddLearner, to) })
		l.poll(2*timeout, func() bool { return to.replica(g.id).Trusted })
		if l.chance(0.5) {
			l.changeMembers(g, func() *job { return l.swap(g.id, to, from) })
			return
		}
		l.changeMembers(g, func() *job { return l.change(g.id, command.Promote, to) })
	}
	l.changeMembers(g, func() *job { return l.change(g.id, command.Remove, from) })
}

// changeMembers asks for a change, and again if it is refused.
func (l *longPause) changeMembers(g *referenceLog, change func() *job) {
	epoch := g.members.Epoch
	for tries := 0; tries < 3 && g.members.Epoch == epoch; tries++ {
		answered := false
		l.askForChange(g, change(), 0, func() { answered = true })
		l.poll(timeout/2, func() bool { return answered })
		l.pass(timeout / 4)
	}
}

// replacePaused does what an operator would who took the paused node for dead.
func (l *longPause) replacePaused() {
	if !l.replaced() && !l.othersForgetful(nil) {
		l.queue = append(l.queue, l.replace(l.paused))
		l.awaitProgress()
	}
}

// partition leaves a minority behind. When the rest have gone on, the paused node
// joins that minority for long enough to elect, and they tell one another all that they know.
func (l *longPause) partition() {
	l.note("fault.stale-minority")
	current := shuffled(l.rand, l.currentNodes())
	minority := current[:min(l.replicas/2, len(current)-1)]
	for _, n := range minority {
		n.stale = true
	}
	l.drawLinks(0)
	l.awaitProgress()

	l.filter.shared = true
	l.wake(l.between(timeout, 4*timeout))
	l.filter.shared, l.filter.known = false, l.knowledgeOf(l.paused)
	for _, n := range minority {
		n.stale = false
	}
}

// starveOne restarts a node and keeps entries from it, in place of the last one. It hears all else.
func (l *longPause) starveOne() {
	n := l.anyCurrentNode()
	l.note("fault.starved", n)
	l.filter.starved = n
	n.crash(false)
	n.start()
	l.pass(l.upTo(timeout))
}

func (l *longPause) stormFault() {
	mend := l.inject(pick(l.rand, localFaults...), l.anyCurrentNode())
	l.after(l.upTo(8*timeout), mend)
	l.pass(l.upTo(2 * timeout))
}
