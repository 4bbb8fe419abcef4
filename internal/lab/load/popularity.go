package load

import "math/bits"

// A popularity draws a number with given weights in constant time, by Walker's alias method.
// Each of its columns is as likely as any other, and is shared by at most two numbers.
type popularity []column

type column struct {
	own   uint32 // the share of the column, out of 1<<32, that gives its own number
	alias uint32 // what the rest gives
}

func newPopularity(weights []float64) popularity {
	total := 0.0
	for _, w := range weights {
		total += w
	}
	p, left := make(popularity, len(weights)), make([]float64, len(weights))
	var light, heavy []int
	for i, w := range weights {
		p[i].alias, left[i] = uint32(i), w*float64(len(weights))/total
		if left[i] < 1 {
			light = append(light, i)
		} else {
			heavy = append(heavy, i)
		}
	}
	for ; len(light) > 0 && len(heavy) > 0; light = light[1:] {
		l, h := light[0], heavy[0]
		p[l] = column{own: uint32(left[l] * (1 << 32)), alias: uint32(h)}
		left[h] = left[h] + left[l] - 1
		if left[h] < 1 {
			light, heavy = append(light, h), heavy[1:]
		}
	}
	return p
}

// draw turns 64 random bits into a number.
func (p popularity) draw(random uint64) int {
	i, rest := bits.Mul64(random, uint64(len(p)))
	c := p[i]
	if uint32(rest>>32) >= c.own {
		i = uint64(c.alias)
	}
	return int(i)
}
