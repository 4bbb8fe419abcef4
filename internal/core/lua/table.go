package lua

import (
	"math"
	"slices"
)

// A Lua value is nil, a bool, a float64, a string, a *table, a *function or null.

// null is the type of cjson.null.
type null struct{}

// A table is a Lua table.
//
//  1. array has the values of the keys from 1 up, and does not end in nil.
//  2. entries has the other keys, in the order in which they came. One that is removed stays, with the value nil.
//  3. An entry whose key has since moved to array has the key nil.
//  4. If there are more than fewEntries, index has the place of each key.
type table struct {
	array   []any
	entries []entry
	index   *index
	meta    *table
	frozen  bool // it is a library, which all runs share

	additions *table // to a library: see addToLibraries
}

type entry struct{ key, value any }

// fewEntries are searched faster than a key is hashed.
const fewEntries = 8

// An index keeps strings apart, since Go's maps are quicker for those.
type index struct {
	strings map[string]int
	others  map[any]int
}

func (x *index) add(key any, place int) {
	if s, ok := key.(string); ok {
		x.strings[s] = place
	} else if key != nil {
		x.others[key] = place
	}
}

// find returns the place of key in entries.
func (tb *table) find(key any) (place int, found bool) {
	s, isString := key.(string)
	switch {
	case tb.index != nil && isString:
		place, found = tb.index.strings[s]
	case tb.index != nil:
		place, found = tb.index.others[key]
	case isString:
		for i := range tb.entries {
			if other, ok := tb.entries[i].key.(string); ok && other == s {
				return i, true
			}
		}
	case key != nil:
		place = slices.IndexFunc(tb.entries, func(e entry) bool { return e.key == key })
		found = place >= 0
	}
	return place, found
}

func (t *thread) newTable(room int) *table {
	t.allocate(tableSize + room*valueSize)
	return &table{array: make([]any, 0, room)}
}

// position returns key as a positive integer, or 0.
func position(key any) int {
	n, ok := key.(float64)
	if !ok || n < 1 || n > math.MaxInt32 || n != float64(int32(n)) {
		return 0
	}
	return int(n)
}

func (tb *table) get(key any) any {
	if i := position(key); i > 0 && i <= len(tb.array) {
		return tb.array[i-1]
	}
	if i, ok := tb.find(key); ok {
		return tb.entries[i].value
	}
	return nil
}

func (tb *table) set(key, v any) {
	switch i := position(key); {
	case i > 0 && i <= len(tb.array):
		tb.array[i-1] = v
		tb.trim()
	case i == len(tb.array)+1 && v != nil:
		tb.take(i)
		for ; v != nil; v = tb.take(len(tb.array) + 1) {
			tb.array = append(tb.array, v)
		}
	default:
		tb.setEntry(key, v)
	}
}

func (tb *table) setEntry(key, v any) {
	if i, ok := tb.find(key); ok {
		tb.entries[i].value = v
		return
	}
	if v == nil {
		return
	}
	tb.entries = append(tb.entries, entry{key, v})
	if tb.index != nil {
		tb.index.add(key, len(tb.entries)-1)
	} else if len(tb.entries) > fewEntries {
		tb.index = &index{map[string]int{}, map[any]int{}}
		for i, e := range tb.entries {
			tb.index.add(e.key, i)
		}
	}
}

// take removes the entry for a position, and returns its value.
func (tb *table) take(position int) (v any) {
	if len(tb.entries) == 0 {
		return nil
	}
	if i, ok := tb.find(float64(position)); ok {
		v, tb.entries[i] = tb.entries[i].value, entry{}
		if tb.index != nil {
			delete(tb.index.others, float64(position))
		}
	}
	return v
}

func (tb *table) trim() {
	for len(tb.array) > 0 && tb.array[len(tb.array)-1] == nil {
		tb.array = tb.array[:len(tb.array)-1]
	}
}

func (t *thread) hash(key any) {
	s, _ := key.(string)
	t.step(hashSteps + len(s)/bytesPerStep)
}

func (t *thread) rawGet(tb *table, key any) any {
	t.hash(key)
	v := tb.get(key)
	if v == nil && tb.additions != nil && !t.unrevised {
		return tb.additions.get(key)
	}
	return v
}

func (t *thread) rawSet(tb *table, key, v any) {
	t.checkWritable(tb)
	if n, isNumber := key.(float64); key == nil || isNumber && math.IsNaN(n) {
		t.fail("table index is nil or NaN")
	}
	t.hash(key)
	array, entries := len(tb.array), len(tb.entries)
	tb.set(key, v)
	t.allocate(max(len(tb.array)-array, 0)*3*valueSize + (len(tb.entries)-entries)*entrySize)
	t.step((len(tb.entries) - entries) * 4 * hashSteps)
}

func (t *thread) checkWritable(tb *table) {
	if tb.frozen {
		t.fail("Attempt to modify a readonly table")
	}
}

// next returns the key after the given one, and its value. Both are nil at the end.
func (t *thread) next(tb *table, key any) (any, any) {
	t.hash(key)
	from := position(key) // counts through array, and then entries
	if i, ok := tb.find(key); ok {
		from = len(tb.array) + i + 1
	} else if key != nil && from == 0 {
		t.fail("invalid key to 'next'")
	} else {
		from = min(from, len(tb.array)) // it may have been trimmed
	}
	for ; from < len(tb.array); from++ {
		t.step(1)
		if v := tb.array[from]; v != nil {
			return t.box(float64(from + 1)), v
		}
	}
	for _, e := range tb.entries[from-len(tb.array):] {
		t.step(1)
		if e.value != nil {
			return e.key, e.value
		}
	}
	return nil, nil
}

// metamethod returns v's handler of an event, or nil.
func metamethod(v any, event string) any {
	if tb, ok := v.(*table); ok && tb.meta != nil {
		return tb.meta.get(event)
	}
	return nil
}

// index is object[key].
func (t *thread) index(object, key any) any {
	for {
		switch o := object.(type) {
		case string:
			return t.rawGet(stringLibrary, key)
		case *table:
			if v := t.rawGet(o, key); v != nil || o.meta == nil {
				return v
			}
		default:
			t.fail("attempt to index a %s value", typeName(object))
		}
		switch handler := metamethod(object, "__index").(type) {
		case nil:
			return nil
		case *function:
			return t.callForOne(handler, object, key)
		default:
			object = handler
		}
	}
}

// setIndex is object[key] = v.
func (t *thread) setIndex(object, key, v any) {
	for {
		tb, ok := object.(*table)
		if !ok {
			t.fail("attempt to index a %s value", typeName(object))
		}
		handler := metamethod(tb, "__newindex")
		if handler == nil || t.rawGet(tb, key) != nil {
			t.rawSet(tb, key, v)
			return
		}
		if f, ok := handler.(*function); ok {
			t.callForOne(f, object, key, v)
			return
		}
		object = handler
	}
}
