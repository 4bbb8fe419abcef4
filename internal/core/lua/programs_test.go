package lua

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"hash"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/value"
)

var morePrograms = flag.Int("programs", 0, "print the digest of so many random programs, to compare two builds")

// A replica of any release must give a script the same reply, commands and cost. The digest is that of the interpreter of b01ab46a.
func TestRandomProgramsKeepTheirRepliesAndCosts(t *testing.T) {
	const programs, want = 1000, "e4d5a1edeb3620d084a63698e19a8eaf"
	if *morePrograms > 0 {
		t.Log(digestOfPrograms(t, *morePrograms))
	} else if got := digestOfPrograms(t, programs); got != want {
		t.Errorf("the digest is %s: the log's format has changed", got)
	}
}

// digestOfPrograms runs each program in full, and then with too few steps and with too little memory, so that it is stopped at a random point.
func digestOfPrograms(t *testing.T, programs int) string {
	host, completed := recorder{sha256.New()}, 0
	for seed := range uint64(programs) {
		a := author{Rand: rand.New(rand.NewPCG(seed, 0))}
		s := Script{Source: []byte(a.program()), Keys: [][]byte{[]byte("k")}, Args: [][]byte{[]byte("7")}, Seed: seed, Unrevised: seed%8 == 0, WithStruct: seed%8 != 0}
		runWith := func(b Budget) (Budget, value.Value) {
			reply := Run(s, host, &b)
			if text := show(reply); strings.Contains(text, BugPrefix) || strings.Contains(text, "compiling") {
				t.Fatalf("seed %d: %s\n%s", seed, text, s.Source)
			}
			fmt.Fprintln(host, show(reply), b.steps, b.memory, b.written, b.MetLimit())
			return b, reply
		}
		full, reply := runWith(Budget{})
		if !reply.Failed() {
			completed++
		}
		loading := sourceSteps * len(s.Source)
		runWith(Budget{steps: MaxSteps - loading - a.IntN(full.steps-loading)})
		runWith(Budget{memory: maxMemory - a.IntN(full.memory)})
	}
	if completed < programs*3/4 {
		t.Errorf("only %d programs of %d ran to their ends", completed, programs)
	}
	return fmt.Sprintf("%x", host.Sum(nil)[:16])
}

// A recorder is a host that hashes its commands.
type recorder struct{ hash.Hash }

func (r recorder) Call(args [][]byte) (value.Value, Cost) {
	fmt.Fprintf(r, "%q\n", args)
	last := value.BytesOf(args[len(args)-1])
	replies := []value.Value{last, value.Int(int64(len(args))), value.ArrayOf(last, value.Of(value.Nil), last), value.Of(value.OK), value.ErrorOf("ERR no")}
	return replies[len(last.Body)%len(replies)], Cost{Steps: len(args), Written: len(last.Body)}
}

// An author writes random programs. In its forms, N stands for an expression that is probably a number, S for a string, T for a table,
// F for a function, A for any of them, L for a list, and B for a block. Each letter follows a $.
type author struct {
	*rand.Rand
	depth int
}

