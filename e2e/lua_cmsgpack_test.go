package e2e

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// describe has a function that spells values, with the keys of tables in order.
const describe = `local function describe(v)
	if type(v) == 'number' then return v ~= v and 'nan' or string.format('%.17g', v) end
	if type(v) ~= 'table' then return type(v) .. tostring(v) end
	local parts = {}
	for key, value in pairs(v) do parts[#parts + 1] = describe(key) .. '=' .. describe(value) end
	table.sort(parts)
	return '{' .. table.concat(parts, ',') .. '}'
end
`

func TestLuasCmsgpackAgreesWithValkey(t *testing.T) {
	t.Parallel()
	untimed(t)
	var scripts []bundle
	add := func(source string, args ...string) {
		scripts = append(scripts, bundle{commands: [][]string{append([]string{"EVAL", describe + source, "0"}, args...)}})
	}
	for _, values := range []string{
		`0, 127, 128, 255, 256, 65535, 65536, 2^32 - 1, 2^32, 2^53, 2^63, 1e300`, `-1, -32, -33, -128, -129, -32768, -32769, -2^31, -2^31 - 1, -2^63, -2^64`,
		`0.5, 0.1, -2.25, 1/0, -1/0, 1e-60`, `nil, true, false, '', cjson.null, tostring`,
		`string.rep('a', 31), string.rep('b', 32), string.rep('c', 255), string.rep('d', 256), string.rep('e', 65536)`,
		`{}, {1, {2, 'x'}}, {a = {b = false}}, {[2] = 1}, {[0] = 1}, {[1.5] = 1}`, `{string.rep('a', 15):byte(1, -1)}, {string.rep('a', 16):byte(1, -1)}`,
		`(function() local t = {} t[1] = t return t end)()`,
	} {
		add(`local packed = cmsgpack.pack(` + values + `) return {packed, describe({cmsgpack.unpack(packed)})}`)
	}
	add(`local t = {1, 2, nil, 4} for i = 1, 20 do t['k' .. i] = i end return {#cmsgpack.pack(t), describe(cmsgpack.unpack(cmsgpack.pack(t)))}`)
	add(`local s = cmsgpack.pack(1, 'two', {3}) return describe({{cmsgpack.unpack_one(s)}, {cmsgpack.unpack_one(s, 1)}, {cmsgpack.unpack_limit(s, 5, 1)}, {cmsgpack.unpack_limit(s, 0, 1)}, {cmsgpack.unpack_limit(s, 0)}, {cmsgpack.unpack_one(s, #s)}})`)
	add(`return describe({(pcall(cmsgpack.pack)), (pcall(cmsgpack.unpack)), (pcall(cmsgpack.unpack_one, 'a', 2)), (pcall(cmsgpack.unpack_limit, 'a', -1)), (pcall(cmsgpack.unpack, '\129\192\1'))})`)
	for first := range 256 { // each first byte, with random small ones after it
		data := []byte{byte(first)}
		for range rand.IntN(40) {
			data = append(data, byte(rand.IntN(3)*rand.IntN(2)*rand.IntN(60)))
		}
		add(`local got = {pcall(cmsgpack.unpack_one, ARGV[1])} return got[1] and describe(got) or 'failed'`, string(data))
	}
	newValkeyTwin(t).compare(dial(t, startCluster(t, local.Config{Nodes: 1}).Addrs()[0]), scripts)
}
