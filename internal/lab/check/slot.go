package check

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/lab/family"
	"github.com/tallyhoe/verdict/internal/lab/history"
)

// An event is a read that was served, or a write that took effect or may have.
type event struct {
	action
	span                 // ends never if the write is open
	op       *history.Op // the attempt that stands for it
	answer   *history.Op // the op that told its result; nil if it is open
	read     bool        // as opposed to a write, even one that changed nothing
	resent   bool        // more than one attempt could have applied it
	ordered  bool        // op's place on its connection binds it
	follows  *event      // the witness's event before it on that connection
	precedes *event      // and the one after it
	cut      int         // the witness's writes up to it, itself included
}

func (e *event) position() history.Position {
	if e.answer == nil {
		return history.Position{}
	}
	return e.answer.Position
}

func (e *event) String() string {
	if e.answer == nil || e.answer == e.op {
		return e.op.String()
	}
	return e.op.String() + "\n  answered by " + e.answer.String()
}

// A slot is the part of a history that concerns one hash slot.
type slot struct {
	*judge
	model
	numbers          map[string]int
	keys             []string
	events           []*event // by call
	collectionEvents []*event

	poolEvents []*event      // those with steps on pools; they are among the events too if they have keys
	pages      []*history.Op // of the feed, by call
	group      int64         // -1 until a position has shown it
}

func newSlot(j *judge) *slot {
	return &slot{judge: j, model: model{early: int64(j.Early), late: int64(j.Late)}, numbers: map[string]int{}, group: -1}
}

func (s *slot) judgeOps(ops []*history.Op) {
	slices.SortStableFunc(ops, func(a, b *history.Op) int {
		return cmp.Or(cmp.Compare(a.Call, b.Call), cmp.Compare(a.Seq, b.Seq))
	})
	s.saw(Record, len(ops))
	notAppliedWrites := s.gather(ops)
	slices.SortStableFunc(s.events, func(a, b *event) int {
		return cmp.Or(cmp.Compare(a.call, b.call), cmp.Compare(a.op.Seq, b.op.Seq))
	})
	s.report.Keys += len(s.keys)
	s.note(ops)
	s.unwitnessed = s.facts.UnwitnessedIn(s.group)
	s.countCases()
	s.invisible(notAppliedWrites)

	clusters := s.clusters()
	s.witness(clusters)
	s.secondOpinion(clusters)
	s.judgePools()
	s.judgeCollections()
}

// gather makes the events, and returns the writes that were called not applied.
func (s *slot) gather(ops []*history.Op) (notAppliedWrites []notAppliedWrite) {
	var requests []*request
	byID := map[history.ID]*request{}
	for _, op := range ops {
		s.safeError(op)
		switch {
		case len(op.Args) == 0 || op.Return < op.Call || op.Form != history.Plain && op.ID == history.ID{}:
			s.fail(Record, "no command, no ID, or an answer before the call:\n%v", op)
		case op.Form != history.Plain:
			r := byID[op.ID]
			if r == nil {
				r = &request{}
				byID[op.ID], requests = r, append(requests, r)
			}
			r.ops = append(r.ops, op)
		case op.Answer == history.Served && op.Args[0] == "CHANGES":
			s.pages = append(s.pages, op)
		case op.Answer == history.Served || op.Answer == history.Committed:
			s.add(&event{span: s.span(op), op: op, answer: op, read: op.IsRead(), ordered: op.Conn != 0})
		case !op.IsRead():
			s.add(&event{span: span{s.span(op).call, never}, op: op})
		}
	}
	for _, r := range requests {
		notAppliedWrites = append(notAppliedWrites, s.settle(r)...)
	}
	return notAppliedWrites
}

// safeError looks for the errors on which stock clients send a write again.
func (s *slot) safeError(op *history.Op) {
	if op.Answer >= history.Refused {
		s.saw(SafeErrors, 1)
	}
	switch word, _, _ := strings.Cut(op.Reason, " "); word {
	case "TRYAGAIN", "CLUSTERDOWN", "LOADING", "READONLY":
		s.fail(SafeErrors, "an error that makes stock clients resend:\n%v", op)
	}
}

func (s *slot) add(e *event) {
	var result []history.Item
	if e.answer == nil {
		s.report.Open++
	} else {
		result = e.answer.Result
		if len(result) == 0 {
			s.fail(Record, "an answer without its result:\n%v", e)
			return
		}
	}
	var err error
	e.action, err = parse(e.op.Args, result, s.number)
	if err != nil {
		s.fail(Record, "%v:\n%v", err, e)
		return
	}
	if len(e.keys) > 0 {
		s.events = append(s.events, e)
	}
	if len(e.calls) > 0 {
		s.collectionEvents = append(s.collectionEvents, e)
	}
	if len(e.pools) > 0 {
		s.poolEvents = append(s.poolEvents, e)
	}
}