// The first few forms of each kind have no parts, and end the recursion.
var forms = map[byte]struct {
	leaves int
	text   string
}{
	'N': {12, `n|m|n|m|0|1|2|3|0.5|9|300|'4'|($N + $N)|($N - $N)|($N * $N)|($N / $N)|($N % $N)|($N ^ 2)|(- $N)|(n + $N)|($N - m)|(m * 2)|#$T|#$S|` +
		`math.floor($N)|math.max($N, $N)|select('#', $L)|(tonumber($S) or 1)|bit.bxor($N, $N)|bump()|($A and $N or $N)|math.random(9)|(o + $A)|(- o)|fib($N % 6)|1e300`},
	'S': {7, `s|'id'|'x'|''|'a,b,12'|KEYS[1]|ARGV[1]|($S .. $S)|($S .. $N)|($N .. $S .. $N)|tostring($A)|type($A)|$S:sub($N, $N)|$S:upper()|$S:rep(9)|` +
		`string.format('%d %s', $N, $S)|cjson.encode($T)|table.concat($T, $S)|($S:gsub('%w', $F))|(o .. $A)|struct.pack('>I2', $N)`},
	'T': {5, `t|u|t|o|KEYS|{$L}|{$A, id = $A, x = $A}|{[$A] = $A, [$N] = $A, $L}|{a = 1, b = 2, c = 3, [3] = 4, [5] = 5, [2] = 6, d = 7, e = $A, [$S] = $A}|` +
		`setmetatable($T, meta)|setmetatable({}, {__index = $T, __newindex = $T})|setmetatable({}, {})|cjson.decode('{"id":[1,2,null],"x":2}')`},
	'F': {7, `f|g|bump|type|math.abs|next|o|function(n, s, ...) $B return $L end|function(...) return ... end|function(m, ...) $B end|` +
		`function(x, ...) return function(...) x = $A return x, n end end|(function(y, ...) local z = y return function() return z, y end end)($A)`},
	'A': {6, `x|y|nil|true|false|n|$N|$N|$S|$S|$T|$F|$T[$N]|$T[$S]|$T[$A]|$T.id|t[n]|($N < $N)|($N <= $N)|(n > $N)|($N >= m)|($S < $S)|(o <= o)|($A < $A)|` +
		`($A == $A)|($N ~= $N)|(x == $A)|(not $A)|($A and $A)|($A or $A)|($F($L))|(...)|(o:id($L))|rawget($T, $A)|$T[1]`},
	'L': {3, `...|x, y|n|$A|$A, $L|$N, $N, $L|$F($L)|pcall($F, $L)|unpack($T)|select(2, $A, $L)|redis.pcall('c', $S, $N)|redis.call($S)|next($T, $A)|` +
		`$S:find('(%a),')|$S:byte(1, 3)|xpcall($F, $F)|assert($L)|table.remove($T)|deep($N * 30, $L)|math.modf($N)`},
	'B': {3, `n = n + 1|m = n|t[#t + 1] = n|$B $B|$B $B $B|n = $N|m = $N|s = $S|x = $A|u = $T|g = $F|local n = $N $B|local x, y, z = $L $B|local m, s = $N, $S $B|x, y = $L|` +
		`t[n], n = $A, $N|n, t[n] = $N, $A|$T[$N] = $A|$T[$S] = $A|t[$A] = $A|u.id = $A|t[$N] = nil|u[$S] = nil|if $A then $B end|if $N < $N then $B elseif $A then $B else $B end|` +
		`for n = $N, 4 do $B end|for m = 5, 1, -2 do $B end|for m = 1, 12 do u[m * 2] = $A end|for m = 12, 1, -1 do t[m] = m end|for x, y in pairs($T) do $B end|` +
		`for n, x in ipairs($T) do $B if $A then break end end|for s in $S:gmatch('%w') do $B end|for x, y, z in $F, $L do $B if n then break end end|` +
		`do local i = 0 while i < 3 and $A do i = i + 1 $B end end|repeat local z = $A $B until z or bump() > 9|do return $L end|$F($L)|table.insert($T, $A)|` +
		`table.insert(t, 1, $A)|table.sort($T, $F)|table.foreach($T, $F)|local function g(...) $B return $L end $B|function u:id(...) return self, $L end|` +
		`if $A then error($A) end|redis.pcall('c', tostring($A))`},
}

const prelude = `local n, m, s, t, u, x, y = 2, 5, 'x', {3, 1, 2}, {id = 1}
local function bump() m = m + 1 return m end
local function fib(n) if not (n >= 2) then return n end return fib(n - 1) + fib(n - 2) end
local function deep(n, ...) local kept = {n} if n > 0 then return kept[1], deep(n - 1, ...) end return ... end
local f, g = function(a, ...) return a, ... end, bump
local meta = {__index = function(_, k) return f end, __newindex = function(t, k, v) rawset(t, k, v) end, __call = f, __add = bump, __unm = bump,
  __concat = function() return s end, __eq = f, __lt = f, __tostring = function() return 'o' end}
local o = setmetatable({}, meta)
local function dump(v, depth)
  if type(v) ~= 'table' or depth == 2 then return tostring(v) end
  local all = {#v}
  for k, e in pairs(v) do all[#all + 1] = {tostring(k), dump(e, depth + 1)} end
  return all
end
local results = {}
`

// program catches the errors of each of its parts, so that the rest runs too. Half of the parts have variables that no function has captured.
func (a *author) program() string {
	text := prelude
	for i := range 6 {
		own := []string{"", "local n, m, s, t, u, x, y = n, m, s, t, u, x, y "}[i%2]
		text += a.fill("results[#results + 1] = dump({pcall(function(...) " + own + "$B\n$B return n, m, s, x, y, $L end, 1, 'two')}, 0)\n")
	}
	return text + "return {results, dump(t, 0), dump(u, 0), dump({n, m, s, x, y}, 0)}"
}

func (a *author) fill(form string) string {
	before, after, found := strings.Cut(form, "$")
	if !found {
		return form
	}
	kind, rest := after[0], after[1:]
	choices := strings.Split(forms[kind].text, "|")
	if a.depth > a.IntN(7) {
		choices = choices[:forms[kind].leaves]
	}
	a.depth++
	part := a.fill(choices[a.IntN(len(choices))])
	a.depth--
	switch {
	case kind == 'B':
		part = "do " + part + " end\n"
	case rest != "" && strings.Contains("[.:(", rest[:1]) && len(part) > 1:
		part = "(" + part + ")"
	}
	return before + part + a.fill(rest)
}
