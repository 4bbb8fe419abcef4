package sim

import (
	"math/rand/v2"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/settle"
)

// This file has the Go clients and proxies that send to homes, or read in their zone.

func drawHomeShape(dice *rand.Rand) shape {
	sh := drawShape(dice)
	sh.homes = true
	return sh
}

// playHomes is one of the two scripts that use package settle most.
func (s *sim) playHomes() {
	if s.chance(0.3) {
		s.playConnections()
	} else {
		s.play()
	}
}

// useHomes has gw use homes, or a zone of every third node, or both. A lag that goes from node to node makes it change its homes often.
func (gw *gateway) useHomes() {
	s := gw.s
	routing := pick(s.rand, settle.ToHomes, settle.ToHomes, settle.ToLeaders)
	gw.chooser = settle.NewHomeChooser(routing, s.rand.Uint64())
	gw.layout = settle.Layout{Groups: s.groupCount, Replicas: s.replicas}
	if routing == settle.ToLeaders || s.chance(0.3) {
		for id := 1 + s.rand.IntN(3); id <= maxNodes; id += 3 {
			gw.layout.Near = append(gw.layout.Near, cluster.NodeID(id))
		}
	}
	gw.homeLag = pick(s.rand, 0, 500*time.Millisecond)
}

func (gw *gateway) chooseHomes(links []settle.Link, view settle.View) {
	if gw.chooser == nil {
		return
	}
	for i := range links {
		links[i].Backlog = gw.homeLag * time.Duration((i+int(gw.s.now/time.Second))%2)
	}
	if homes, changed := gw.chooser.Poll(gw.s.now, gw.layout, links, view); changed {
		gw.s.mark("client.homes-changed")
		for _, l := range gw.libraries {
			l.logic.SetHomes(homes)
		}
	}
}

// markHosted counts the requests that go to a follower, and those that have to leave it.
func (l *library) markHosted(node cluster.NodeID, r *settle.Request[*clientCall]) {
	left := r.Data.hostedAt != 0 && r.Data.hostedAt != node
	switch {
	case left && r.Hosted():
		l.s.mark("client.sent-to-next-home")
	case r.Data.hostedAt == node && r.Kind == settle.Write:
		l.s.mark("client.resent-at-home")
	}
	switch {
	case left && r.Kind == settle.Write:
		l.s.mark("client.write-left-home")
	case left:
		l.s.mark("client.read-left-home")
	case r.Hosted() && r.Kind == settle.Write:
		l.s.mark("client.write-at-home")
	case r.Hosted():
		l.s.mark("client.read-at-home")
	}
	r.Data.hostedAt = 0
	if r.Hosted() {
		r.Data.hostedAt = node
	}
}

// bundledWith returns how many further reads the Go client's next one stands for. To package settle, that is all that a bundle is.
func (s *sim) bundledWith() int {
	if !s.homes || s.chance(0.5) {
		return 0
	}
	s.mark("client.bundle")
	return pick(s.rand, 1, 7, 63)
}
