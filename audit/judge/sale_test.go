package judge

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

func (s *story) pools() {
	s.add("no pool", record.Read, 0, "POOL {s3}p", record.Replied, "nil")
	s.add("reserve", record.Req, 200, "RESERVE {s3}p ann 3 PX 9 LIMIT 4", record.Committed, ":1")
	s.add("too many", record.Req, 201, "RESERVE {s3}p bob 2 PX 9 LIMIT 4", record.Committed, ":0")
	s.add("resize", record.Req, 202, "RESERVE {s3}p ann 4 PX 9 LIMIT 4", record.Committed, ":1")
	s.add("lower", record.Req, 203, "POOLLIMIT {s3}p 2", record.Committed, "OK")
	s.add("claim", record.Req, 204, "CLAIM {s3}p ann", record.Committed, ":4")
	s.add("claimed", record.Req, 205, "UNRESERVE {s3}p ann", record.Committed, ":0")
	s.add("refund", record.Req, 206, "REFUND {s3}p 1", record.Committed, ":1")
	s.add("pool", record.Read, 0, "POOL {s3}p", record.Replied, "[:2 :3 :0]")
	s.add("last unit", record.Req, 207, "RESERVE {h2}p ann 1 PX 1000 LIMIT 1", record.Committed, ":1")
	s.add("no unit", record.Req, 208, "RESERVE {h2}p bob 1 PX 1000 LIMIT 1", record.Committed, ":0")
}

// scripts has two scripts and a release, and a feed that follows them.
func (s *story) scripts() {
	listing := s.page()
	s.add("script", record.Req, 210, "EVAL - 3 {s4}n {s4}a {s4}b ann", record.Committed, "[:1 {s4}a]").Commands[0][1] = record.SeatScript
	s.add("failure", record.Req, 211, "EVAL - 3 {s4}n {s4}b {s4}a bob", record.Committed, "-SOLDOUT").Commands[0][1] = record.FailingScript
	s.add("unchanged", record.Read, 0, "MGET {s4}n {s4}a {s4}b", record.Replied, "[1 ann nil]")
	count, seat := record.Change{Kind: "set", Key: "{s4}n", Value: "1", Version: 1}, record.Change{Kind: "set", Key: "{s4}a", Value: "ann", Version: 2}
	first, second := s.page(count, seat), s.page(seat, count)
	s.add("free", record.Req, 212, "DELIFEQ {s4}a ann", record.Committed, ":1")
	free := record.Change{Kind: "del", Key: "{s4}a", Version: 2}
	s.now += 2 * time.Second
	s.Feeds = append(s.Feeds,
		record.Feed{Tag: "s4", Listing: listing, Pages: []record.Page{first, s.page(free), s.page()}},
		record.Feed{Tag: "s4", Listing: second, Pages: []record.Page{s.page(free)}})
}

// expiries has a feed of the story's short hold.
func (s *story) expiries() {
	during := func(name string, c record.Change) record.Page {
		return record.Page{Sent: s.call[name].Sent, Done: s.call[name].Done, Changes: []record.Change{c}}
	}
	listing := during("seat held", record.Change{Kind: "set", Key: "{h}s", Value: "ann", Version: 7})
	expiry := during("seat free", record.Change{Kind: "expired", Key: "{h}s", Version: 7})
	s.Feeds = append(s.Feeds, record.Feed{Tag: "h", Listing: listing, Pages: []record.Page{expiry}})
}

func (s *story) page(changes ...record.Change) record.Page {
	s.now += 10 * ms
	return record.Page{Sent: s.now - 10*ms, Done: s.now - 5*ms, Changes: changes}
}

func (s *story) carts() {
	s.CartSales = []record.CartSale{{
		Carts: []*record.Cart{
			{Name: "ann", Seats: []string{"{c1}a", "{c2}a"}, Units: map[string]int64{"{c1}": 2}, Held: true, Answers: []string{"sold", "sold"}},
			{Name: "bob", Seats: []string{"{c1}a", "{c3}a"}, Units: map[string]int64{"{c1}": 1}, Lacking: true, Answers: []string{"void"}},
		},
		Seats: map[string]string{"{c1}a": "sold:ann", "{c2}a": "sold:ann"},
		Sold:  map[string]int64{"{c1}": 2},
	}}
}

