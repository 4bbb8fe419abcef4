package lua

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/value"
)

// echo is a host that replies with a command's last word.
type echo struct{}

func (echo) Call(args [][]byte) (value.Value, Cost) {
	last := args[len(args)-1]
	return value.BytesOf(last), Cost{Written: len(last)}
}

func run(source string) (reply string, steps int) { return runAs(source, false) }

func runAs(source string, unrevised bool) (reply string, steps int) {
	watchdog := time.AfterFunc(20*time.Second, func() { panic(fmt.Sprintf("this script does not end: %.200s", source)) })
	defer watchdog.Stop()
	var b Budget
	v := Run(Script{Source: []byte(source), Keys: [][]byte{[]byte("k")}, Args: [][]byte{[]byte("a")}, Unrevised: unrevised, WithStruct: !unrevised, WithMsgpack: !unrevised}, echo{}, &b)
	return show(v), b.Steps()
}

func show(v value.Value) string {
	switch v.Kind {
	case value.OK:
		return "+OK"
	case value.Status:
		return "+" + string(v.Body)
	case value.Nil:
		return "nil"
	case value.Integer:
		return fmt.Sprint(v.N)
	case value.Bytes:
		return "'" + string(v.Body) + "'"
	case value.Array:
		var elements []string
		for e := range v.Elements() {
			elements = append(elements, show(e))
		}
		return "[" + strings.Join(elements, " ") + "]"
	}
	return "-" + v.Message()
}

// redisCases returns scripts, each with Redis's reply.
func redisCases(t testing.TB) (cases [][2]string) {
	text, err := os.ReadFile("testdata/as-redis.txt")
	if err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")[1:]
	for i := 0; i < len(lines); i += 2 {
		cases = append(cases, [2]string{lines[i], lines[i+1][1:]})
	}
	return cases
}

func TestScriptsReplyAsInRedis(t *testing.T) {
	for unrevised, want := range map[bool]int{true: 107272, false: 107472} {
		total := 0
		for _, c := range redisCases(t) {
			got, steps := runAs(c[0], unrevised)
			if got != c[1] {
				t.Errorf("%s\n got %s\nwant %s", c[0], got, c[1])
			}
			total += steps
		}
		if total != want {
			t.Errorf("the scripts took %d steps, not %d; costs belong to the log's format", total, want)
		}
	}
}

func TestNothingShowsTheMachineThatRunsAScript(t *testing.T) {
	for source, want := range map[string]string{
		`return {tostring({}), tostring(type), tostring(0/0), tostring(-(0/0))}`:                     "['table' 'function' 'nan' 'nan']",
		`local s='' for k in pairs({z=1, a=1, [2.5]=1, m=1, 1}) do s=s..k end return s`:              "'1za2.5m'",
		`return {1e300, 0/0, ('abc'):sub(0/0), ('abc'):sub(2, 1/0)}`:                                 "[-9223372036854775808 -9223372036854775808 'abc' 'bc']",
		`return string.format('%.17g %.17g %.17g', math.exp(0.3), math.log(7), 3^2.2)`:               "'1.3498588075760032 1.9459101490553132 11.211578456539659'",
		`return {math.random(1000), math.random(1000), redis.call('x', 0.1), redis.call('x', 2^40)}`: "[536 701 '0.10000000000000001' '1099511627776']",
	} {
		if got, _ := run(source); got != want {
			t.Errorf("%s\n got %s\nwant %s", source, got, want)
		}
		want = strings.Replace(want, "1.9459101490553132 11.211578456539659", "1.945910149055313 11.211578456539655", 1)
		if got, _ := runAs(source, true); got != want {
			t.Errorf("before level 10, %s\n got %s\nwant %s", source, got, want)
		}
	}
}

func TestAScriptCannotLeaveItsSandbox(t *testing.T) {
	for _, name := range strings.Fields("io os require load loadstring loadfile dofile debug package getfenv setfenv _G print coroutine collectgarbage") {
		if got, _ := run("return " + name); !strings.Contains(got, "nonexistent global variable") {
			t.Errorf("%s gave %s", name, got)
		}
	}
	for _, source := range []string{
		"x = 1", "function f() end", "type = nil", "redis.call = nil", "rawset(math, 'pi', 3)", "setmetatable(string, {})",
		"table.insert(cjson, 1)", "setmetatable({}, {__newindex = bit}).x = 1", "getmetatable('').__index = {}", "\x1bLuaQ", "goto a ::a::",
	} {
		if got, _ := run(source); !strings.HasPrefix(got, "-ERR") || strings.Contains(got, BugPrefix) {
			t.Errorf("%q gave %s", source, got)
		}
	}
}

