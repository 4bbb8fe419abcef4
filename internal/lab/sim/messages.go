package sim

import (
	"slices"
	"strconv"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// This file has the script in which clients subscribe, at nodes and proxies, while others publish.

// numberedMessage publishes the next number of the key that has its channel's name. If it is to fail, it does so afterwards.
const numberedMessage = `redis.call('PUBLISH', KEYS[1], redis.call('INCR', KEYS[1]))
if ARGV[1] == 'fail' then redis.call('PUBLISH', KEYS[1], 0) error('undone') end`

// messages is the clients of that script.
type messages struct {
	waits
	hearers []*hearer
}

// A hearer is a connection with one subscription. It must get each number from some point on, once and in order.
type hearer struct {
	*batch
	channels  []string
	confirmed bool
	// The last number that it has had of each channel lies between these: at first, the counts when it asked and when it was confirmed.
	least, most map[string]int
}

func (s *sim) playMessages() {
	if !s.chance(0.05) {
		return
	}
	m := &messages{waits: waits{connections: connections{s: s, doors: map[*process]*door{}}}}
	defer m.stop()
	compiled(numberedMessage)
	for _, n := range s.nodes {
		n.start()
	}
	s.await("the cluster to become whole", s.whole)
	s.publish(1)
	for range 2 {
		for range 30 {
			s.later(16*timeout, pick(s.rand, m.subscribe, m.publish, m.publish, m.publish))
		}
		s.storm()
		s.calm()
		s.await("the subscribers to have every message", m.heardAll)
	}
	s.await("the subscribers to leave", func() bool {
		for _, h := range m.hearers {
			for _, st := range h.streams {
				st.giveUp()
			}
		}
		return s.plans == 0
	})
	s.conclude()
	m.judgeAccounts()
}

func (m *messages) publish() {
	m.send(&batch{prefix: pick(m.s.rand, "", "ONCE"), resends: true}, "EVAL", numberedMessage, "1", pick(m.s.rand, awaitedKeys...), pick(m.s.rand, "", "", "", "fail"))
}

// counts returns how many messages each channel has committed.
func (m *messages) counts() map[string]int {
	counts := map[string]int{}
	for _, channel := range awaitedKeys {
		state := m.s.groups[cluster.GroupOf(cluster.Slot([]byte(channel)), len(m.s.groups))].state
		counts[channel], _ = strconv.Atoi(string(state.Get([]byte(channel)).Value))
	}
	return counts
}

func (m *messages) subscribe() {
	s := m.s
	h := &hearer{batch: &batch{}, channels: awaitedKeys, least: m.counts()}
	words := []string{"PSUBSCRIBE", "*"}
	switch s.rand.IntN(3) {
	case 0:
		h.channels = []string{pick(s.rand, awaitedKeys...)}
		words = []string{"SUBSCRIBE", h.channels[0]}
	case 1:
		h.channels, words[1] = awaitedKeys[:2], "{w}?"
	}
	if s.chance(0.2) {
		h.patience = s.between(timeout, 8*timeout)
	}
	h.pushed = func(push resp.Reply) { m.hear(h, push) }
	h.commands, m.batches, m.hearers = []order{{words: words}}, append(m.batches, h.batch), append(m.hearers, h)
	m.dial(h.batch, s.anyNode())
}

func (m *messages) hear(h *hearer, push resp.Reply) {
	var words []string
	for t := push.Next(); t.Kind != 0; t = push.Next() {
		words = append(words, string(t.Text))
	}
	if !h.confirmed && (words[1] == "subscribe" || words[1] == "psubscribe") {
		h.confirmed, h.most = true, m.counts()
		return
	}
	channel := words[len(words)-2]
	n, _ := strconv.Atoi(words[len(words)-1])
	if !h.confirmed || !slices.Contains(h.channels, channel) || n <= h.least[channel] || n > min(h.most[channel]+1, m.counts()[channel]) {
		m.s.fail("message", "%q got %q, after one from %v to %v, and %v are committed", h.commands[0].words, words, h.least, h.most, m.counts())
	}
	h.least[channel], h.most[channel] = n, n
	m.s.mark("message.heard")
}

// heardAll reports whether nothing more is being published, and no open connection is owed anything.
func (m *messages) heardAll() bool {
	counts := m.counts()
	return !slices.ContainsFunc(m.batches, func(b *batch) bool { return b.pushed == nil && b.open() }) && !slices.ContainsFunc(m.hearers, func(h *hearer) bool {
		return h.open() && (!h.confirmed || slices.ContainsFunc(h.channels, func(channel string) bool { return h.most[channel] < counts[channel] }))
	})
}
