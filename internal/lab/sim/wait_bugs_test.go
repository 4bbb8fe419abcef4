package sim

// waitBugs are those of blocking reads and of subscriptions. Only their own scripts reach them.
var waitBugs = []bug{
	{"the next in line is not roused", "front/lines.go", []string{`case wasFirst && s.line.name != "":`, "case wasFirst && false:"}},
	{"a lookout skips what it could not follow", "front/lines.go", []string{"followed && l.cursor == feed.Now ||", ""}},
	{"$ is fixed again after a wait", "front/waiter.go", []string{"r.Query, w.Probe = w.Fix(r.Query, reply), nil", "r.Query = w.Fix(w.first.Query, reply)"}},
	{"a waiter looks by writing", "front/waiter.go", []string{"case w.IsEmpty(reply), w.named", "case w.named"}},
	{"a write with an ID is called empty without the log", "front/waiter.go", []string{"switch w := k.waiter; {", "k.waiter.named = false\nswitch w := k.waiter; {"}},
	{"a wait ends without a last look", "front/waiter.go", []string{"case !w.last:", "case false:", "case refused:", "case refused && false:"}},
	{"a waiter takes an entry for a client that has gone", "front/waiter.go", []string{"if !there {", "if !there && false {", "w.interrupted || ending ||", "ending && false ||"}},
	{"a listener loses its place while a group is down", "front/listener.go", []string{"l.pause = mostPause", "l.pause, l.cursor = mostPause, feed.Now"}},
	{"a subscription hears what came before it", "front/channels.go", []string{"if !s.gets(g) {", "if s.owner.cut {"}},
	{"a subscription is confirmed before it begins", "front/subscriber.go", []string{"begun = s.starting == 0 && !s.cut", "begun = true"}},
}

func init() { bugs = append(bugs, waitBugs...) }