func (s *slot) number(key string) int {
	n, ok := s.numbers[key]
	if !ok {
		n = len(s.keys)
		s.numbers[key], s.keys = n, append(s.keys, key)
	}
	return n
}

// countCases credits the checks that the witness and Porcupine hold together.
func (s *slot) countCases() {
	written := make([]bool, len(s.keys))
	busyUntil := map[uint32]int64{}
	for _, e := range s.events {
		for _, u := range e.updates {
			written[e.keys[u.key]] = true
		}
		if len(e.updates) > 1 {
			s.saw(AllOrNone, 1)
		}
		if e.isScript() {
			s.saw(Scripts, 1)
		}
		if e.isTransaction() {
			s.saw(Transactions, 1)
		}
		if onRows(e.op) {
			s.saw(Seats, 1)
		}
		if e.isHold() {
			s.saw(OneOwner, 1)
		}
		if e.has(isVersion) {
			s.saw(Versions, 1)
		}
		if e.op.Final && slices.ContainsFunc(e.keys, func(key int) bool { return written[key] }) {
			s.saw(Durable, 1)
		}
		if e.ordered {
			if busyUntil[e.op.Conn] > e.op.Call {
				s.saw(ConnectionOrder, 1)
			}
			busyUntil[e.op.Conn] = e.op.Return
		}
	}
}

func (a *action) has(kind testKind) bool {
	return slices.ContainsFunc(a.tests, func(t test) bool { return t.kind == kind })
}

// isHold reports whether the action took keys on condition that they were free.
func (a *action) isHold() bool {
	return len(a.updates) > 0 && a.updates[0].kind == put && a.has(isAbsent)
}

// A cluster is a set of keys that commands tie together, with their events.
type cluster struct {
	keys     []int
	events   []*event
	unplaced bool // one of its writes has no position
}

func (s *slot) clusters() (all []*cluster) {
	parent := make([]int, len(s.keys))
	for key := range parent {
		parent[key] = key
	}
	root := func(key int) int {
		for ; parent[key] != key; key = parent[key] {
			parent[key] = parent[parent[key]]
		}
		return key
	}
	for _, e := range s.events {
		for _, key := range e.keys[1:] {
			parent[root(key)] = root(e.keys[0])
		}
	}
	byRoot := make([]*cluster, len(s.keys))
	for key := range s.keys {
		r := root(key)
		if byRoot[r] == nil {
			byRoot[r] = &cluster{}
			all = append(all, byRoot[r])
		}
		byRoot[r].keys = append(byRoot[r].keys, key)
	}
	for _, e := range s.events {
		c := byRoot[root(e.keys[0])]
		c.events = append(c.events, e)
		c.unplaced = c.unplaced || !e.read && e.position() == history.Position{}
	}
	return all
}

// slotOf is the hash slot of op's first key.
func slotOf(op *history.Op) uint16 {
	args := op.Args
	if len(args) > 0 && history.OnCollections(args[0]) {
		return keySlot(family.KeyOf(args))
	}
	if len(args) > 1 && history.HasParts(args[0]) {
		args = args[1:]
	}
	switch {
	case len(args) == 0:
		return 0
	case len(args) == 1:
		return keySlot(args[0])
	case len(args) > 3 && args[0] == "TXN" && args[1] == "THEN":
		return keySlot(args[3])
	case len(args) > 2 && (args[0] == "TXN" || args[0] == "MSETEX"):
		return keySlot(args[2])
	}
	return keySlot(args[1])
}

// tagOf is the part of a key that is hashed.
func tagOf(key string) string {
	if _, rest, ok := strings.Cut(key, "{"); ok {
		if tag, _, ok := strings.Cut(rest, "}"); ok && tag != "" {
			return tag
		}
	}
	return key
}

// keySlot is a key's hash slot, as the Redis Cluster specification defines it.
func keySlot(key string) uint16 {
	key = tagOf(key)
	var crc uint16 // CRC-16/XMODEM
	for i := range len(key) {
		x := crc>>8 ^ uint16(key[i])
		x ^= x >> 4
		crc = crc<<8 ^ x<<12 ^ x<<5 ^ x
	}
	return crc % 16384
}
