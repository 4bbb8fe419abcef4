package replica

import (
	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// openFeed has the changes of all further entries kept. The placement group's have no readers.
func (r *Replica) openFeed() {
	f := feed.New(r.w.Feeds, r.w.Memory, feed.After(r.sm.Applied.Index))
	r.feed = feed.NewServer(f, r.net.send)
	if r.group != cluster.PlacementGroup {
		r.sm.Watcher, r.sm.Overrun = f.Record, r.restartFeed
	}
}

// restartFeed is for when some changes up to the last entry applied are not known.
func (r *Replica) restartFeed() { r.feed.Restart(feed.After(r.sm.Applied.Index)) }

// shareFeed has the members get from each other the older changes that readers want.
func (r *Replica) shareFeed() {
	r.feed.Announce(r.w.Self, r.sm.Members, r.w.Now.Running, r.w.ElectionTimeout)
	r.feed.Fetch(r.w.Self, r.sm.Members, r.w.Now.Running, r.w.ElectionTimeout)
}
