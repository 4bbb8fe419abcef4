package load

import (
	"unsafe"

	"github.com/tallyhoe/verdict/client"
)

// A translator puts one worker's writes in the Go client's terms. It reuses its memory each time.
type translator struct {
	write      client.Command
	conditions []client.Condition
	effects    []client.Effect
}

// translate makes into cmd, and returns it.
func (t *translator) translate(cmd *Command, into *client.Command) *client.Command {
	switch single := len(cmd.Keys) == 1; {
	case single && cmd.Kind == Hold:
		return into.Hold(cmd.Keys[0], cmd.Values[0], cmd.TTL)
	case single && cmd.Kind == Confirm:
		return into.Confirm(cmd.Keys[0], cmd.Expected[0], cmd.Values[0])
	case single && cmd.Kind == Release:
		return into.Release(cmd.Keys[0], cmd.Expected[0])
	}
	t.conditions, t.effects = t.conditions[:0], t.effects[:0]
	for i, k := range cmd.Keys {
		key := borrow(k)
		if cmd.Kind == Hold {
			t.conditions = append(t.conditions, client.Absent(key))
		} else if cmd.Kind != Stock {
			t.conditions = append(t.conditions, client.Equal(key, borrow(cmd.Expected[i])))
		}
		if cmd.Deletes(i) {
			t.effects = append(t.effects, client.Delete(key))
		} else {
			t.effects = append(t.effects, client.Put(key, borrow(cmd.Values[i]), cmd.TTL))
		}
	}
	return into.Txn(t.conditions, t.effects)
}

// borrow returns b as a string that is good until b changes. Txn copies it before then.
func borrow(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
