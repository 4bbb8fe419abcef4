// Package family is what the tests know of each type of collection: how to draw its commands, and a model of
// plain maps that says what they must reply. It shares no code with package eval.
//
// The comparison with Valkey, the simulator's load, the checker and the test of the leader's forecast all go by [All].
// A new type needs only a [Family] there.
package family

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
)

// A Family is the commands of one type.
type Family struct {
	Type string // as TYPE gives it

	// Forms are commands that the model knows, and OddForms further ones, such as mistakes, that only Valkey judges. A word
	// in lower case is "key", "other", "alike", "apart", "lifetime", or else one of Words, which stands for a drawn word. A form may be repeated to make it likelier.
	Forms, OddForms []string
	Words           map[string]func(*rand.Rand) []string

	// TimedForms are Forms whose replies or effects depend on a clock, on chance or on a cursor, so that Valkey cannot judge them.
	TimedForms []string

	Dump     string // the form that reads all of a key
	Contents string // one that the model knows, if it does not know that
	Commands map[string]Command
}

// A Command is the model of one command.
type Command struct {
	Reads bool
	Run   func(m *Model, args []string) Want

	// Loosen drops from a reply what two correct servers may differ in. It may be nil.
	Loosen func(r *Reply, args []string)
}

// All has every family.
var All = []*Family{keys, hashes, sortedSets, streams, sets, bitmaps, lists}

// Types is how many of them have keys of their own. A test draws so many times its commands for one, so that a new type takes none from the others.
var Types = len(All) - 1

// Lookup returns the command with that name, in upper case. Its Run is nil if there is none.
func Lookup(name string) Command {
	for _, f := range All {
		if c, ok := f.Commands[name]; ok {
			return c
		}
	}
	return Command{}
}

// A Generator draws commands on a few keys, which must share a slot.
type Generator struct {
	*rand.Rand
	Keys []string
	Odd  bool // it draws OddForms in place of TimedForms

	// Lifetimes are those that PEXPIRE may give, in milliseconds.
	Lifetimes []int64
}

// KeysWith returns two keys for each type, with the given tag.
func KeysWith(tag string) (keys []string) {
	for i := range 2 * Types {
		keys = append(keys, fmt.Sprintf("{%s}c%d", tag, i))
	}
	return keys
}

var keyForm = regexp.MustCompile(`}c\d+(-apart)?$`)

// IsKey reports whether a Generator can have drawn key.
func IsKey(key string) bool { return keyForm.MatchString(key) }

// Command draws one. Each key mostly gets the commands of one type, so that collections can grow.
func (g Generator) Command() []string {
	key := g.IntN(len(g.Keys))
	f := All[1+key%Types]
	if g.IntN(12) == 0 {
		f = oneOf(g.Rand, All...)
	}
	form := oneOf(g.Rand, f.Forms...)
	if g.Odd && g.IntN(8) == 0 {
		form = oneOf(g.Rand, f.OddForms...)
	} else if timed := len(f.TimedForms); !g.Odd && timed > 0 && g.IntN(len(f.Forms)+timed) < timed {
		form = oneOf(g.Rand, f.TimedForms...)
	}
	return g.Expand(f, form, g.Keys[key])
}

// Expand fills in a form of f, whose first key is given.
func (g Generator) Expand(f *Family, form, key string) (args []string) {
	kind := max(slices.Index(g.Keys, key), 0) % Types
	for word := range strings.FieldsSeq(form) {
		switch draw := f.Words[word]; {
		case word == "key":
			args, key = append(args, key), oneOf(g.Rand, g.Keys...)
		case word == "apart": // a key that only such forms name
			args = append(args, key+"-apart")
		case word == "other": // than the key before it
			others := slices.DeleteFunc(slices.Clone(g.Keys), func(k string) bool { return k == args[len(args)-1] })
			args = append(args, oneOf(g.Rand, others...))
		case word == "alike": // a key that mostly has the type of the first
			args = append(args, g.Keys[(kind+g.IntN(2)*Types)%len(g.Keys)])
		case word == "lifetime":
			args = append(args, fmt.Sprint(oneOf(g.Rand, g.Lifetimes...)))
		case draw != nil:
			args = append(args, draw(g.Rand)...)
		default:
			args = append(args, word)
		}
	}
	return args
}

// KeyOf returns a key of a command that a Generator has drawn. Its keys must have a {tag}.
func KeyOf(args []string) string {
	return args[max(slices.IndexFunc(args, func(word string) bool { return strings.HasPrefix(word, "{") }), 0)]
}

// MayBlock reports whether a command may wait, if it comes alone.
func MayBlock(args []string) bool {
	return slices.Contains(args, "BLOCK") || args[0] == "BLMOVE" || args[0][0] == 'B' && strings.Contains(args[0], "POP")
}

// Script runs the commands that [ScriptArgs] gives it, and returns an array of their replies, with any errors.
const Script = `local replies, at = {}, 1
while at <= #ARGV do
	local last = at + tonumber(ARGV[at])
	replies[#replies + 1] = redis.pcall(unpack(ARGV, at + 1, last))
	at = last + 1
end
return replies`

// ScriptArgs returns the EVAL that runs the commands, whose keys are in the slot of key.
func ScriptArgs(key string, commands [][]string) []string {
	args := []string{"EVAL", Script, "1", key}
	for _, command := range commands {
		args = append(append(args, fmt.Sprint(len(command))), command...)
	}
	return args
}

func oneOf[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

// among returns a word of a form that stands for one of the choices.
func among(choices ...string) func(*rand.Rand) []string {
	return func(dice *rand.Rand) []string { return []string{oneOf(dice, choices...)} }
}

// several returns one that stands for the given words, mostly a few times over, and now and then a hundred.
func several(words ...func(*rand.Rand) []string) func(*rand.Rand) []string {
	return func(dice *rand.Rand) (args []string) {
		for range oneOf(dice, 1, 2, 2, 3, 3, 5, 8, 100) {
			for _, draw := range words {
				args = append(args, draw(dice)...)
			}
		}
		return args
	}
}

// memberName draws from a few hot names and 300 in all. Some are too long for a key, and differ only at their ends.
func memberName(dice *rand.Rand) []string {
	switch n := dice.IntN(oneOf(dice, 6, 300)); {
	case n == 5:
		return []string{""}
	case n%100 == 7:
		return []string{fmt.Sprint(strings.Repeat("n", 1100), n)}
	default:
		return []string{fmt.Sprint("m", n)}
	}
}