const (
	large   = "local s = string.rep('a', 1e6) "
	forever = " while true do "
)

// runaways are scripts that must be stopped, each with a part of its error.
var runaways = map[string][2]string{
	"loop":            {"while true do end", "steps"},
	"arithmetic":      {"local x = 0.5" + forever + "x = x * x + x / 3 - x % 7 end", "steps"},
	"power":           {"local x" + forever + "x = 1.1 ^ 1.3 + 1.0001 ^ 4e15 end", "steps"},
	"caught":          {forever + "pcall(function() while true do end end) end", "steps"},
	"handled":         {"local function f() xpcall(f, f) end f()", "steps"},
	"errors":          {forever + "pcall(error) end", "steps"},
	"deep errors":     {"local function f() return " + strings.Repeat("not ", 180) + "f() end" + forever + "pcall(f) end", "steps"},
	"recursion":       {"local function f() return 1 + f() end f()", "stack overflow"},
	"calls":           {"local function f() end" + forever + "f() end", "steps"},
	"closures":        {forever + "local a local f = function() return a end end", ""},
	"varargs":         {"local function f(...)" + forever + "select(1, ...) end end f(unpack({}, 1, 7000))", "steps"},
	"unpack":          {"unpack({}, 1, 1e9)", "too many"},
	"rep":             {"string.rep('ab', 1e18)", "allocated"},
	"doubling":        {"local s = 'a'" + forever + "s = s .. s end", "allocated"},
	"concat":          {"local s" + forever + "s = 'a' .. 1.5 end", "steps"},
	"compare":         {large + "local u = s:sub(2) .. 'a'" + forever + "local _ = s == u, s < u end", "steps"},
	"hash":            {large + "local t = {a = 1}" + forever + "t[s] = t[s] end", "steps"},
	"upper":           {large + forever + "s:upper() end", ""},
	"number":          {forever + "local _ = '4.9e-324' + '1e-310' end", "steps"},
	"format":          {forever + "string.format('%99.99f', 1e308) end", "steps"},
	"fmod":            {forever + "math.fmod(1e308, 3e-308) end", "steps"},
	"array":           {"local t = {}" + forever + "t[#t + 1] = t end", "steps"},
	"sparse":          {"local t = {} for i = 6e7, 1e18, 2 do t[i] = i end", "steps"},
	"tables":          {forever + "local t = {a = 1} end", ""},
	"removed keys":    {"local t = {} for i = 1, 9e3 do t[-i] = 1 t[-i] = nil end" + forever + "next(t) end", "steps"},
	"insert":          {"local t = {}" + forever + "table.insert(t, 1, 1) end", "steps"},
	"sort":            {"local t = {} for i = 1, 5e3 do t[i] = -i end" + forever + "table.sort(t) end", "steps"},
	"join":            {large + "table.concat({s, s, s, s, s, s, s, s, s, s}, s)", "allocated"},
	"index chain":     {"local t = {} setmetatable(t, {__index = t}) return t.x", "steps"},
	"backtracking":    {"string.find(string.rep('a', 50), string.rep('a*', 50) .. 'b')", "steps"},
	"plain find":      {large + "s:find(s:sub(5e5) .. 'b', 1, true)", "steps"},
	"deep pattern":    {large + "s:find(string.rep('a?', 1e5))", "too complex"},
	"gsub":            {large + "s:gsub('', s)", "allocated"},
	"json cycle":      {"local t = {} t[1] = t cjson.encode(t)", "nesting"},
	"json doubling":   {"local t = {} for i = 1, 60 do t = {t, t} end cjson.encode(t)", ""},
	"json depth":      {"cjson.decode(string.rep('[', 1e6))", "nested"},
	"json numbers":    {"cjson.decode('[' .. string.rep('1,', 4e5))", "steps"},
	"cmsgpack tree":   {"local t = {} for i = 1, 15 do t = {t, t, t, t, t, t, t, t} end cmsgpack.pack(t)", "steps"},
	"cmsgpack pack":   {large + "cmsgpack.pack(s, s, s, s, s, s, s, s, s, s)", "allocated"},
	"cmsgpack values": {large + "cmsgpack.unpack(s)", "too many"},
	"cmsgpack array":  {large + `cmsgpack.unpack('\221\255\255\255\255' .. s)`, "steps"},
	"cmsgpack depth":  {`cmsgpack.unpack(string.rep('\145', 1e5))`, "nested"},
	"struct format":   {"local f = string.rep('i32', 1e4)" + forever + "struct.size(f) end", "steps"},
	"struct pack":     {large + "struct.pack('ssssssssss', s, s, s, s, s, s, s, s, s, s)", "allocated"},
	"struct search":   {large + forever + "pcall(struct.unpack, 's', s) end", "steps"},
	"struct values":   {large + "struct.unpack(s:sub(1, 9000):gsub('a', 'b') .. '', s)", "too many"},
	"sha1":            {large + forever + "redis.sha1hex(s) end", "steps"},
	"effects":         {large + forever + "redis.call('x', s) end", "wrote"},
	"reply":           {large + "return {s, s, s, s, s}", "reply"},
	"reply cycle":     {"local t = {} t[1] = t return t", "nested"},
	"reply tree":      {"local t = {} for i = 1, 30 do t = {t, t, t} end return t", "steps"},
	"syntax":          {"return " + strings.Repeat("{", 16000) + strings.Repeat("}", 16000), "syntax levels"},
	"long source":     {strings.Repeat("a=b ", 8000), "global"},
}

