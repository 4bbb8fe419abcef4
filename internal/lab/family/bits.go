package family

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
)

// The model has a string as one member without a name, whose text is a "0" or a "1" for each bit.
var bitmaps = &Family{
	Type: "string",
	Forms: []string{
		"SETBIT key offset bit", "SETBIT key offset 1", "GETBIT key offset", "BITCOUNT key", "BITCOUNT key place place unit", "BITPOS key bit 0 -1 BYTE", "BITPOS key bit place place unit",
		"BITOP operation key alike alike", "BITOP NOT key alike", "BITOP operation key key",
		"BITFIELD key OVERFLOW rule INCRBY type offset n", "BITFIELD key OVERFLOW WRAP SET type offset n", "BITFIELD_RO key GET type offset",
	},
	OddForms: []string{
		"GET key", "SET key SomeTextThatIsLongerThanTwoWords", "SETBIT key odd 1", "SETBIT key 0 odd", "GETBIT key odd", "GETBIT key 4294967295",
		"BITCOUNT key place", "BITCOUNT key odd odd", "BITCOUNT key 0 1 X", "BITCOUNT key 0 1 BIT X", "BITPOS key bit", "BITPOS key bit place", "BITPOS key odd", "BITPOS key bit odd odd",
		"BITPOS key 0 0 1 X", "BITOP X key key", "BITOP NOT key key key", "BITOP operation key alike alike key",
		"BITFIELD key", "BITFIELD key steps", "BITFIELD key steps", "BITFIELD key steps GET type #3", "BITFIELD key SET type #2 n", "BITFIELD key GET oddType 0", "BITFIELD key GET u8 odd",
		"BITFIELD key SET u8 0 X", "BITFIELD key SET u8 0", "BITFIELD key OVERFLOW X", "BITFIELD key OVERFLOW", "BITFIELD_RO key SET u8 0 1", "BITFIELD_RO key OVERFLOW SAT GET i5 #1",
	},
	Words: map[string]func(*rand.Rand) []string{
		"offset": bitOffset, "bit": among("0", "1"), "place": among("0", "1", "3", "9", "70", "400", "-1", "-2", "-20", "-9000"), "unit": among("BIT", "BYTE"),
		"operation": among("AND", "OR", "XOR"), "rule": overflowRule, "type": fieldType, "n": fieldNumber,
		"steps": several(among("OVERFLOW"), overflowRule, among("SET", "INCRBY"), wideType, bitOffset, fieldNumber),
		"odd":   among("-1", "2", "X", "", "4294967296", "9223372036854775807", "-9223372036854775807"), "oddType": among("u64", "i65", "i0", "x8", "", "u", "i08"),
	},
	Dump:     "GET key",
	Contents: "BITCOUNT key",
	Commands: map[string]Command{
		"SETBIT": writes("string", func(s map[string]string, args []string) Want {
			return exactly(integer(number(putBits(s, number(args[0]), args[1]))))
		}),
		"GETBIT": reads("string", nil, func(s map[string]string, args []string) Want {
			return exactly(integer(number(bitsOf(s[""], number(args[0]), 1))))
		}),
		"BITCOUNT": reads("string", nil, func(s map[string]string, args []string) Want {
			if len(args) == 0 {
				args = []string{"0", "-1", "BIT"}
			}
			if start, end := number(args[0]), number(args[1]); end < start && start < 0 {
				return exactly(integer(0))
			}
			_, part := bitsBetween(s[""], args)
			return exactly(integer(strings.Count(part, "1")))
		}),
		"BITPOS": reads("string", nil, func(s map[string]string, args []string) Want {
			from, part := bitsBetween(s[""], args[1:])
			switch i := strings.Index(part, args[0]); {
			case len(s) == 0 && args[0] == "0":
				return exactly(integer(0))
			case i >= 0:
				return exactly(integer(from + int64(i)))
			}
			return exactly(integer(-1))
		}),
		"BITOP":    {Run: combineBits},
		"BITFIELD": writes("string", changeField),
		"BITFIELD_RO": reads("string", nil, func(s map[string]string, args []string) Want {
			return exactly(array(integer(fieldOf(s[""], args[1], args[2]).Int64())))
		}),
	},
}

var (
	overflowRule = among("WRAP", "SAT", "FAIL")
	fieldType    = among("u1", "u4", "u8", "i1", "i5", "i16", "u53", "i53") // a script rounds wider ones, so only Valkey judges those
	wideType     = among("u1", "u8", "i1", "i5", "u63", "i63", "i64", "i64")
	fieldNumber  = among("0", "1", "-1", "7", "-100", "300", "4611686018427387904", "-4611686018427387904", "9223372036854775807")
)

