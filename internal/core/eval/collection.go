package eval

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A Collection is a hash, set, sorted set, list or stream, while one command has it open. It hides heads, rows
// and versions: the command sees [Members]. The key is present while it has members in part 0, or Meta.
//
//  1. While id is 0, packed has all the members, in order. Otherwise each is a row, and count is that of part 0.
//  2. A collection with rows and a deadline has an [effect.Ending] at that deadline. A deleted one has one that is due.
type Collection struct {
	Members // of part 0

	t        *Tx
	key      []byte
	of       effect.Type
	deadline int64
	id       uint64
	count    int
	meta     []byte
	packed   []Member
	size     int // of their names and payloads
	changed  bool
	tooLarge bool     // a member did not fit, so the command fails
	batch    []kv.Row // spare memory for a range
}

// A collection beyond either limit gets rows, and is never packed again. They belong to the log's format.
const (
	maxPackedMembers = 128
	maxPackedBytes   = 2 << 10
)

// defineOn is define for a command whose first argument is a collection of the given type. f gets the arguments after that.
func defineOn(of effect.Type, name string, f func(c *Collection, args [][]byte) value.Value) {
	define(name, func(t *Tx, args [][]byte) value.Value {
		c, ok := t.Open(args[1], of)
		if !ok {
			return value.Of(value.WrongType)
		}
		return f(c, args[2:])
	})
}

// Open returns the collection under key, which is empty if that is absent, unless it has another type. Opening a key
// again gives the same one. It is stored when the command returns, which must not touch its key in another way.
func (t *Tx) Open(key []byte, of effect.Type) (c *Collection, ok bool) {
	for _, c := range t.opened {
		if string(c.key) == string(key) {
			return c, c.of == of
		}
	}
	k := t.get(key)
	if k.Present() && k.Type != of {
		return nil, false
	}
	n := len(t.opened)
	t.opened = slices.Grow(t.opened, 1)[:n+1]
	if t.opened[n] == nil {
		t.opened[n] = new(Collection)
	}
	c, h := t.opened[n], effect.HeadOf(k.Value)
	*c = Collection{Members: Members{c: c}, t: t, key: key, of: of, deadline: k.Deadline, id: h.ID, count: h.Count, meta: h.Meta, packed: c.packed[:0], batch: c.batch}
	for rest := h.Packed; len(rest) > 0; {
		c.packed = append(c.packed, Member{})
		m := &c.packed[len(c.packed)-1]
		rest = m.CutPacked(rest, of.Ranked())
		c.size += len(m.Name) + len(m.Payload)
	}
	t.charge(packedWork * len(c.packed))
	return c, true
}

// Replace is Open for a command that overwrites key, whatever its type. The collections that it
// has opened before can no longer be used, but the members that it has taken from them can.
func (t *Tx) Replace(key []byte, of effect.Type) *Collection {
	fitted := t.closeAll()
	t.Delete(key)
	c, _ := t.Open(key, of)
	c.tooLarge = !fitted
	return c
}

// Part returns the members of another part than 0, up to [effect.MaxParts]. A stream can keep its groups and pending entries there.
func (c *Collection) Part(number int) Members { return Members{c, number} }

// Meta returns the few bytes that the type keeps besides members, such as a stream's last ID.
func (c *Collection) Meta() []byte { return c.meta }

// SetMeta replaces those.
func (c *Collection) SetMeta(meta []byte) { c.meta, c.changed = c.t.copy(meta), true }

// closeAll stores the collections that are open. It reports false if a member has not fitted.
func (t *Tx) closeAll() (ok bool) {
	ok = true
	for _, c := range t.opened {
		ok = ok && !c.tooLarge
		c.close()
	}
	t.opened = t.opened[:0]
	return ok
}

// close puts the head after any change, so that the key's version rises, a watch fails, and the feed tells of it.
func (c *Collection) close() {
	switch t := c.t; {
	case !c.changed:
	case c.Len() == 0 && len(c.meta) == 0:
		t.Delete(c.key)
		t.setEnding(c.id, t.Stopwatch()) // the head that was stored may not have had this ID
	default:
		t.encoded = effect.Head{ID: c.id, Count: c.Len(), Meta: c.meta}.Append(reuse(t.encoded))
		for i := range c.packed {
			t.encoded = c.packed[i].AppendPacked(t.encoded, c.of.Ranked())
		}
		t.Put(c.key, kv.Key{Type: c.of, Value: t.encoded, Deadline: c.deadline})
	}
}

