package syntax

import (
	"bytes"
	"errors"
	"math"
	"strconv"
)

// ParseScore reads a sorted set's score: a decimal number that a float64 can hold, or an infinity.
func ParseScore(word []byte) (score float64, ok bool) {
	score, err := parseDouble(word)
	if score == 0 && err == nil { // or too small
		mantissa, _, _ := bytes.Cut(bytes.ToLower(word), []byte("e"))
		return 0, !bytes.ContainsAny(mantissa, "123456789")
	}
	return score, err == nil
}

// ParseScoreBound reads an end of a range of scores. As in Redis, it may be empty, or too large or small.
func ParseScoreBound(word []byte) (float64, error) {
	score, err := parseDouble(word)
	if err != nil && len(word) > 0 && !errors.Is(err, strconv.ErrRange) {
		return 0, Failure("ERR min or max is not a float")
	}
	return score, nil
}

func parseDouble(word []byte) (float64, error) {
	if len(word) >= MaxFloatText || bytes.ContainsAny(word, "xX_") {
		return 0, ErrNotFloat
	}
	score, err := strconv.ParseFloat(string(word), 64)
	if math.IsNaN(score) {
		return 0, ErrNotFloat
	}
	return score, err
}

// AppendScore writes a score as Redis does: in the fewest digits, with an exponent only if many zeros would be needed.
func AppendScore(dst []byte, score float64) []byte {
	switch {
	case math.IsInf(score, 1):
		return append(dst, "inf"...)
	case math.IsInf(score, -1):
		return append(dst, "-inf"...)
	case math.Abs(score) <= 1<<62 && score == math.Trunc(score):
		return strconv.AppendInt(dst, int64(score), 10)
	}
	var buf [32]byte
	mantissa, tail, _ := bytes.Cut(strconv.AppendFloat(buf[:0], score, 'e', -1, 64), []byte("e"))
	exponent, _ := strconv.Atoi(string(tail))
	_, fraction, _ := bytes.Cut(mantissa, []byte("."))
	lastPlace := exponent - len(fraction)
	if -7 < lastPlace && lastPlace < 8 || lastPlace < 0 && max(exponent, -exponent) < 4 {
		return strconv.AppendFloat(dst, score, 'f', -1, 64)
	}
	return strconv.AppendInt(append(append(dst, mantissa...), 'e', tail[0]), int64(max(exponent, -exponent)), 10)
}
