package family

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

// The IDs that are drawn lie centuries ahead, so that they can follow those which a clock gives.
const farMillis = 9_000_000_000_000

func entryID(dice *rand.Rand) []string {
	return []string{fmt.Sprint(farMillis+dice.IntN(12)/11, "-", dice.IntN(oneOf(dice, 4, 12, 40)))}
}

func newEntryID(dice *rand.Rand) []string {
	return []string{fmt.Sprint(farMillis+dice.IntN(150)/149, "-*")}
}

// entryFields mostly has the same names, and values so long that a few entries fill a block.
func entryFields(dice *rand.Rand) (words []string) {
	for _, name := range oneOf(dice, []string{"a"}, []string{"a"}, []string{"a", "b"}, []string{"", "a", "a"}) {
		size := oneOf(dice, 0, 1, 5, 20, 20, 100, 100, 300, dice.IntN(20)/19*2100)
		words = append(words, name, strings.Repeat(fmt.Sprint(dice.IntN(10)), size))
	}
	return words
}

var streams = &Family{
	Type: "stream",
	Forms: slices.Concat(slices.Repeat([]string{"XADD key new fields"}, 12), []string{
		"XADD key id fields", "XADD key NOMKSTREAM MAXLEN length new fields", "XADD key MINID id new fields", "XTRIM key MAXLEN length", "XTRIM key MINID id", "XDEL key ids",
		"XLEN key", "XRANGE key - +", "XRANGE key id + COUNT n", "XREVRANGE key id - COUNT n", "XREAD COUNT n STREAMS key id",
		"XGROUP CREATE key group 0-0 MKSTREAM", "XGROUP CREATE key group 0-0 MKSTREAM", "XGROUP CREATE key group $ MKSTREAM", "XGROUP SETID key group id", "XGROUP DELCONSUMER key group consumer",
		"XREADGROUP GROUP group consumer COUNT n STREAMS key >", "XREADGROUP GROUP group consumer COUNT n STREAMS key >", "XREADGROUP GROUP group consumer COUNT n STREAMS key >",
		"XREADGROUP GROUP group consumer COUNT n STREAMS key 0-0", "XACK key group ids", "XACK key group id", "XCLAIM key group consumer 0 ids", "XPENDING key group - + 999",
	}),
	TimedForms: slices.Repeat([]string{"XADD key * fields"}, 4),
	OddForms: []string{
		"XADD key odd a b", "XADD key new a b c", "XADD key MAXLEN = length new fields", "XADD key MAXLEN odd new fields", "XADD key MAXLEN 1 MINID 1 new a b", "XADD key LIMIT 1 new a b",
		"XADD key MAXLEN ~ 9999 LIMIT n new fields", "XADD key MAXLEN 1 LIMIT 1 new a b", "XADD key NOMKSTREAM MAXLEN 1", "XTRIM key LIMIT 0", "XTRIM key MINID odd", "XTRIM key nonsense 1", "XDEL key id odd",
		"XSETID key id", "XSETID key id ENTRIESADDED length", "XSETID key id MAXDELETEDID id", "XSETID key id ENTRIESADDED odd", "XSETID key id nonsense",
		"XRANGE key bound bound", "XRANGE key bound bound", "XREVRANGE key bound bound COUNT n", "XRANGE key odd odd", "XRANGE key - + COUNT odd", "XRANGE key - + COUNT",
		"XREAD STREAMS key key id 0", "XREAD STREAMS key $", "XREAD STREAMS key >", "XREAD STREAMS key id id", "XREAD BLOCK 1 STREAMS key key $ id", "XREAD BLOCK -1 STREAMS key 0", "XREAD BLOCK X STREAMS key 0",
		"XREAD NOACK STREAMS key 0", "XREAD GROUP group consumer STREAMS key 0", "XREAD COUNT odd STREAMS key 0", "XREAD COUNT 1 key 0",
		"XREADGROUP GROUP group consumer NOACK STREAMS key >", "XREADGROUP GROUP group consumer BLOCK 1 STREAMS key >", "XREADGROUP GROUP group consumer STREAMS key key > id",
		"XREADGROUP GROUP group consumer STREAMS key $", "XREADGROUP GROUP group consumer STREAMS key odd", "XREADGROUP COUNT 1 NOACK STREAMS key >",
		"XGROUP CREATE key group id ENTRIESREAD 0", "XGROUP CREATE key group odd", "XGROUP CREATE key group $ ENTRIESREAD -2", "XGROUP CREATE key group $ nonsense", "XGROUP SETID key group $ ENTRIESREAD 0",
		"XGROUP SETID key group -", "XGROUP DESTROY key group", "XGROUP CREATECONSUMER key group consumer", "XACK key group odd",
		"XCLAIM key group consumer 0 ids FORCE JUSTID", "XCLAIM key group consumer 0 ids RETRYCOUNT n LASTID id", "XCLAIM key group consumer 0 ids IDLE 99000000", "XCLAIM key group consumer 9000000 ids TIME 1",
		"XCLAIM key group consumer X id", "XCLAIM key group consumer 0 id IDLE X", "XCLAIM key group consumer 0 id nonsense",
		"XAUTOCLAIM key group consumer 0 bound COUNT n", "XAUTOCLAIM key group consumer 0 0 JUSTID", "XAUTOCLAIM key group consumer 9000000 - COUNT 1", "XAUTOCLAIM key group consumer 0 0 COUNT odd", "XAUTOCLAIM key group consumer X 0",
		"XPENDING key group", "XPENDING key group", "XPENDING key group bound bound n consumer", "XPENDING key group IDLE 9000000 - + 99", "XPENDING key group - + odd", "XPENDING key group - +", "XPENDING key group IDLE 1 -",
		"XINFO STREAM key", "XINFO STREAM key FULL", "XINFO STREAM key FULL COUNT n", "XINFO STREAM key nonsense", "XINFO GROUPS key", "XINFO GROUPS key", "XINFO CONSUMERS key group",
	},
	Words: map[string]func(*rand.Rand) []string{
		"id": entryID, "new": newEntryID, "fields": entryFields, "n": among("1", "2", "3", "9"), "length": among("0", "3", "10", "20", "30", "40"),
		"ids":   func(dice *rand.Rand) []string { return slices.Concat(entryID(dice), entryID(dice), entryID(dice)) },
		"group": among("g", "g", "g", "h"), "consumer": among("ann", "bob", "bob", strings.Repeat("c", 300)),
		"bound": func(dice *rand.Rand) []string {
			return []string{oneOf(dice, "-", "+", fmt.Sprint(farMillis), entryID(dice)[0], "("+entryID(dice)[0])}
		},
		"odd": among("0", "0-0", "-1", "X", "1-", "1-2-3", "1-2-*", "(0-0", "(-", "-", "18446744073709551616", "(18446744073709551615-18446744073709551615"),
	},
	Dump:     "XINFO STREAM key FULL COUNT 0",
	Contents: "XRANGE key - +",
	Commands: streamCommands,
}