// spread gives a packed collection rows. Its ID is a version, so that no other collection ever has it.
func (c *Collection) spread() {
	packed := c.packed
	c.t.add(effect.Effect{Kind: effect.TakeToken})
	c.id, c.count, c.packed, c.changed = c.t.version(), 0, c.packed[:0], true
	for _, m := range packed {
		c.Put(m)
	}
	if c.deadline != 0 {
		c.t.setEnding(c.id, c.deadline)
	}
}

// noteEnding is told of the effect e, which has deleted the collection k or changed its deadline.
func (t *Tx) noteEnding(k kv.Key, e *effect.Effect) {
	reading := e.Deadline
	if e.Kind == effect.Delete {
		reading = t.Stopwatch()
	}
	t.setEnding(effect.HeadOf(k.Value).ID, reading)
}

// setEnding has the state free the rows of a collection from that reading on, a few at a time, or never if it is 0.
func (t *Tx) setEnding(id uint64, reading int64) {
	if id == 0 {
		return
	}
	m := effect.Ending(id, reading)
	was, had := t.getRow(effect.Endings, m.Name)
	switch {
	case reading == 0:
		t.removeRow(effect.Endings, m.Name)
	case !had, was.Order != m.Order: // one that is due is the state's to remove, so it is never changed
		t.putRow(effect.Endings, m)
	}
}

func (t *Tx) getRow(p effect.Part, name []byte) (m Member, ok bool) {
	t.holdName = p.AppendKey(t.holdName[:0], name)
	k := t.get(t.holdName)
	if !k.Present() {
		return m, false
	}
	m = effect.MemberOfRow(t.holdName, k.Value)
	m.Name = name
	return m, true
}

// putRow reports whether the row is new, and whether it fits.
func (t *Tx) putRow(p effect.Part, m Member) (added, ok bool) {
	t.encoded = p.AppendValue(reuse(t.encoded), m)
	if len(t.encoded) > command.MaxValue {
		return false, false
	}
	t.holdName = p.AppendKey(t.holdName[:0], m.Name)
	return !t.changeRow(effect.Effect{Kind: effect.Put, Type: effect.Row, Key: t.holdName, Value: t.encoded}), true
}

func (t *Tx) removeRow(p effect.Part, name []byte) (had bool) {
	t.charge(keptWork * len(name)) // which may be long, and have come from a range
	t.holdName = p.AppendKey(t.holdName[:0], name)
	return t.changeRow(effect.Effect{Kind: effect.Delete, Key: t.holdName})
}

// changeRow adds a copy of a Put or a Delete, and reports whether the row was there.
func (t *Tx) changeRow(e effect.Effect) (had bool) {
	was := t.get(e.Key)
	if was.Present() || e.Kind == effect.Put {
		e.Key, e.Value = t.copy(e.Key), t.copy(e.Value)
		t.rows.Note(uint64(len(t.effects)), &e, was)
		t.add(e)
		t.chargeForChange()
	}
	return was.Present()
}

// copyCollection gives key a copy of k, which has rows.
func (t *Tx) copyCollection(key []byte, k kv.Key) {
	h := effect.HeadOf(k.Value)
	from, to := t.rowsOf(h.ID)
	if t.mayChange(to - from) {
		h.ID = t.copyRows(t.fetchRows(nil, from, to), k.Deadline)
		k.Value = h.Append(nil)
		t.replace(key, k)
	}
}

// rowsOf returns the ranks between which all rows of a collection lie.
func (t *Tx) rowsOf(id uint64) (from, to int) {
	return t.rank(effect.Position{Part: effect.PartOf(id, 0, false)}), t.rank(effect.Position{Part: effect.PartOf(id+1, 0, false)})
}

// fetchRows appends the rows from one rank up to another.
func (t *Tx) fetchRows(rows []kv.Row, from, to int) []kv.Row {
	for before := -1; len(rows) > before && from < to; from += len(rows) - before {
		before = len(rows)
		rows = t.appendRows(rows, from, to-from)
	}
	return rows
}

// copyRows returns the ID of a new collection, which has copies of the rows.
func (t *Tx) copyRows(rows []kv.Row, deadline int64) (id uint64) {
	t.add(effect.Effect{Kind: effect.TakeToken})
	id = t.version()
	for i := 0; i < len(rows) && !t.stopped(); i++ {
		t.putRow(rows[i].Part.In(id), effect.MemberOfRow(rows[i].Key, rows[i].Value))
	}
	if deadline != 0 {
		t.setEnding(id, deadline)
	}
	return id
}
