package eval

import (
	"bytes"
	"math/big"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func init() {
	define("incrbyfloat", incrByFloat)
	define("increx", incrEx)
}

var errNotFinite = value.ErrorOf("ERR increment would produce NaN or Infinity")

// numberIn returns the text of the number in k. An absent key counts as 0.
func numberIn(k kv.Key) []byte {
	if !k.Present() {
		return []byte("0")
	}
	return k.Value
}

// floatText writes f as Redis does: to 17 decimal places, without an exponent or trailing zeros.
func (t *Tx) floatText(f *big.Float) []byte {
	const belowLastPlace = -64
	if f.MantExp(nil) < belowLastPlace { // whose thousands of digits would take long to work out
		return []byte("0")
	}
	text := bytes.TrimSuffix(bytes.TrimRight(f.Append(nil, 'f', 17), "0"), []byte("."))
	t.chargeForDigits(len(text))
	if string(text) == "-0" {
		return text[1:]
	}
	return text
}

// chargeForDigits charges for one number. The time of long arithmetic grows with the square of its length.
func (t *Tx) chargeForDigits(n int) { t.charge(n * (digitWork + n/4)) }

// chargeForSum charges for the digits that the exponents of a and b stand for.
func (t *Tx) chargeForSum(a, b *big.Float) {
	x, y := a.MantExp(nil), b.MantExp(nil)
	t.charge(digitWork * max(x, -x, y, -y) / 4)
}

// chargeForNumbers charges for reading k's value and the words as floats.
func (t *Tx) chargeForNumbers(k kv.Key, words [][]byte) {
	t.chargeForDigits(min(len(k.Value), syntax.MaxFloatText))
	for _, word := range words {
		t.chargeForDigits(min(len(word), syntax.MaxFloatText))
	}
}

// INCRBYFLOAT key x
func incrByFloat(t *Tx, args [][]byte) value.Value {
	k := t.Get(args[1])
	t.chargeForNumbers(k, args[2:])
	old, badOld := syntax.ParseFloat(numberIn(k))
	by, badBy := syntax.ParseFloat(args[2])
	switch {
	case k.Type != effect.String:
		return value.Of(value.WrongType)
	case badOld != nil || badBy != nil:
		return failure(syntax.ErrNotFloat)
	}
	sum := t.addFloats(old, by)
	if !sum.Failed() {
		k.Value = sum.Body
		t.Put(args[1], k)
	}
	return sum
}

func (t *Tx) parseFloat(word []byte) (*big.Float, error) {
	t.chargeForDigits(min(len(word), syntax.MaxFloatText))
	return syntax.ParseFloat(word)
}

// addFloats returns the text of a sum, or an error. It changes a.
func (t *Tx) addFloats(a, b *big.Float) value.Value {
	if a.IsInf() || b.IsInf() {
		return errNotFinite
	}
	t.chargeForSum(a, b)
	if a.Add(a, b).MantExp(nil) > syntax.MaxExponent {
		return errNotFinite
	}
	return value.BytesOf(t.floatText(a))
}

// INCREX replies with the new value, and what was added. A float's mantissa holds the sum of any two 64-bit integers.
func incrEx(t *Tx, args [][]byte) value.Value {
	o, _ := syntax.ParseIncrEx(args)
	k := t.Get(args[1])
	t.chargeForNumbers(k, args[2:])
	if k.Type != effect.String {
		return value.Of(value.WrongType)
	}
	old, err := o.Number(numberIn(k))
	if err != nil {
		return failure(err)
	}
	t.chargeForSum(old, o.By)
	sum, bound := new(big.Float).Add(old, o.By), o.Upper
	if sum.Cmp(o.Lower) < 0 {
		bound = o.Lower
	}
	if bound == o.Lower || sum.Cmp(o.Upper) > 0 {
		if !o.Saturate {
			return t.judged(value.ArrayOf(t.numberReply(old, o.Float), t.numberReply(new(big.Float), o.Float)), false)
		}
		sum = bound
	}
	changed := sum.Cmp(old) != 0
	added := t.numberReply(old.Sub(sum, old), o.Float)
	if added.Failed() {
		return added
	}
	k.Value = t.floatText(sum)
	if !o.ENX || k.Deadline == 0 {
		k.Deadline = t.deadlineOf(o.Lifetime, k.Deadline)
	}
	t.Put(args[1], k)
	return t.judged(value.ArrayOf(t.numberReply(sum, o.Float), added), changed)
}

func (t *Tx) numberReply(f *big.Float, float bool) value.Value {
	if float {
		return value.BytesOf(t.floatText(f))
	}
	n, accuracy := f.Int64()
	if accuracy != big.Exact {
		return value.Of(value.Overflow)
	}
	return value.Int(n)
}
