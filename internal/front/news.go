package front

import (
	"cmp"
	"slices"

	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// ClusterMap returns the newest map. A tagged client is first told how it
// differs from the last, so pushes and replies tell one story.
func (p *Pipeline) ClusterMap() *cluster.Map {
	m := p.env.cluster.Map()
	if p.told != nil {
		if news := appendNews(nil, p.told, m); len(news) > 0 {
			p.Account.add(p.Out.extend(append(p.buffer(), news...)))
			p.Out.urgent = true
		}
		p.told = m
	}
	return m
}

// BeginTags makes the connection a tagged one, once it has no calls. Its client has the map of the given version, unless that is 0.
func (p *Pipeline) BeginTags(knownMap uint64) {
	// TOPOLOGY does not say whom to avoid, so that is news from the start.
	told := *p.ClusterMap()
	told.Avoided = nil
	told.Version = cmp.Or(knownMap, told.Version) // so is a change since the client's own map
	p.tagged, p.told = true, &told
	p.pushCrowd()
	p.ClusterMap()
}

// PushLeaders follows BeginTags. It names the leaders of the groups that node has replicas of, so that with the later pushes the client need never ask.
func (p *Pipeline) PushLeaders(node cluster.NodeID) {
	var numbers []int64
	for id, g := range p.told.Groups {
		if _, ok := g.Members.On(node); ok {
			numbers = append(numbers, int64(id), int64(g.Term), int64(g.Leader))
		}
	}
	p.Account.add(p.Out.extend(appendPush(p.buffer(), "leaders", numbers...)))
}

// IsTagged reports whether replies have tags, and keep no order.
func (p *Pipeline) IsTagged() bool { return p.tagged }

func appendNews(dst []byte, old, m *cluster.Map) []byte {
	if m.Version != old.Version {
		dst = appendPush(dst, "map", int64(m.Version))
	}
	if !slices.Equal(m.Avoided, old.Avoided) {
		dst = appendAvoided(dst, m.Avoided)
	}
	for g, now := range m.Groups {
		if was := old.Groups[g]; now.Term != was.Term || now.Leader != was.Leader {
			dst = appendPush(dst, "leader", int64(g), int64(now.Term), int64(now.Leader))
		}
	}
	return dst
}

func appendAvoided(dst []byte, nodes []cluster.NodeID) []byte {
	ids := make([]int64, len(nodes))
	for i, node := range nodes {
		ids[i] = int64(node)
	}
	return appendPush(dst, "avoid", ids...)
}

func appendPush(dst []byte, kind string, numbers ...int64) []byte {
	dst = resp.AppendBulk(resp.AppendPush(dst, 1+len(numbers)), kind)
	return wording.AppendInts(dst, numbers...)
}
