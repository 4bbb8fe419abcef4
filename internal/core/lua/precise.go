package lua

import "math"

// This file has exp, log and powers that are rounded correctly, but for rare cases, as those of Redis's C library are.
// With less, math.floor(4^1.5) is 7. math.FMA is exact on every processor.

// A pair is the sum of a float64 and a far smaller one, and so has some 100 bits.
type pair struct{ high, low float64 }

var (
	ln2  = pair{0x1.62e42fefa39efp-1, math.Ln2 - 0x1.62e42fefa39efp-1}
	ln10 = pair{0x1.26bb1bbb55516p+1, math.Ln10 - 0x1.26bb1bbb55516p+1}
)

// preciseSteps is what these functions cost on top of seriesSteps.
const preciseSteps = 20

func exactSum(a, b float64) pair {
	sum := a + b
	taken := sum - a
	return pair{sum, (a - (sum - taken)) + (b - taken)}
}

func (p pair) plus(q pair) pair {
	sum := exactSum(p.high, q.high)
	return exactSum(sum.high, sum.low+(p.low+q.low))
}

func (p pair) times(q pair) pair {
	product := float64(p.high * q.high)
	return exactSum(product, math.FMA(p.high, q.low, math.FMA(p.low, q.high, math.FMA(p.high, q.high, -product))))
}

func (p pair) over(q pair) pair {
	quotient := p.high / q.high
	return exactSum(quotient, p.plus(q.times(pair{high: -quotient})).high/q.high)
}

// expParts returns f and k such that e^x is (1+f) * 2^k.
func expParts(x pair) (f pair, k int) {
	const halvings = 5
	n := math.Round(x.high / math.Ln2)
	r := x.plus(ln2.times(pair{high: -n})).times(pair{high: 1.0 / (1 << halvings)})
	for term := 10.0; term > 0; term-- {
		f = f.plus(pair{high: 1}).times(r.over(pair{high: term}))
	}
	for range halvings {
		f = f.times(f.plus(pair{high: 2}))
	}
	return f, int(n)
}

func expOfPair(x pair) float64 {
	if !(math.Abs(x.high) < 800) {
		return exp(x.high)
	}
	f, k := expParts(x)
	return math.Ldexp(f.plus(pair{high: 1}).high, k)
}

// logPair improves on log by a step of Newton's method. x must be positive and finite.
func logPair(x float64) pair {
	guess := log(x)
	f, k := expParts(pair{high: -guess})
	scaled := math.Ldexp(x, k)
	return f.times(pair{high: scaled}).plus(exactSum(scaled, -1)).plus(pair{high: guess})
}

func hasLog(x float64) bool { return x > 0 && x <= math.MaxFloat64 }

func preciseExp(x float64) float64 { return expOfPair(pair{high: x}) }

func preciseLog(x float64) float64 {
	if !hasLog(x) {
		return log(x)
	}
	return logPair(x).high
}

func preciseLog10(x float64) float64 {
	if !hasLog(x) {
		return log(x)
	}
	return logPair(x).over(ln10).high
}

func precisePower(x, y float64) float64 {
	whole, size := y == math.Floor(y), math.Abs(x)
	switch {
	case !whole && !hasLog(size), size == 1 && math.IsInf(y, 0):
		return power(size, y)
	case !hasLog(size) || !(math.Abs(y) < 1<<64) || x < 0 && !whole:
		return power(x, y)
	}
	n := expOfPair(logPair(size).times(pair{high: y}))
	if x < 0 && y/2 != math.Floor(y/2) {
		return -n
	}
	return n
}

// raiseTo is x^y.
func (t *thread) raiseTo(x, y float64) float64 {
	if t.unrevised {
		return power(x, y)
	}
	t.step(preciseSteps)
	return precisePower(x, y)
}

// series returns a function of package math, given what it was and what it is.
func series(rough, precise func(float64) float64) func(arguments) []any {
	before, now := unary(rough, seriesSteps), unary(precise, seriesSteps+preciseSteps)
	return func(a arguments) []any {
		if a.unrevised {
			return before(a)
		}
		return now(a)
	}
}
