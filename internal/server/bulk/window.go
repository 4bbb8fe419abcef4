package bulk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// The states of an entry.
const (
	done   = '.'
	open   = 'o'
	unsure = 'u' // open, and an earlier run may have written it
)

// An entry is a record on its way.
type entry struct {
	*record
	state byte
	draft string // where a large collection has been built
}

// isLarge reports whether r needs a draft.
func (r *record) isLarge() bool {
	return len(r.steps) > 1 && !r.size().within(oneWrite) || r.steps[0].isWide()
}

func (e *entry) addTo(s *script, mayReplace bool) {
	how, commands := ifAbsent, [][]string{{"RENAME", e.draft, e.key}, {"PERSIST", e.key}}
	if mayReplace && e.state != unsure {
		how = replace
	}
	if e.draft == "" {
		commands = commandsOn(e.key, e.steps)
	}
	if e.ttl > 0 {
		commands = append(commands, expire(e.key, e.ttl))
	}
	s.add(e.key, how, commands)
	if e.draft != "" {
		s.add(e.draft, replace, nil) // it is still there if the key was kept
	}
}

// A window is the records that are written together.
type window []*entry

func (w window) left() []*entry {
	return slices.DeleteFunc(slices.Clone(w), func(e *entry) bool { return e.state == done })
}

// batches depends only on the records and their states, so a later run finds the same. A large collection is alone in its batch.
func (w window) batches() [][]*entry {
	return batches(w.left(), func(e *entry) (string, size) { return e.key, e.size() })
}

func (w window) states() string {
	states := make([]byte, len(w))
	for i, e := range w {
		states[i] = e.state
	}
	return string(states)
}

// A place is how far a load has come.
type place struct {
	From     int       `json:"from"`             // records before the window
	States   string    `json:"states,omitempty"` // of the window's
	Date     int64     `json:"date,omitempty"`   // of the IDs of its batches, or 0 if none is open
	Seed     uint64    `json:"seed,omitempty"`   // of those
	Drafts   []string  `json:"drafts,omitempty"` // of the window's
	Keeps    bool      `json:"keeps,omitempty"`  // a run without --replace has taken part
	Finished time.Time `json:"finished,omitzero"`
}

func (p place) id(batch int) client.ID {
	const dropped = 2 // the low bits that NewID leaves out
	return outcome.NewID(p.Date, 0, p.Seed+uint64(batch)<<dropped)
}

// A bookmark is a place that is kept in the cluster. So any machine can resume the load, and a restore takes it back with the keys.
type bookmark struct {
	place
	in    *client.Client
	key   string
	saved client.Condition
}

func (b *bookmark) read(ctx context.Context, in *client.Client, key string) error {
	b.in, b.key = in, key
	item, err := in.Get(ctx, b.key)
	if err != nil || !item.Found {
		b.saved = client.Absent(b.key)
		return err
	}
	b.saved = client.Equal(b.key, string(item.Value))
	if err := json.Unmarshal(item.Value, &b.place); err != nil {
		return fmt.Errorf("the key %s does not say how far this load has come; delete it to start again", b.key)
	}
	return nil
}

func (b *bookmark) save(ctx context.Context) error {
	text, err := json.Marshal(b.place)
	if err != nil {
		return err
	}
	o, err := settle(ctx, b.in, new(client.Command).Txn([]client.Condition{b.saved}, []client.Effect{client.Put(b.key, string(text), 0)}))
	if err != nil {
		return err
	}
	if !o.Won() {
		return errors.New("another load of these keys has taken over")
	}
	b.saved = client.Equal(b.key, string(text))
	return nil
}
