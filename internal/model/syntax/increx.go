package syntax

import (
	"math"
	"math/big"
	"strings"
)

// Floats are those of Redis on x86-64: 64 bits of mantissa and 15 of exponent. They
// are computed in software, so that replicas on different processors agree.
const (
	FloatPrecision = 64
	MaxExponent    = 1 << 14

	MaxFloatText = 5 << 10
)

// ErrNotFloat is the error for a word or a value that [ParseFloat] refuses.
const ErrNotFloat Failure = "ERR value is not a valid float"

// ParseFloat reads a decimal number, or an infinity.
func ParseFloat(word []byte) (*big.Float, error) {
	if len(word) >= MaxFloatText {
		return nil, ErrNotFloat
	}
	text := strings.Replace(strings.ToLower(string(word)), "infinity", "inf", 1)
	f, _, err := big.ParseFloat(text, 10, FloatPrecision, big.ToNearestEven)
	if err != nil || strings.Contains(text, "p") {
		return nil, ErrNotFloat
	}
	overflowed := f.IsInf() && !strings.HasSuffix(text, "inf")
	if exponent := f.MantExp(nil); overflowed || exponent > MaxExponent || exponent < -MaxExponent-FloatPrecision {
		return nil, ErrNotFloat
	}
	return f, nil
}

// An IncrEx is the options of INCREX. Its numbers are exact integers unless Float is set.
type IncrEx struct {
	By, Lower, Upper *big.Float
	Lifetime
	Float, Saturate, ENX bool
}

// ParseIncrEx reads INCREX key [BYINT n | BYFLOAT x] [LBOUND l] [UBOUND u] [SATURATE] [EX s | PX ms | EXAT s | PXAT ms | PERSIST] [ENX].
func ParseIncrEx(args [][]byte) (o IncrEx, err error) {
	var by, lower, upper []byte
	var expiry ExpiryOption
	for words, ok := args[2:], true; len(words) > 0; {
		switch word, more := words[0], len(words) > 1; {
		case (Is(word, "byint") || Is(word, "byfloat")) && more:
			ok, o.Float, by, words = by == nil, Is(word, "byfloat"), words[1], words[2:]
		case Is(word, "lbound") && more:
			ok, lower, words = lower == nil, words[1], words[2:]
		case Is(word, "ubound") && more:
			ok, upper, words = upper == nil, words[1], words[2:]
		case Is(word, "saturate"):
			o.Saturate, words = true, words[1:]
		case Is(word, "enx"):
			o.ENX, words = true, words[1:]
		default:
			words, ok = expiry.cut(words)
		}
		if !ok || expiry.Expiry == KeepTTL {
			return o, ErrSyntax
		}
	}
	if err := o.parseNumbers(by, lower, upper); err != nil {
		return o, err
	}
	if o.ENX && expiry.Expiry < EX {
		return o, Failure("ERR ENX flag requires an expiration")
	}
	o.Lifetime, err = expiry.Lifetime(args[0])
	return o, err
}

// parseNumbers takes the words that were given, and nil for the others.
func (o *IncrEx) parseNumbers(by, lower, upper []byte) (err error) {
	o.By, o.Lower, o.Upper = exactly(1), exactly(math.MinInt64), exactly(math.MaxInt64)
	if o.Float {
		o.Upper.SetMantExp(new(big.Float).SetUint64(math.MaxUint64), MaxExponent-FloatPrecision)
		o.Lower.Neg(o.Upper)
	}
	for i, number := range []*big.Float{o.By, o.Lower, o.Upper} {
		if word := [][]byte{by, lower, upper}[i]; word != nil {
			given, err := o.Number(word)
			if err != nil {
				return err
			}
			number.Set(given)
		}
	}
	if o.Lower.Cmp(o.Upper) > 0 {
		return Failure("ERR LBOUND can't be greater than UBOUND")
	}
	return nil
}

// Number reads a finite number of the kind that o counts in.
func (o IncrEx) Number(word []byte) (*big.Float, error) {
	if !o.Float {
		n, err := ParseInt(word)
		return exactly(n), err
	}
	f, err := ParseFloat(word)
	if err == nil && f.IsInf() {
		err = ErrNotFloat
	}
	return f, err
}

func exactly(n int64) *big.Float { return new(big.Float).SetInt64(n) }