// bitOffset draws some that make a string too long to be put anew.
func bitOffset(dice *rand.Rand) []string {
	return []string{fmt.Sprint(dice.IntN(oneOf(dice, 4, 20, 200, 3000)))}
}

func stringOf(text string) Key {
	var bits strings.Builder
	for _, b := range []byte(text) {
		fmt.Fprintf(&bits, "%08b", b)
	}
	return Key{Type: "string", Members: map[string]string{"": bits.String()}}
}

// withZeros returns bits with zeros up to at least that length, in whole bytes.
func withZeros(bits string, length int64) string {
	return bits + strings.Repeat("0", max(int(length+7)/8*8-len(bits), 0))
}

func bitsOf(bits string, offset, width int64) string {
	return withZeros(bits, offset+width)[offset : offset+width]
}

func putBits(s map[string]string, offset int64, part string) (old string) {
	end := offset + int64(len(part))
	bits := withZeros(s[""], end)
	s[""] = bits[:offset] + part + bits[end:]
	return bits[offset:end]
}

// bitsBetween takes: start end unit
func bitsBetween(bits string, args []string) (from int64, part string) {
	unit := map[string]int64{"BIT": 1, "BYTE": 8}[args[2]]
	size, start, end := int64(len(bits))/unit, number(args[0]), number(args[1])
	if start < 0 {
		start = max(start+size, 0)
	}
	if end < 0 {
		end = max(end+size, 0)
	}
	end = min(end, size-1)
	if start > end {
		return 0, ""
	}
	return start * unit, bits[start*unit : (end+1)*unit]
}

func combineBits(m *Model, args []string) Want {
	var ones []int // at each offset, in all sources
	sources := args[3:]
	for _, key := range sources {
		k := m.Keys[key]
		if k.Type != "" && k.Type != "string" {
			return failure("WRONGTYPE")
		}
		ones = append(ones, make([]int, max(len(k.Members[""])-len(ones), 0))...)
		for i, bit := range k.Members[""] {
			ones[i] += int(bit - '0')
		}
	}
	result := []byte(strings.Repeat("0", len(ones)))
	for i, n := range ones {
		if op := args[1]; op == "AND" && n == len(sources) || op == "OR" && n > 0 || op == "XOR" && n%2 == 1 || op == "NOT" && n == 0 {
			result[i] = '1'
		}
	}
	m.Keys[args[2]] = Key{Type: "string", Members: map[string]string{"": string(result)}}
	if len(result) == 0 {
		delete(m.Keys, args[2])
	}
	return exactly(integer(len(result) / 8))
}

// boundsOf returns the least number of a type such as i5, and how many it has.
func boundsOf(fieldType string) (least, count *big.Int) {
	least, count = new(big.Int), new(big.Int).Lsh(big.NewInt(1), uint(number(fieldType[1:])))
	if fieldType[0] == 'i' {
		least.Quo(count, big.NewInt(-2))
	}
	return least, count
}

// wrapped returns the number of the type that has the same low bits as n.
func wrapped(n *big.Int, fieldType string) *big.Int {
	least, count := boundsOf(fieldType)
	above := new(big.Int).Sub(n, least)
	return above.Add(above.Mod(above, count), least)
}

func fieldOf(bits, fieldType, offset string) *big.Int {
	n, _ := new(big.Int).SetString(bitsOf(bits, number(offset), number(fieldType[1:])), 2)
	return wrapped(n, fieldType)
}

// changeField takes: OVERFLOW rule SET|INCRBY type offset n
func changeField(s map[string]string, args []string) Want {
	rule, adds, fieldType, offset := args[1], args[2] == "INCRBY", args[3], number(args[4])
	old, n, width := fieldOf(s[""], fieldType, args[4]), big.NewInt(number(args[5])), number(fieldType[1:])
	if adds {
		n.Add(n, old)
	}
	least, count := boundsOf(fieldType)
	switch fits := wrapped(n, fieldType).Cmp(n) == 0; {
	case fits || rule == "WRAP":
	case rule == "FAIL":
		s[""] = withZeros(s[""], offset+width)
		return exactly(array(null))
	case n.Sign() < 0:
		n = least
	default:
		n.Sub(least, big.NewInt(1)) // which wraps to the largest
	}
	putBits(s, offset, fmt.Sprintf("%0*b", width, new(big.Int).Mod(n, count)))
	if adds {
		old = wrapped(n, fieldType)
	}
	return exactly(array(integer(old.Int64())))
}
