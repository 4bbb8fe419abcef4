package lua

import (
	"math"
	"slices"
	"strings"
)

// The library struct turns values into bytes and back, as Redis's does on x86-64. A script has it if it is [Script.WithStruct].
var structLibrary *table

func init() {
	structLibrary = library(builtins{"pack": packStruct, "unpack": unpackStruct, "size": sizeOfStruct})
}

const (
	optionSteps    = 2 // a byte of a format
	maxIntegerSize = 32
)

// A layout walks through a format, which is the first argument.
type layout struct {
	arguments
	format    string // what is left of it
	bigEndian bool
	alignment int
}

func (a arguments) layout() *layout {
	format := a.string(0)
	a.step(optionSteps * len(format))
	format, _, _ = strings.Cut(format, "\x00")
	return &layout{arguments: a, format: format, alignment: 1}
}

// count takes the number after an option, if there is one.
func (l *layout) count(absent int) (n int) {
	rest := strings.TrimLeft(l.format, "0123456789")
	if len(rest) == len(l.format) {
		return absent
	}
	for _, digit := range l.format[:len(l.format)-len(rest)] {
		n = 10*n + int(digit-'0')
		if n > math.MaxInt32 {
			l.fail("integral size overflow")
		}
	}
	l.format = rest
	return n
}

// next returns the next option that stands for bytes, or 0 at the end. It begins after so much padding, if the last ended at offset.
func (l *layout) next(offset int) (option byte, size, padding int) {
	for l.format != "" {
		option, l.format = l.format[0], l.format[1:]
		switch option {
		case ' ':
			continue
		case '<', '>':
			l.bigEndian = option == '>'
			continue
		case '!':
			l.alignment = l.count(8)
			if l.alignment == 0 || l.alignment&(l.alignment-1) != 0 {
				l.fail("alignment %d is not a power of 2", l.alignment)
			}
			continue
		case 's':
			return option, 0, 0
		case 'c':
			return option, l.count(1), 0
		case 'b', 'B', 'x':
			size = 1
		case 'h', 'H':
			size = 2
		case 'f':
			size = 4
		case 'l', 'L', 'T', 'd':
			size = 8
		case 'i', 'I':
			size = l.count(4)
			if size > maxIntegerSize {
				l.fail("integral size %d is larger than limit of %d", size, maxIntegerSize)
			}
		default:
			l.bad(0, "invalid format option '"+string(option)+"'")
		}
		l.step(callSteps + size/2)
		unit := max(min(size, l.alignment), 1)
		return option, size, (unit - offset&(unit-1)) & (unit - 1)
	}
	return 0, 0, 0
}

// encode returns the low bytes of n.
func (l *layout) encode(n uint64, size int) string {
	b := make([]byte, size)
	for i := range b {
		b[i], n = byte(n), n>>8
	}
	if l.bigEndian {
		slices.Reverse(b)
	}
	return string(b)
}

func (l *layout) decode(s string) (n uint64) {
	for i := range len(s) {
		if !l.bigEndian {
			i = len(s) - 1 - i
		}
		n = n<<8 | uint64(s[i])
	}
	return n
}

// bitsOfFloat gives every NaN the same bits, since processors differ in them.
func bitsOfFloat(x float64, size int) uint64 {
	switch {
	case math.IsNaN(x) && size == 4:
		return 0xffc << 20
	case math.IsNaN(x):
		return 0xfff8 << 48
	case size == 4:
		return uint64(math.Float32bits(float32(x)))
	}
	return math.Float64bits(x)
}

// struct.pack(format, value…)
func packStruct(a arguments) []any {
	l, out := a.layout(), buffer{budget: a.Budget}
	for i := 1; ; i++ {
		option, size, padding := l.next(len(out.bytes))
		out.add(strings.Repeat("\x00", padding))
		switch option {
		case 0:
			return a.results(out.String())
		case 'x':
			out.add("\x00")
			i--
		case 'f', 'd':
			out.add(l.encode(bitsOfFloat(a.number(i), size), size))
		case 's':
			out.add(a.string(i))
			out.add("\x00")
		case 'c':
			s := a.string(i)
			if len(s) < size {
				a.bad(i, "string too short")
			}
			if size > 0 {
				s = s[:size]
			}
			out.add(s)
		default:
			out.add(l.encode(a.unsigned(i), size))
		}
	}
}

// struct.unpack(format, data [, position]) returns the values, and then the position after them.
func unpackStruct(a arguments) (values []any) {
	l, data, at := a.layout(), a.string(1), a.integerOr(2, 1)-1
	if at < 0 {
		a.bad(2, "offset must be 1 or greater")
	}
	for len(values) < maxResults {
		option, size, padding := l.next(at)
		at += padding
		if option == 0 {
			return append(values, float64(at+1))
		}
		if option == 'c' && size == 0 {
			n, ok := a.toNumber(nth(values, max(len(values)-1, 0)))
			if !ok {
				a.fail("format 'c0' needs a previous size")
			}
			size, values = int(toInteger(n)), values[:len(values)-1]
		}
		if size < 0 || size > len(data)-at {
			a.bad(1, "data string too short")
		}
		if option == 's' {
			size = strings.IndexByte(data[at:], 0) + 1
			if size == 0 {
				a.scan(len(data) - at)
				a.fail("unfinished string in data")
			}
		}
		a.allocate(2*valueSize + size)
		if option != 'x' {
			values = append(values, l.valueOf(option, data[at:at+size]))
		}
		at += size
	}
	a.fail("too many results to unpack")
	return nil
}

func (l *layout) valueOf(option byte, s string) any {
	switch option {
	case 'c':
		return s
	case 's':
		return s[:len(s)-1]
	case 'f':
		return float64(math.Float32frombits(uint32(l.decode(s))))
	case 'd':
		return math.Float64frombits(l.decode(s))
	case 'b', 'h', 'i', 'l':
		spare := max(64-8*len(s), 0)
		return float64(int64(l.decode(s)<<spare) >> spare)
	}
	return float64(l.decode(s))
}

// struct.size(format)
func sizeOfStruct(a arguments) []any {
	for l, total := a.layout(), 0; ; {
		option, size, padding := l.next(total)
		switch {
		case option == 0:
			return a.results(float64(total))
		case option == 's' || option == 'c' && size == 0:
			a.bad(0, "options 'c0' and 's' have no fixed size")
		}
		total += padding + size
	}
}
