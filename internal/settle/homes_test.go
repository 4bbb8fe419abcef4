package settle

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A choice is a HomeChooser whose nodes all serve.
type choice struct {
	*HomeChooser
	now    Time
	layout Layout
	links  []Link
	view   View
}

func newChoice(routing Routing, nodes int, seed uint64) *choice {
	c := &choice{HomeChooser: NewHomeChooser(routing, seed), now: time.Hour, layout: Layout{Groups: 64, Replicas: 5}, links: make([]Link, nodes)}
	for i := range c.links {
		c.links[i].Node = cluster.NodeID(i + 1)
	}
	return c
}

// after returns the order once the client has had so many commands unanswered for d, among so many clients.
func (c *choice) after(d time.Duration, unanswered, clients int) []cluster.NodeID {
	c.links[0].Unanswered = unanswered
	for end := c.now + d; c.now < end; c.now += homeReview / 2 {
		for i := range c.links {
			c.links[i].Heard, c.links[i].Clients = c.now, clients
		}
		c.Poll(c.now, c.layout, c.links, c.view)
	}
	return c.homes.Order
}

func TestHomesAreUsedOnlyWhereTheyFillPackets(t *testing.T) {
	for _, c := range []struct {
		name                       string
		routing                    Routing
		nodes, unanswered, clients int
		want                       bool
	}{
		{"one of hundreds", ByLoad, 5, 40, 256, true},
		{"on 15 nodes", ByLoad, 15, 40, 256, true},
		{"too thin for 45 nodes", ByLoad, 45, 40, 256, false},
		{"one replica on each node", ByLoad, 320, 1000, 256, false},
		{"a lone caller", ByLoad, 5, 1, 256, false},
		{"full packets", ByLoad, 5, 5000, 256, false},
		{"few clients", ByLoad, 5, 40, 16, false},
		{"an earlier release, which names no number", ByLoad, 5, 40, 0, false},
		{"never", ToLeaders, 5, 40, 256, false},
		{"always", ToHomes, 5, 1, 0, true},
	} {
		if got := newChoice(c.routing, c.nodes, 1).after(5*time.Second, c.unanswered, c.clients); len(got) > 0 != c.want {
			t.Errorf("%s: the homes are %v", c.name, got)
		}
	}
}

func TestHomesOutlastTheirOwnEffectAndAFailoversBacklog(t *testing.T) {
	c := newChoice(ByLoad, 5, 1)
	order := c.after(time.Second, 40, 64)
	c.after(5*time.Second, 40, 8)
	if got := c.after(400*time.Millisecond, 1000, 8); len(got) == 0 || !slices.Equal(got, order) {
		t.Errorf("the homes were %v, and are %v", order, got)
	}
	if got := c.after(time.Second, 40, 0); len(got) > 0 {
		t.Errorf("the crowd has gone, and the homes are %v", got)
	}
}

func TestClientsSpreadOverTheNodesAndLeaveOneWithAQueue(t *testing.T) {
	const clients, nodes = 1000, 5
	var first, later, failed [nodes + 1]int
	for seed := range uint64(clients) {
		c := newChoice(ToHomes, nodes, seed)
		home := c.after(time.Second, 40, 0)[0]
		first[home]++

		c.view = View{1: {Silent: true}}
		next := c.after(time.Second, 40, 0)[0]
		if failed[next]++; home != 1 && next != home {
			t.Fatalf("a client left n%d because n1 failed", home)
		}
		c.view, c.links[0].ReplyTime = nil, 80*time.Millisecond
		later[c.after(10*time.Second, 40, 0)[0]]++
	}
	if slices.Max(first[1:]) > 240 || failed[1] > 0 || slices.Max(failed[2:]) > 290 || later[1] > 80 {
		t.Errorf("clients at each node: %v at first, %v without n1, %v once it has a queue", first[1:], failed[1:], later[1:])
	}
}

func TestHomesInTheZoneComeFirstAndOneThatHasRecoveredWinsItsClientsBackByDegrees(t *testing.T) {
	const clients = 200
	halfway := 0
	for seed := range uint64(clients) {
		c := newChoice(ToHomes, 5, seed)
		c.layout.Near, c.view = []cluster.NodeID{2, 4}, View{4: {Silent: true, Recovered: c.now}}
		c.after(2*readerRamp, 40, 0)
		c.view = View{4: {Recovered: c.now}}
		if got := c.after(homeReview, 40, 0); got[0] != 2 || got[4] != 4 {
			t.Fatalf("at first, the homes are %v", got)
		}
		if c.after(readerRamp/2, 40, 0)[4] != 4 {
			halfway++
		}
		if got := c.after(2*time.Second, 40, 0); got[0]+got[1] != 2+4 || !slices.Equal(c.homes.Near, c.layout.Near) {
			t.Fatalf("later, the homes are %+v", c.homes)
		}
	}
	if halfway < clients/3 || halfway > 2*clients/3 {
		t.Errorf("of %d clients, %d were back halfway", clients, halfway)
	}
}

func TestAHomeThatHasOnlyStalledSoonHasAllItsClientsBack(t *testing.T) {
	for seed := range uint64(50) {
		c := newChoice(ToHomes, 5, seed)
		home := c.after(time.Second, 40, 0)[0]
		c.view = View{home: {Avoided: true, Recovered: c.now}}
		if got := c.after(homeReview, 40, 0); got[4] != home {
			t.Fatalf("n%d has stalled, and the homes are %v", home, got)
		}
		c.view = View{home: {Recovered: c.now}}
		if got := c.after(2*homeReview, 40, 0); got[0] != home {
			t.Fatalf("n%d has recovered, and the homes are %v", home, got)
		}
	}
}

func TestHomesOutlastTroubleAtEveryNodeAndALongBacklog(t *testing.T) {
	c := newChoice(ByLoad, 5, 1)
	order := c.after(time.Second, 40, 64)
	c.view = View{}
	for _, node := range order {
		c.view[node] = Health{Avoided: true}
	}
	if got := c.after(5*time.Second, 5000, 64); len(got) == 0 || !slices.Equal(got, order) {
		t.Errorf("the homes were %v, and are %v", order, got)
	}
}

func TestClientsLeaveTheOnlyNodeOfTheirZoneWhileItIsSlow(t *testing.T) {
	const clients, ms = 200, time.Millisecond
	for name, c := range map[string]struct {
		near, others, backlog time.Duration
		least, most           int
	}{
		"as quick as the others": {40 * ms, 30 * ms, 0, clients, clients},
		"all are slow":           {300 * ms, 300 * ms, 0, clients, clients},
		"a full link":            {150 * ms, 30 * ms, 0, 0, clients / 10},
		"a backlog before it":    {40 * ms, 30 * ms, 110 * ms, 0, clients / 10},
	} {
		stay, back := 0, 0
		for seed := range uint64(clients) {
			ch := newChoice(ToHomes, 5, seed)
			ch.layout.Near = []cluster.NodeID{1}
			for i := range ch.links {
				ch.links[i].ReplyTime = c.others
			}
			ch.links[0].ReplyTime, ch.links[0].Backlog = c.near, c.backlog
			if ch.after(4*time.Second, 40, 0)[0] == 1 {
				stay++
			}
			ch.links[0].ReplyTime, ch.links[0].Backlog = c.others, 0
			if ch.after(shunFor+time.Second, 40, 0)[0] == 1 {
				back++
			}
		}
		if stay < c.least || stay > c.most || back != clients {
			t.Errorf("%s: %d of %d stayed, and %d were there once it had recovered", name, stay, clients, back)
		}
	}
}
