package lua

import (
	"bytes"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/value"
)

// soldOut is a host at which every key has a value.
type soldOut struct{ body []byte }

func (h *soldOut) Call(args [][]byte) (value.Value, Cost) {
	h.body = h.body[:0]
	for range args[1:] {
		h.body = value.BytesOf([]byte("sold")).Append(h.body)
	}
	return value.WithBody(value.Array, h.body), Cost{}
}

var usualScripts = map[string]string{
	"release": `if redis.call('GET', KEYS[1]) == ARGV[1] then return redis.call('DEL', KEYS[1]) end return 0`,
	"loop":    `local x = 0 for i = 1, 20000 do x = x + i end return x`,
	"calls":   `local function f(n) if n < 2 then return n end return f(n - 1) + f(n - 2) end return f(17)`,
	"tables":  `local t, n = {}, 0 for i = 1, 3000 do t[i] = {id = i, price = i % 7} end for _, s in ipairs(t) do n = n + s.price end return n`,
	"seats": `for row = 1, 40 do
		local seats, prefix = {}, KEYS[1] .. ':' .. row .. ':'
		for i = 1, 50 do seats[i] = prefix .. i end
		local free = 0
		for i, holder in ipairs(redis.call('MGET', unpack(seats))) do
			free = holder and 0 or free + 1
			if free == 2 then return i end
		end
	end`,
}

func BenchmarkUsual(b *testing.B) {
	for name, source := range usualScripts {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			s, host := Script{Source: []byte(source), Keys: bytes.Fields([]byte("{gig:7}")), Args: bytes.Fields([]byte("ann"))}, new(soldOut)
			var budget Budget
			for b.Loop() {
				budget.Reset()
				if reply := Run(s, host, &budget); reply.Failed() {
					b.Fatal(reply.Message())
				}
			}
			b.ReportMetric(float64(budget.Steps()), "steps")
		})
	}
}
