package lua

import "math"

// A Lua value is nil, a bool, a float64, a string, a *table, a *function or null.

// null is the type of cjson.null.
type null struct{}

// A table is a Lua table.
//
//  1. array has the values of the keys from 1 up, and does not end in nil.
//  2. entries has the other keys, in the order in which they came. One that is removed stays, with the value nil.
//  3. index has the place in entries of each of their keys, unless that has since moved to array.
type table struct {
	array   []any
	entries []entry
	index   map[any]int
	meta    *table
	frozen  bool // it is a library, which all runs share

	additions *table // to a library: see addToLibraries
}

type entry struct{ key, value any }

func (t *thread) newTable(room int) *table {
	t.allocate(tableSize + room*valueSize)
	return &table{array: make([]any, 0, room)}
}

// position returns key as a positive integer, or 0.
func position(key any) int {
	n, ok := key.(float64)
	if !ok || n < 1 || n > math.MaxInt32 || n != math.Floor(n) {
		return 0
	}
	return int(n)
}

func (tb *table) get(key any) any {
	if i := position(key); i > 0 && i <= len(tb.array) {
		return tb.array[i-1]
	}
	if i, ok := tb.index[key]; ok {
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
	if i, ok := tb.index[key]; ok {
		tb.entries[i].value = v
		return
	}
	if v == nil {
		return
	}
	if tb.index == nil {
		tb.index = map[any]int{}
	}
	tb.index[key] = len(tb.entries)
	tb.entries = append(tb.entries, entry{key, v})
}

// take removes the entry for a position, and returns its value.
func (tb *table) take(position int) (v any) {
	if i, ok := tb.index[float64(position)]; ok {
		v, tb.entries[i].value = tb.entries[i].value, nil
		delete(tb.index, float64(position))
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
	if i, ok := tb.index[key]; ok {
		from = len(tb.array) + i + 1
	} else if key != nil && from == 0 {
		t.fail("invalid key to 'next'")
	} else {
		from = min(from, len(tb.array)) // it may have been trimmed
	}
	for ; from < len(tb.array); from++ {
		t.step(1)
		if v := tb.array[from]; v != nil {
			return float64(from + 1), v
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
			return first(t.call(handler, []any{object, key}))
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
			t.call(f, []any{object, key, v})
			return
		}
		object = handler
	}
}
