package lua

import "math"

// addToLibraries gives the libraries the members that a script lacks if it is [Script.Unrevised].
func addToLibraries() {
	const radiansPerDegree = math.Pi / 180
	for name, additions := range map[string]*table{
		"string": library(builtins{"gfind": gmatch}),
		"table":  library(builtins{"foreach": forEach, "foreachi": forEachInOrder}),
		"redis":  library(nil, entry{"REDIS_VERSION", "7.2.0"}, entry{"REDIS_VERSION_NUM", float64(0x070200)}),
		"math": library(builtins{
			"deg":   unary(func(x float64) float64 { return x / radiansPerDegree }, 0),
			"rad":   unary(func(x float64) float64 { return x * radiansPerDegree }, 0),
			"ldexp": func(a arguments) []any { return a.results(math.Ldexp(a.number(0), int(int32(a.integer(1))))) },
			"frexp": func(a arguments) []any {
				fraction, exponent := math.Frexp(a.number(0))
				return a.results(fraction, float64(exponent))
			},
		}),
	} {
		globals[name].(*table).additions = additions
	}
}

func forEach(a arguments) []any {
	tb := a.table(0)
	for key, v := a.next(tb, nil); key != nil; key, v = a.next(tb, key) {
		if result := a.callForOne(a.at(1), key, v); result != nil {
			return a.results(result)
		}
	}
	return nil
}

func forEachInOrder(a arguments) []any {
	tb := a.table(0)
	for i := range len(tb.array) {
		key := float64(i + 1)
		if result := a.callForOne(a.at(1), key, a.rawGet(tb, key)); result != nil {
			return a.results(result)
		}
	}
	return nil
}
