package syntax

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// A Prefix is "{tag}". It goes before each key of a program that was written for one Redis, so that all share a slot.
// The program never sees it. No Prefix begins with another. See journal/295-one-tag-for-a-program.md.
type Prefix []byte

const tagLetters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_.:-"

// ParsePrefix returns that of a tag. The tag has nothing that means anything in a pattern.
func ParsePrefix(tag string) (Prefix, error) {
	if tag == "" || len(tag) > 64 || strings.Trim(tag, tagLetters) != "" {
		return nil, errors.New("a tag has 1 to 64 letters, digits and _.:-")
	}
	return Prefix("{" + tag + "}"), nil
}

// PrefixOf returns the one that key begins with.
func PrefixOf(key []byte) Prefix { return key[:bytes.IndexByte(key, '}')+1] }

// CutPrefixOfID splits the word by which a proxy with a prefix names a write in doubt: its ID, and then that prefix.
// The write's keys are stored behind it, so only its group can tell what became of the ID. Any other word has no prefix.
func CutPrefixOfID(word []byte) (id []byte, p Prefix) {
	if at := bytes.IndexByte(word, '{'); at > 0 && word[len(word)-1] == '}' {
		if p, err := ParsePrefix(string(word[at+1 : len(word)-1])); err == nil {
			return word[:at], p
		}
	}
	return word, nil
}

// Hiding has, for each command whose reply or script sees the names of keys, one that hides their Prefix. No words give these.
// They take the same arguments, but a script has the Prefix itself as a first key, since it may have no other.
var Hiding = func() map[string]*Command {
	twins := map[string]*Command{}
	for name, number := range map[string]uint8{
		"eval": 177, "eval_ro": 178, "zmpop": 179, "xread": 187, "xreadgroup": 188, "holdbest": 189,
		"lmpop": 49, "blpop": 50, "brpop": 51, "blmpop": 52, "bzpopmin": 53, "bzpopmax": 54, "bzmpop": 55,
	} {
		twin := *byName[name]
		twin.Number, twin.Level = number, max(twin.Level, cluster.CollectionLevel)
		twins[name] = &twin
	}
	return twins
}()

// ErrNotWithPrefix is the error for a command that cannot be kept to the keys with a Prefix.
const ErrNotWithPrefix Failure = "ERR this command is not available through a proxy with --tag; send it to a node, with {tag} before each key"

// Before returns a copy of a command's words, with p before each of the keys.
func (p Prefix) Before(keys KeyRange, args [][]byte) [][]byte {
	args = slices.Clone(args)
	if keys.Last < 0 {
		keys.Last += len(args)
	}
	for i := keys.First; 0 < i && i <= keys.Last; i += max(keys.Step, 1) {
		if keys.Step != command.AroundSecond || i != keys.First+1 {
			args[i] = slices.Concat(p, args[i])
		}
	}
	return args
}

// Apply returns the words that make c, or its twin in [Hiding], use the keys with p. Their number must suit c.
func (p Prefix) Apply(c *Command, args [][]byte) (_ [][]byte, err error) {
	keys := c.Keys
	switch {
	case !keys.Movable:
	case c.FindKeys == nil:
		return nil, ErrNotWithPrefix
	default:
		keys, err = c.FindKeys(args)
	}
	if err != nil {
		return nil, err
	}
	args = p.Before(keys, args)
	if c.IsScript() {
		args = slices.Replace(args, 2, 3, strconv.AppendInt(nil, int64(keys.Last-keys.First+2), 10), []byte(p))
	}
	return args, nil
}
