package load

import "math/bits"

// dice are one worker's random numbers, by SplitMix64. Unlike those of math/rand, their methods are inlined.
type dice struct{ state uint64 }

func (d *dice) Uint64() uint64 {
	d.state++
	return mix(d.state)
}

// Float64 returns a number from 0 up to, but without, 1.
func (d *dice) Float64() float64 { return float64(int64(d.Uint64()>>11)) / (1 << 53) }

// IntN returns a number from 0 to n-1.
func (d *dice) IntN(n int) int {
	i, _ := bits.Mul64(d.Uint64(), uint64(n))
	return int(i)
}
