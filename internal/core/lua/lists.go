package lua

import "slices"

var tableFunctions = builtins{
	"getn":   func(a arguments) []any { return a.results(a.length(a.table(0))) },
	"insert": insert,
	"remove": func(a arguments) []any {
		tb := a.table(0)
		n := len(tb.array)
		at := a.integerOr(1, n)
		if at < 1 || at > n {
			return nil
		}
		a.scan((n - at) * 2 * valueSize)
		removed := tb.array[at-1]
		tb.array = slices.Delete(tb.array, at-1, at)
		tb.trim()
		return a.results(removed)
	},
	"maxn": func(a arguments) []any {
		tb, most := a.table(0), 0.0
		for key, _ := a.next(tb, nil); key != nil; key, _ = a.next(tb, key) {
			n, _ := key.(float64)
			most = max(most, n)
		}
		return a.results(most)
	},
	"concat": join,
	"sort":   sortTable,
}

func insert(a arguments) []any {
	tb := a.table(0)
	n := len(tb.array)
	switch len(a.values) {
	case 2:
		a.rawSet(tb, a.box(float64(n+1)), a.at(1))
	case 3:
		at := a.integer(1)
		if at < 1 && !a.unrevised { // Lua would move every key from there up
			a.fail("bad argument #2 to 'insert' (position out of bounds)")
		}
		if at >= 1 && at <= n {
			a.scan((n - at) * 2 * valueSize)
			a.rawSet(tb, a.box(float64(n+1)), tb.array[n-1])
			copy(tb.array[at:n], tb.array[at-1:])
		}
		a.rawSet(tb, float64(at), a.at(2))
	default:
		a.fail("wrong number of arguments to 'insert'")
	}
	return nil
}

func join(a arguments) []any {
	tb, separator, out := a.table(0), "", buffer{budget: a.Budget}
	if a.at(1) != nil {
		separator = a.string(1)
	}
	for i, last := a.integerOr(2, 1), a.integerOr(3, len(tb.array)); i <= last; i++ {
		s, ok := a.toString(a.rawGet(tb, float64(i)))
		if !ok {
			a.fail("invalid value (at index %d) in table for 'concat'", i)
		}
		out.add(s)
		if i < last {
			out.add(separator)
		}
	}
	return a.results(out.String())
}

// sortTable is a merge sort of our own, since a script can see the order of comparisons, and Go's may change.
func sortTable(a arguments) []any {
	tb, order := a.table(0), a.at(1)
	less := func(x, y any) bool {
		if order == nil {
			return a.less(x, y, false)
		}
		return truth(a.callForOne(order, x, y))
	}
	n := len(tb.array)
	a.allocate(2 * n * valueSize)
	from, to := slices.Clone(tb.array), make([]any, n)
	for width := 1; width < n; width *= 2 {
		a.step(n)
		for start := 0; start < n; start += 2 * width {
			middle, end := min(start+width, n), min(start+2*width, n)
			left, right := from[start:middle], from[middle:end]
			for i := start; i < end; i++ {
				if len(left) == 0 || len(right) > 0 && less(right[0], left[0]) {
					to[i], right = right[0], right[1:]
				} else {
					to[i], left = left[0], left[1:]
				}
			}
		}
		from, to = to, from
	}
	for i, v := range from {
		a.rawSet(tb, a.box(float64(i+1)), v)
	}
	return nil
}
