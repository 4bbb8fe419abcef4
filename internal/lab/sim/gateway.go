package sim

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/settle"
)

// A gateway is one Go client: a library for each group, and the view of the nodes that they share.
type gateway struct {
	s         *sim
	libraries []*library
	outboxes  map[cluster.NodeID]*settle.Outbox
	baseline  settle.Baseline
	monitor   *settle.Monitor
	homeLag   time.Duration       // see useHomes
	chooser   *settle.HomeChooser // nil unless the run has homes
	layout    settle.Layout
	links     [maxNodes + 1]clientLink
	proxies   bool // it is a proxy's
	polling   bool
}

// A clientLink is a gateway's connection to a node.
type clientLink struct {
	settle.Link
	connected bool
	owed      int
}

func newGateway(s *sim) *gateway {
	gw := &gateway{s: s, outboxes: map[cluster.NodeID]*settle.Outbox{}}
	gw.monitor = settle.NewMonitor(func(id cluster.NodeID) {
		gw.query(id, func(*process) func() { return func() {} })
	})
	if s.homes {
		gw.useHomes()
	}
	return gw
}

// expect notes that a command has gone to a node. The result is to be called with
// true at its reply, or with false if the connection breaks.
func (gw *gateway) expect(id cluster.NodeID) (replied func(bool)) {
	l, sent := &gw.links[id], gw.s.now
	l.connected = true
	l.owed++
	return func(ok bool) {
		l.owed--
		l.Broken = !ok
		if ok {
			l.Heard, l.ReplyTime = gw.s.now, gw.s.now-sent
		}
	}
}

// query sends a command that a node answers without the core. answer runs at the
// node, and its result at the gateway. A node that is away answers when it is back.
func (gw *gateway) query(id cluster.NodeID, answer func(*process) func()) {
	s, n, replied := gw.s, gw.s.node(id), gw.expect(id)
	var arrive func()
	arrive = func() {
		switch {
		case n.running() && !n.hidden:
			receive := answer(n.process)
			s.after(s.clientLatency(), func() {
				replied(true)
				receive()
			})
		case n.process == nil && !n.silent && !n.hidden:
			s.after(s.clientLatency(), func() { replied(false) })
		default:
			s.after(timeout/4, arrive)
		}
	}
	s.after(s.clientLatency(), arrive)
}

// keepPolling runs the monitor for as long as some library has requests.
func (gw *gateway) keepPolling() {
	if !gw.polling {
		gw.polling = true
		gw.s.after(settle.PollInterval, gw.poll)
	}
}

func (gw *gateway) poll() {
	var buf [16]settle.Link
	links := buf[:0]
	for _, n := range gw.s.nodes {
		l := &gw.links[n.id]
		l.Node, l.Owes = n.id, l.owed > 0
		if l.connected && n.running() && !n.hidden {
			l.Avoids = n.process.world.Health.Avoided(nil)
		}
		links = append(links, l.Link)
	}
	limits := cluster.Settings{ElectionTimeout: timeout, SuspectAfter: gw.s.settings.SuspectAfter}
	view, changed := gw.monitor.Poll(gw.s.now, limits, links)
	if changed {
		for _, l := range gw.libraries {
			l.logic.SetView(gw.s.now, view)
			l.setAlarm()
		}
	}
	gw.chooseHomes(links, view)
	gw.polling = false
	if slices.ContainsFunc(gw.libraries, func(l *library) bool { return l.alarm != 0 }) {
		gw.keepPolling()
	}
}
