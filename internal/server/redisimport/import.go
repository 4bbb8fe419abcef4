// Package redisimport copies the keys of a Redis server, cluster or RDB file into Verdict.
//
// An import succeeds only if both stores agree, which it does not infer from its own writes. After
// the copy it looks up each key of Redis in Verdict, and each key of Verdict in Redis. That takes
// time, so it proves something only if Redis has stood still, which is checked last.
// No step keeps more than a page of keys, a piece of each collection in it, and the IDs of their pending entries.
package redisimport

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A Key is what one store has under a name.
type Key struct {
	Name, Value string
	Expires     time.Time // zero for never; late by at most the time that the read took
}

// A Finding is a key on which the stores do not agree.
type Finding struct {
	Key     string `json:"key"`
	Problem string `json:"problem"`
	Reason  string `json:"reason"`
}

// The problems of a Finding.
const (
	notCopied = "not copied"
	differs   = "differs"
	surplus   = "surplus"
)

// Counts are numbers of keys.
type Counts struct {
	Copied  int `json:"copied"`
	Present int `json:"present"` // were there already, and were kept
	Refused int `json:"refused"` // Verdict cannot hold them
	Differ  int `json:"differ"`
	Surplus int `json:"surplus"` // are in Verdict alone
	Deleted int `json:"deleted"` // were so
}

// Surplus says what to do with a key that Verdict has, and Redis has not.
type Surplus string

// The kinds of Surplus.
const (
	ReportSurplus Surplus = "report"
	KeepSurplus   Surplus = "keep"
	DeleteSurplus Surplus = "delete"
)

// An Import is one run. Set all of its exported fields but Counts.
type Import struct {
	From    *Source
	To      *client.Client
	Replace bool
	Surplus Surplus

	Found    func(Finding)
	Progress func(text string) // is called at each page, and by any goroutine whose write waits for room

	Counts Counts

	lastToExpire time.Time // of the keys that Verdict alone has, and that are not reported
}

// Run copies the keys, and returns nil only if both stores then agree.
func (m *Import) Run(ctx context.Context) error {
	for _, step := range []func(context.Context) error{m.copyKeys, m.compareKeys, m.findSurplus, m.From.checkNoWrites} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return m.Counts.disagreement()
}

func (n Counts) disagreement() error {
	var problems []string
	if n.Refused > 0 {
		problems = append(problems, fmt.Sprintf("Verdict cannot hold %d keys", n.Refused))
	}
	if n.Differ > 0 {
		problems = append(problems, fmt.Sprintf("%d keys differ (--replace overwrites them)", n.Differ))
	}
	if n.Surplus > 0 {
		problems = append(problems, fmt.Sprintf("%d keys are in Verdict alone (give --surplus delete, or --surplus keep)", n.Surplus))
	}
	if len(problems) == 0 {
		return nil
	}
	return errors.New("the stores do not agree: " + strings.Join(problems, "; "))
}

func (m *Import) copyKeys(ctx context.Context) error {
	return m.From.Scan(ctx, func(p Page) error {
		for _, f := range p.refused {
			m.Counts.Refused++
			m.Found(f)
		}
		m.Progress(fmt.Sprint(m.Counts.Copied, " keys copied"))
		won, err := m.write(ctx, p.Strings, func(cmd *client.Command, key Key) { writeString(cmd, key, m.Replace) })
		m.Counts.Copied += won
		if err != nil {
			return err
		}
		m.Counts.Present += len(p.Strings) - won
		return m.copyCollections(ctx, p.collections)
	})
}

func deleteKey(cmd *client.Command, key Key) { cmd.Del([]byte(key.Name)) }

// write makes a write for each key, all at once, and counts those that have changed something.
func (m *Import) write(ctx context.Context, keys []Key, encode func(*client.Command, Key)) (won int, err error) {
	for {
		outcomes := make([]client.Outcome, len(keys))
		var open sync.WaitGroup
		var cmd client.Command
		for i, key := range keys {
			encode(&cmd, key)
			open.Add(1)
			m.To.Start(&cmd, func(o client.Outcome) {
				outcomes[i] = o
				open.Done()
			})
		}
		open.Wait()
		var left []Key
		for i, o := range outcomes {
			switch {
			case o.Won():
				won++
			case o.Status == client.Committed && o.Err != nil:
				err = fmt.Errorf("the import is unfinished: Verdict refused the write of %q: %w", keys[i].Name, o.Err)
			case o.Status == client.NotApplied && o.Reason == client.NoRoom:
				left = append(left, keys[i])
			case o.Status != client.Committed:
				err = fmt.Errorf("the import is unfinished, so run it again: the write of %q was %v", keys[i].Name, o)
			}
		}
		if err != nil || len(left) == 0 {
			return won, err
		}
		m.Progress(fmt.Sprint(m.Counts.Copied, " keys copied; waiting until their outcomes expire, which takes up to the retention period"))
		if sleep.For(ctx, time.Second); ctx.Err() != nil {
			return won, ctx.Err()
		}
		keys = left
	}
}