func TestRunawayScriptsAreStopped(t *testing.T) {
	for name, c := range runaways {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got, _ := run(c[0])
		runtime.ReadMemStats(&after)
		if !strings.HasPrefix(got, "-ERR") || !strings.Contains(got, c[1]) || strings.Contains(got, BugPrefix) {
			t.Errorf("%s gave %.200s", name, got)
		}
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 3*maxMemory {
			t.Errorf("%s allocated %d bytes", name, allocated)
		}
	}
}

func TestTheCacheOfProgramsIsBounded(t *testing.T) {
	for i := range 200 {
		run(fmt.Sprintf("return %d --%20000s", i, ""))
	}
	if n := len(programs.bySource); n > maxCached/20000+2 {
		t.Errorf("it has %d programs", n)
	}
}

func BenchmarkRunaway(b *testing.B) {
	for name, c := range runaways {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				programs.bySource = nil
				run(c[0])
			}
		})
	}
}

// FuzzScript runs a script twice, the second time from the cache.
func FuzzScript(f *testing.F) {
	for _, c := range redisCases(f) {
		f.Add(c[0])
	}
	f.Fuzz(func(t *testing.T, source string) {
		reply, steps := run(source)
		if strings.HasPrefix(reply, "-"+BugPrefix) {
			t.Fatal(reply)
		}
		if again, stepsAgain := run(source); again != reply || stepsAgain != steps {
			t.Fatalf("%q in %d steps, and then %q in %d", reply, steps, again, stepsAgain)
		}
	})
}

// FuzzLibraries gives text to the functions that parse it.
func FuzzLibraries(f *testing.F) {
	f.Add(`{"a":[1,"\u00e9"]}`, "(%a+)[^x-z]-%b()%1$")
	f.Add("%5.2f %q %1", "^%f[%w]()a?")
	const source = `local a, b = ARGV[1], ARGV[2]
		pcall(string.find, a, b) pcall(string.gsub, a, b, a) pcall(string.format, a, 1.5, b, -1) pcall(tonumber, a, #b)
		local ok, v = pcall(cjson.decode, a) if ok then pcall(cjson.encode, v) return v end`
	f.Fuzz(func(t *testing.T, a, b string) {
		reply := show(Run(Script{Source: []byte(source), Args: [][]byte{[]byte(a), []byte(b)}}, echo{}, new(Budget)))
		if strings.HasPrefix(reply, "-"+BugPrefix) {
			t.Fatal(reply)
		}
	})
}