// A stream's model has a member for each of these. An ID is padded, so that it sorts as text.
//
//	"last"                the last ID
//	"entry ID"            its fields, with commas
//	"group g"             the last ID that it has delivered
//	"pending g ID"        its consumer, a comma, and how often it was delivered
type stream map[string]string

func padded(id string) string {
	ms, seq, _ := strings.Cut(id, "-")
	return fmt.Sprintf("%020d-%020d", number(ms), number(seq))
}

func unpadded(id string) Reply { return bulk(fmt.Sprint(number(id[:20]), "-", number(id[21:]))) }

// ids returns those that follow a prefix, in order.
func (s stream) ids(prefix string) (ids []string) {
	for name := range maps.Keys(s) {
		if id, ok := strings.CutPrefix(name, prefix); ok {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// firstOf returns up to count of the IDs that meet a condition.
func firstOf(count string, ids []string, meets func(id string) bool) []string {
	ids = slices.DeleteFunc(ids, func(id string) bool { return !meets(id) })
	return ids[:min(len(ids), int(number(count)))]
}

func (s stream) show(ids []string) Reply {
	all := array()
	for _, id := range ids {
		fields := null
		if text, ok := s["entry "+id]; ok {
			fields = array()
			for word := range strings.SplitSeq(text, ",") {
				fields.Elements = append(fields.Elements, bulk(word))
			}
		}
		all.Elements = append(all.Elements, array(unpadded(id), fields))
	}
	return all
}

// trim is MAXLEN n or MINID id.
func (s stream) trim(by, threshold string) (removed int) {
	ids := s.ids("entry ")
	for i, id := range ids {
		if by == "MAXLEN" && int64(len(ids)-i) > number(threshold) || by == "MINID" && id < padded(threshold) {
			delete(s, "entry "+id)
			removed++
		}
	}
	return removed
}

// add is XADD. With *, it takes the ID from the reply, and demands only that it be after the last.
func (s stream) add(args []string) Want {
	if args[0] == "NOMKSTREAM" && len(s) == 0 {
		return exactly(null)
	} else if args[0] == "NOMKSTREAM" {
		args = args[1:]
	}
	by, threshold := "", ""
	if args[0] == "MAXLEN" || args[0] == "MINID" {
		by, threshold, args = args[0], args[1], args[2:]
	}
	last := max(s["last"], padded("0-0"))
	store := func(id string) {
		s["last"], s["entry "+id] = id, strings.Join(args[1:], ",")
		s.trim(by, threshold)
	}
	if args[0] == "*" {
		s["last"] = last
		return func(got Reply) bool {
			if got.Kind != "$" {
				return false
			}
			store(padded(got.Text))
			return s["last"] > last
		}
	}
	id := padded(strings.Replace(args[0], "*", "0", 1))
	if strings.HasSuffix(args[0], "*") && id[:20] == last[:20] {
		id = padded(fmt.Sprint(id[:21], number(last[21:])+1))
	}
	if id <= last {
		return failure("equal or smaller")
	}
	store(id)
	return exactly(unpadded(id))
}

// removeAll removes the members that are a prefix and one of the IDs.
func (s stream) removeAll(prefix string, ids []string) Want {
	var names []string
	for _, id := range ids {
		names = append(names, prefix+padded(id))
	}
	return remove(s, names)
}

// deliver gives a pending entry to a consumer, for the first time or once more.
func (s stream) deliver(group, id, consumer string, again bool) {
	times := int64(1)
	if _, before, _ := strings.Cut(s["pending "+group+" "+id], ","); again {
		times += number(before)
	}
	s["pending "+group+" "+id] = fmt.Sprint(consumer, ",", times)
}

func (s stream) pendingOf(group, consumer string) []string {
	return firstOf("9999", s.ids("pending "+group+" "), func(id string) bool { return strings.HasPrefix(s["pending "+group+" "+id], consumer+",") })
}

// readGroup is XREADGROUP GROUP group consumer COUNT n STREAMS key >|0-0.
func (s stream) readGroup(args []string) Want {
	group, consumer, count, key := args[1], args[2], args[4], args[6]
	if args[7] != ">" {
		ids := firstOf(count, s.pendingOf(group, consumer), func(string) bool { return true })
		for _, id := range ids {
			if _, ok := s["entry "+id]; ok {
				s.deliver(group, id, consumer, true)
			}
		}
		return exactly(array(array(bulk(key), s.show(ids))))
	}
	ids := firstOf(count, s.ids("entry "), func(id string) bool { return id > s["group "+group] })
	for _, id := range ids {
		s["group "+group] = id
		s.deliver(group, id, consumer, false)
	}
	return s.showIfAny(key, ids)
}

func (s stream) showIfAny(key string, ids []string) Want {
	if len(ids) == 0 {
		return exactly(null)
	}
	return exactly(array(array(bulk(key), s.show(ids))))
}

// manage is XGROUP.
func (s stream) manage(args []string) Want {
	group := "group " + args[2]
	switch _, exists := s[group]; {
	case args[0] == "CREATE" && exists:
		return failure("BUSYGROUP")
	case args[0] != "CREATE" && len(s) == 0:
		return failure("requires the key to exist")
	case args[0] != "CREATE" && !exists:
		return failure("NOGROUP")
	case args[0] == "DELCONSUMER":
		return s.removeAll("pending "+args[2]+" ", s.pendingOf(args[2], args[3]))
	}
	s["last"] = max(s["last"], padded("0-0"))
	s[group] = s["last"]
	if args[3] != "$" {
		s[group] = padded(args[3])
	}
	return exactly(okay)
}

// claim is XCLAIM key group consumer 0 id…
func (s stream) claim(args []string) Want {
	var ids []string
	for _, word := range args[3:] {
		id := padded(word)
		_, pending := s["pending "+args[0]+" "+id]
		if _, there := s["entry "+id]; pending && there {
			s.deliver(args[0], id, args[1], true)
			ids = append(ids, id)
		} else {
			delete(s, "pending "+args[0]+" "+id)
		}
	}
	return exactly(s.show(ids))
}

// listPending is XPENDING key group - + 999.
func (s stream) listPending(args []string) Want {
	want := array()
	for _, id := range s.ids("pending " + args[0] + " ") {
		consumer, times, _ := strings.Cut(s["pending "+args[0]+" "+id], ",")
		want.Elements = append(want.Elements, array(unpadded(id), bulk(consumer), Reply{Kind: ":"}, integer(number(times))))
	}
	return func(got Reply) bool {
		got, _ = ParseReply(got.String()) // a copy
		withoutIdleTimes(&got, nil)
		return exactly(want)(got)
	}
}
