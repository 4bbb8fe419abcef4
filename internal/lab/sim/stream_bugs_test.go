package sim

// connectionBugs are those of package front. Only the script of connections reaches them.
var connectionBugs = []bug{
	{"a read passes a write on its slot", "front/order.go", []string{"l.open = l.open && l.tail.isLike(k)", ""}},
	{"a round does not wait for the last", "front/order.go", []string{"if l.running == 0 && l.head.state != truncated {", "if l.running <= 1 && l.head.state == held {"}},
	{"a write passes a truncated read", "front/order.go", []string{
		"l.head != nil && l.head.state == answered;", "l.head != nil && (l.head.state == answered || l.head.state == truncated);",
		"l.head.state = ready", "if l.head.state == answered { l.head.state = ready } else { l.head.Slot = NoSlot }",
	}},
	{"a skipped part counts as answered", "front/pipeline.go", []string{"r.Skipped {\n\t\tk.state = held", "r.Skipped {\n\t\tr.Refused, r.Outcome = true, outcome.Refusal(outcome.Cancelled)"}},
	{"ONCE drops its ID", "front/writes.go", []string{"case a.Once:", "case a.Once:\nr.ID = outcome.ID{}"}},
	{"ONCE calls a write in doubt not applied", "front/forms.go", []string{
		"case o.Status == outcome.NotApplied && o.Reason >= outcome.Cancelled:", "case o.Status == outcome.NotApplied, o.Status == outcome.Unknown:",
	}},
	{"the resend of a pipeline is not recognised", "front/stints.go", []string{"if gone {", "if gone && false {"}},
	{"a copy does not wait for news of the first client", "front/stints.go", []string{"known && unseen <= waited", "known"}},
	{"a connection without credit is refused", "front/intake.go", []string{"case in.storms(now) && mayShed(r):", "case mayShed(r):"}},
	{"a call passes a deferred one of its slot", "front/deferred.go", []string{"return onSlot ||", "return onSlot && false || k.kind() != request.Read &&"}},
	{"a fetched response stays charged", "front/pipeline.go", []string{"k)) - k.cost)", "k)) - k.cost + int(k.fetched))"}},

	{"a proxy sends a slot's writes side by side", "front/relay/table.go", []string{"if slot != request.NoSlot {", "if false {"}},
	{"a proxy's write passes a truncated read", "front/relay/batch.go", []string{"b.line.skipFromWrite()", ""}},
}

func init() { bugs = append(bugs, connectionBugs...) }