var plantedInSale = []plant{
	{"an oversold pool", "pools", result("too many", ":1")},
	{"a hold that counts against itself", "pools", result("resize", ":0")},
	{"units that are sold and returned", "pools", result("claimed", ":4")},
	{"a stale pool", "linearizable", result("pool", "[:2 :4 :0]")},
	{"units that come back early", "hold-lasts", result("no unit", ":1")},
	{"a script that ran twice", "scripts", result("script", "[:2 {s4}b]")},
	{"a failed script that had an effect", "linearizable", result("unchanged", "[2 nil bob]")},
	{"a stale listing", "listing", func(s *story) { s.Feeds[1].Listing.Changes = nil }},
	{"a listing with half of a script", "listing", func(s *story) { s.Feeds[1].Listing.Changes = s.Feeds[1].Listing.Changes[1:] }},
	{"a listing of the future", "listing", func(s *story) { s.Feeds[0].Listing.Changes = s.Feeds[1].Listing.Changes }},
	{"a gap in the feed", "feed", func(s *story) { s.Feeds[0].Pages = s.Feeds[0].Pages[1:] }},
	{"a change that comes twice", "feed", func(s *story) { s.Feeds[0].Pages[2].Changes = s.Feeds[0].Pages[1].Changes }},
	{"changes out of order", "feed", func(s *story) { slices.Reverse(s.Feeds[0].Pages[0].Changes) }},
	{"a change that never committed", "feed", func(s *story) { s.Feeds[0].Pages[0].Changes[1].Value = "bob" }},
	{"an expiry that the feed gives early", "feed", func(s *story) { s.Feeds[2].Pages[0].Done = s.Feeds[2].Listing.Done + ms }},
	{"a deletion with another version", "feed-versions", func(s *story) { s.Feeds[0].Pages[1].Changes[0].Version++ }},
	{"a feed that stands still", "feed-keeps-up", func(s *story) { s.Feeds[0].Pages[1].Changes = nil }},
	{"an expiry that the feed never gives", "feed-keeps-up", func(s *story) { s.Feeds[2].Pages[0].Changes = nil }},
	{"a cart with two results", "cart-result", func(s *story) { s.CartSales[0].Carts[0].Answers[1] = "void" }},
	{"a cart that is sold without a hold", "cart-result", func(s *story) { s.CartSales[0].Carts[0].Lacking = true }},
	{"a cart that is void for no cause", "cart-result", func(s *story) { s.CartSales[0].Carts[1].Held = true }},
	{"a cart that is half sold", "cart-whole", func(s *story) { delete(s.CartSales[0].Seats, "{c2}a") }},
	{"a seat that stays locked", "cart-whole", func(s *story) { s.CartSales[0].Seats["{c3}a"] = "lock:bob" }},
	{"a void cart's units that stay sold", "cart-whole", func(s *story) { s.CartSales[0].Sold["{c1}"]++ }},
	{"unknown from a proxy while a majority serves", "cut-off-only", func(s *story) { s.unknownAtProxy(proxyTimeout, "x", "y") }},
	{"unknown from a proxy before its timeout", "cut-off-only", func(s *story) { s.unknownAtProxy(time.Second, "x", "y", "z") }},
}

// unknownAtProxy has a proxy say unknown after so long, while some nodes rejoin.
func (s *story) unknownAtProxy(after time.Duration, rejoining ...string) {
	s.now += time.Minute
	c := s.add("", record.Req, 220, "INCR {u}n", record.Unknown, "")
	c.Node, c.Done, s.Proxies = "proxy", c.Sent+after, []string{"proxy"}
	for _, node := range rejoining {
		s.Faults = append(s.Faults, record.Fault{Kind: record.Rejoining, Node: node, Start: c.Sent, End: c.Done})
	}
}
