package lua

import (
	"strings"
	"testing"
)

// Each script has what d0d74786 replied, and then Redis 7.0's reply or a refusal.
func TestScriptsGiveRedissAnswerOrAnError(t *testing.T) {
	const refused = "-ERR"
	const counter = `local t, i = {}, 0 local function f() i = i + 1 return 10 * i end `
	for source, want := range map[string][2]string{
		`return {4^1.5, 100^1.5, 8^(1/3), math.pow(4, 1.5)}`:                           {"[7 999 1 7]", "[8 1000 2 8]"},
		`return tostring(2^-1074) .. (-1)^(1/0) .. (-2)^3`:                             {"'0nan-8'", "'4.9406564584125e-3241-8'"},
		`return string.format('%.17g %.17g %.17g', math.exp(0.3), math.log(7), 3^2.2)`: {"'1.3498588075760032 1.945910149055313 11.211578456539655'", "'1.3498588075760032 1.9459101490553132 11.211578456539659'"},
		`return {tostring({}), tostring(-(0/0)), 0/0, bit.tobit(-(0/0))}`:              {"['table' 'nan' -9223372036854775808 0]", "['table' 'nan' -9223372036854775808 0]"},
		`return {double = 1.5}`:               {"[]", refused},
		`return {{map = {a = 1}}}`:            {"[[]]", refused},
		`return string.find('a)b', ')')`:      {refused, "2"},
		`return string.find('a\0b', '\0b')`:   {"2", "2"},
		`return string.match('ab', 'a\0')`:    {"nil", refused},
		`return #string.format('%s', 'a\0b')`: {"3", refused},
		`return string.format('%+u|% x|%#x|%#06x|%+E|%x', 1, 2, 0, 3, 1/0, 2^63+2^11)`: {"'+1| 2|0x0|0x000003|inf|8000000000000000'", "'1|2|0|0x0003|+INF|8000000000000800'"},
		`return {tonumber('0XF0', 16), tonumber('+1', 16), tonumber('7\0')}`:           {"[]", "[240 1 7]"},
		`return bit.tohex(2^53 + 2)`:                                               {"'00000002'", "'00000001'"},
		`return tostring(select(2, math.modf(1/0)))`:                               {"'nan'", "'0'"},
		`return cjson.decode('.5')`:                                                {"0", refused},
		`local x = 1 local function f() x = 2 return 1 end return x + f()`:         {"2", "3"},
		`return setmetatable({}, {__lt = function() return true end}) < 1`:         {"1", refused},
		`local a = setmetatable({}, {__lt = function() end}) return a <= a`:        {refused, "1"},
		`return getmetatable(setmetatable({}, {__metatable = 5}))`:                 {"[]", "5"},
		`return {redis.REDIS_VERSION, math.ldexp and math.ldexp(math.frexp(16))}`:  {"[]", "['7.2.0' 16]"},
		`return {table.foreach({a = 2}, rawequal), table.foreachi({7}, math.max)}`: {refused, "[nil 7]"},

		counter + `t[i] = f() t[i] = f() return t`:                         {"[20]", "[10 20]"},
		counter + `return {[i] = f()}`:                                     {"[]", "[10]"},
		counter + `t[i], t.x = f(), 0 return t`:                            {"[]", "[10]"},
		counter + `t[i], i = f(), 2 return t[0]`:                           {"10", "10"},
		`local t = {} t[1] = (function() t = {2} return 6 end)() return t`: {"[2]", "[6]"},
		`local n = 0 for p = 0.3, 0.3 do n = n + 1 end return n`:           {"1", "0"},
		`local t = {1, 2} table.insert(t, 0, 9) return t[2]`:               {"2", refused},
	} {
		for i, unrevised := range []bool{true, false} {
			got, _ := runAs(source, unrevised)
			if strings.HasPrefix(got, "-ERR user_script") {
				got = refused
			}
			if got != want[i] {
				t.Errorf("%s, with unrevised %v\n got %s\nwant %s", source, unrevised, got, want[i])
			}
		}
	}
}
