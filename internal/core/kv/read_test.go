package kv

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func TestScanFindsLastingKeysOnceAcrossReplicasAndChurn(t *testing.T) {
	const lasting = 3000
	d := newDriver(Heap)
	for i := range lasting {
		d.do(set(seat(i), nil, 0))
	}
	seen := map[string]int{}
	for cursor, made := uint64(0), lasting; ; {
		var keys []string
		keys, cursor = scanPage(d.State, cursor, 400)
		for _, key := range keys {
			seen[key]++
		}
		if cursor == 0 {
			break
		}
		for range 1500 {
			d.do(set(seat(made), nil, 3))
			made++
		}
		s, err := load(Heap, chunksOf(d.State, 0))
		must(t, err)
		d.State = s
		d.begin(Stamp{Time: d.Time() + 1, Floor: d.Time() + 1})
	}
	for i := range lasting {
		equal(t, string(seat(i)), seen[string(seat(i))], 1)
	}
}

func TestKeysThatShareAHash(t *testing.T) {
	d := newDriver(Heap)
	d.do() // fixes the salt
	var a, b []byte
	for i, seen := 0, map[hash][]byte{}; a == nil; i++ {
		b = seat(i)
		h := hashOf(b, d.keys.salt)
		a, seen[h] = seen[h], b
	}
	for _, order := range [][2][]byte{{a, b}, {b, a}} {
		d.do(set(order[0], order[0], 0), set(order[1], order[1], 0))
		keys, cursor := scanPage(d.State, 0, 1)
		equal(t, "one page lists both, sorted", cursor == 0 && slices.Equal(keys, []string{string(a), string(b)}), true)
		d.do(del(order[0]))
		equal(t, "the deleted key's version", get(d.State, order[0]).Version, 0)
		equal(t, "the other key's value", string(get(d.State, order[1]).Value), string(order[1]))
		d.do(del(order[1]))
	}
}

func TestLargestValues(t *testing.T) {
	d, key := newDriver(strictMemory{}), make([]byte, command.MaxKey)
	d.do(set(key, make([]byte, command.MaxValue-1), 0))
	grow := command.Step{Op: command.Append, Key: key, Value: []byte("x")}
	equal(t, "appending up to the limit", d.do(grow), value.Head{Kind: value.Integer, N: command.MaxValue})
	equal(t, "appending beyond it", d.do(grow), value.Head{Kind: value.TooLarge})

	s, err := load(Heap, chunksOf(d.State, 100))
	must(t, err)
	equal(t, "the last byte", get(s, key).Value[command.MaxValue-1], 'x')

	q := command.NewQuery(nil, command.Values)
	for range command.MaxReply / command.MaxValue {
		q = q.With(key)
	}
	equal(t, "an oversized reply", string(s.Read(command.Items("before"), q, 0)), "before")
}
