package family

import "slices"

type streamFunc = func(s stream, args []string) Want

func readsStream(loosen func(*Reply, []string), run streamFunc) Command {
	return reads("stream", loosen, func(members map[string]string, args []string) Want { return run(members, args) })
}

func writesStream(run streamFunc) Command {
	return writes("stream", func(members map[string]string, args []string) Want { return run(members, args) })
}

// keyAt returns c for a command whose key is not its first argument. c then gets all the arguments.
func keyAt(index int, c Command) Command {
	run := c.Run
	c.Run = func(m *Model, args []string) Want { return run(m, slices.Insert(slices.Clone(args), 1, args[index])) }
	return c
}

// needsGroup fails unless the argument with that index names a group.
func needsGroup(index int, run streamFunc) streamFunc {
	return func(s stream, args []string) Want {
		if _, ok := s["group "+args[index]]; !ok {
			return failure("NOGROUP")
		}
		return run(s, args)
	}
}

var streamCommands = map[string]Command{
	"XADD":  writesStream(stream.add),
	"XTRIM": writesStream(func(s stream, args []string) Want { return exactly(integer(s.trim(args[0], args[1]))) }),
	"XDEL":  writesStream(func(s stream, args []string) Want { return s.removeAll("entry ", args) }),
	"XLEN":  readsStream(nil, func(s stream, _ []string) Want { return exactly(integer(len(s.ids("entry ")))) }),
	"XRANGE": readsStream(nil, func(s stream, args []string) Want {
		if args[0] == "-" {
			return exactly(s.show(s.ids("entry ")))
		}
		return exactly(s.show(firstOf(args[3], s.ids("entry "), func(id string) bool { return id >= padded(args[0]) })))
	}),
	"XREVRANGE": readsStream(nil, func(s stream, args []string) Want {
		ids := s.ids("entry ")
		slices.Reverse(ids)
		return exactly(s.show(firstOf(args[3], ids, func(id string) bool { return id <= padded(args[0]) })))
	}),
	"XREAD": keyAt(4, readsStream(nil, func(s stream, args []string) Want {
		return s.showIfAny(args[3], firstOf(args[1], s.ids("entry "), func(id string) bool { return id > padded(args[4]) }))
	})),

	"XGROUP":     keyAt(2, writesStream(stream.manage)),
	"XREADGROUP": keyAt(7, writesStream(needsGroup(1, stream.readGroup))),
	"XACK":       writesStream(func(s stream, args []string) Want { return s.removeAll("pending "+args[0]+" ", args[1:]) }),
	"XCLAIM":     writesStream(needsGroup(0, stream.claim)),
	"XPENDING":   readsStream(withoutIdleTimes, needsGroup(0, stream.listPending)),
	"XINFO":      {Reads: true, Loosen: withoutTimesAndLayout},
}

// withoutIdleTimes is the Loosen of XPENDING.
func withoutIdleTimes(r *Reply, _ []string) {
	for _, e := range r.Elements {
		if len(e.Elements) == 4 && e.Elements[2].Kind == ":" {
			e.Elements[2].Text = ""
		}
	}
}

// withoutTimesAndLayout is the Loosen of XINFO.
func withoutTimesAndLayout(r *Reply, _ []string) {
	for i := range r.Elements {
		withoutTimesAndLayout(&r.Elements[i], nil)
		if i%2 == 0 {
			continue
		}
		switch e := &r.Elements[i]; r.Elements[i-1].Text {
		case "radix-tree-keys", "radix-tree-nodes", "idle", "seen-time":
			e.Text = ""
		case "inactive", "active-time":
			if e.Text != "-1" {
				e.Text = ""
			}
		case "pending":
			for _, entry := range e.Elements {
				entry.Elements[len(entry.Elements)-2].Text = ""
			}
		}
	}
}
