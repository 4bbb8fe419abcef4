package lua

import (
	"fmt"
	"math"
	"math/bits"
)

// Go's Exp, Log and Pow differ in their last bit between processors. Those here are series, in which
// each product is converted to float64, which forbids fusing it with a sum. They are good to about 14 digits; see precise.go.

const seriesSteps = 20

func exp(x float64) float64 {
	if math.IsNaN(x) {
		return x
	}
	x = min(max(x, -800), 800)
	const ln2High, ln2Low = 6.93147180369123816490e-01, 1.90821492927058770002e-10
	k := math.Round(x / math.Ln2)
	r := x - float64(k*ln2High) - float64(k*ln2Low)
	sum := 1.0
	for n := 16.0; n > 0; n-- {
		sum = 1 + float64(sum*r)/n
	}
	return math.Ldexp(sum, int(k))
}

func log(x float64) float64 {
	switch {
	case x == 0:
		return math.Inf(-1)
	case x < 0 || math.IsNaN(x):
		return math.NaN()
	case math.IsInf(x, 1):
		return x
	}
	fraction, k := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, k = float64(2*fraction), k-1
	}
	s, sum := (fraction-1)/(fraction+1), 0.0
	for n := 25.0; n > 0; n -= 2 {
		sum = 2/n + float64(sum*float64(s*s))
	}
	return float64(sum*s) + float64(float64(k)*math.Ln2)
}

func log10(x float64) float64 {
	n := log(x) / math.Ln10
	if whole := math.Round(n); power(10, whole) == x {
		return whole
	}
	return n
}

func power(x, y float64) float64 {
	switch {
	case x == 1:
		return 1
	case y == 0.5:
		return math.Sqrt(x)
	case y != math.Floor(y):
		return exp(float64(y * log(x)))
	case math.Abs(y) >= 1<<53: // and so even
		return exp(float64(y * log(math.Abs(x))))
	}
	product := 1.0
	for n := uint64(math.Abs(y)); n > 0; n, x = n/2, x*x {
		if n%2 == 1 {
			product *= x
		}
	}
	if y < 0 {
		return 1 / product
	}
	return product
}

func unary(f func(float64) float64, steps int) func(arguments) []any {
	return func(a arguments) []any {
		a.step(steps)
		return a.results(a.box(f(a.number(0))))
	}
}

func extreme(better func(n, best float64) bool) func(arguments) []any {
	return func(a arguments) []any {
		best := a.number(0)
		for i := 1; i < len(a.values); i++ {
			if n := a.number(i); better(n, best) {
				best = n
			}
		}
		return a.results(a.box(best))
	}
}

var mathConstants = []entry{{"huge", math.Inf(1)}, {"pi", math.Pi}}

var mathFunctions = builtins{
	"abs":   unary(math.Abs, 0),
	"ceil":  unary(math.Ceil, 0),
	"floor": unary(math.Floor, 0),
	"sqrt":  unary(math.Sqrt, 0),
	"exp":   series(exp, preciseExp),
	"log":   series(log, preciseLog),
	"log10": series(log10, preciseLog10),
	"max":   extreme(func(n, best float64) bool { return n > best }),
	"min":   extreme(func(n, best float64) bool { return n < best }),
	"fmod":  remainder,
	"mod":   remainder,
	"modf": func(a arguments) []any {
		whole, fraction := math.Modf(a.number(0))
		if math.IsInf(whole, 0) && !a.unrevised {
			fraction = math.Copysign(0, whole)
		}
		return a.results(whole, fraction)
	},
	"pow": func(a arguments) []any {
		a.step(seriesSteps)
		return a.results(a.raiseTo(a.number(0), a.number(1)))
	},
	"random": random,
	"randomseed": func(a arguments) []any {
		a.random = uint64(a.integer(0))
		return nil
	},
}

func remainder(a arguments) []any {
	x, y := a.number(0), a.number(1)
	_, high := math.Frexp(x)
	_, low := math.Frexp(y)
	a.step(max(high-low, 0))
	return a.results(math.Mod(x, y))
}

// random is SplitMix64.
func random(a arguments) []any {
	a.draws++
	a.random += 0x9e3779b97f4a7c15
	z := (a.random ^ a.random>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	z ^= z >> 31
	if len(a.values) == 0 {
		return a.results(float64(z>>11) / (1 << 53))
	}
	low, high := 1, a.integer(0)
	if len(a.values) > 1 {
		low, high = high, a.integer(1)
	}
	if low > high {
		a.bad(0, "interval is empty")
	}
	return a.results(float64(low + int(z%uint64(high-low+1))))
}

func (a arguments) word(i int) uint32 {
	n := a.number(i)
	if a.unrevised || math.IsNaN(n) {
		return uint32(toInteger(math.RoundToEven(n)))
	}
	return uint32(math.Float64bits(n + (1<<52 + 1<<51))) // as Redis's library does
}

func (a arguments) signed(word uint32) []any { return a.results(a.box(float64(int32(word)))) }

func fold(f func(x, y uint32) uint32) func(arguments) []any {
	return func(a arguments) []any {
		word := a.word(0)
		for i := 1; i < len(a.values); i++ {
			word = f(word, a.word(i))
		}
		return a.signed(word)
	}
}

var bitFunctions = builtins{
	"tobit":   func(a arguments) []any { return a.signed(a.word(0)) },
	"bnot":    func(a arguments) []any { return a.signed(^a.word(0)) },
	"bswap":   func(a arguments) []any { return a.signed(bits.ReverseBytes32(a.word(0))) },
	"band":    fold(func(x, y uint32) uint32 { return x & y }),
	"bor":     fold(func(x, y uint32) uint32 { return x | y }),
	"bxor":    fold(func(x, y uint32) uint32 { return x ^ y }),
	"lshift":  fold(func(x, n uint32) uint32 { return x << (n % 32) }),
	"rshift":  fold(func(x, n uint32) uint32 { return x >> (n % 32) }),
	"arshift": fold(func(x, n uint32) uint32 { return uint32(int32(x) >> (n % 32)) }),
	"rol":     fold(func(x, n uint32) uint32 { return bits.RotateLeft32(x, int(n%32)) }),
	"ror":     fold(func(x, n uint32) uint32 { return bits.RotateLeft32(x, -int(n%32)) }),
	"tohex": func(a arguments) []any {
		a.step(numberSteps)
		digits, format := a.integerOr(1, 8), "%08x"
		if digits < 0 {
			digits, format = -digits, "%08X"
		}
		return a.results(fmt.Sprintf(format, a.word(0))[8-min(digits, 8):])
	},
}
