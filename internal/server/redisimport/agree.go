package redisimport

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	// clockSlack allows for the two stores' clocks to run apart between a key's copy and its comparison.
	clockSlack = time.Second
	// writeSlack allows for a time to live that starts again when its write commits, perhaps in an
	// earlier run. It is the default timeout. A key whose write took longer is reported.
	writeSlack = 10 * time.Second
)

// A tolerance is how much earlier or later a key may expire in Verdict than in Redis.
type tolerance struct{ early, late time.Duration }

// toleranceSince is for keys whose reading began at that time.
func toleranceSince(began time.Time) tolerance {
	unsure := clockSlack + time.Since(began)
	return tolerance{early: unsure, late: unsure + writeSlack}
}

// difference says how a key differs between the stores, or returns "". A key that is absent is nil.
// It counts as one that has expired just now, so a key that expires meanwhile agrees.
func (t tolerance) difference(inRedis, inVerdict *Key, now time.Time) string {
	switch {
	case inRedis == nil && (inVerdict.Expires.IsZero() || inVerdict.Expires.Sub(now) > t.late):
		return "Redis does not have it"
	case inVerdict == nil && (inRedis.Expires.IsZero() || inRedis.Expires.Sub(now) > t.early):
		return "Verdict does not have it"
	case inRedis == nil || inVerdict == nil:
		return ""
	case inRedis.Value != inVerdict.Value:
		return "Verdict has another value"
	case !t.allows(inRedis.Expires, inVerdict.Expires):
		return "Verdict has another time to live"
	}
	return ""
}

func (t tolerance) allows(inRedis, inVerdict time.Time) bool {
	if inRedis.IsZero() || inVerdict.IsZero() {
		return inRedis.IsZero() == inVerdict.IsZero()
	}
	later := inVerdict.Sub(inRedis)
	return -t.early <= later && later <= t.late
}

// expiry turns a time to live that has just been read, or zero for none, into [Key.Expires].
func expiry(ttl time.Duration) time.Time {
	if ttl == 0 {
		return time.Time{}
	}
	return time.Now().Add(ttl)
}

// compareKeys looks up each key of Redis in Verdict.
func (m *Import) compareKeys(ctx context.Context) error {
	compared, began := 0, time.Now()
	return m.From.Scan(ctx, func(p Page) error {
		keys := p.Strings
		m.Progress(fmt.Sprint(compared, " keys of Redis compared"))
		copies, err := fetchStrings(m.To, keys)
		if err != nil {
			return notCompared(err)
		}
		t, now := toleranceSince(began), time.Now()
		for i, found := range copies {
			reason := "Verdict has another type"
			if !found.otherType {
				reason = t.difference(&keys[i], found.key, now)
			}
			if reason != "" {
				m.Counts.Differ++
				m.Found(Finding{keys[i].Name, differs, reason})
			}
		}
		err = m.compareCollections(ctx, p.collections)
		compared, began = compared+len(keys)+len(p.collections), time.Now()
		return err
	})
}

// findSurplus looks up each key of Verdict in Redis. One that is about to expire may be
// the copy of one that just has. Nothing tells, so it is not reported, but waited for.
func (m *Import) findSurplus(ctx context.Context) error {
	if m.Surplus == KeepSurplus {
		return nil
	}
	compared := 0
	for group := range m.To.Groups() {
		began := time.Now()
		for page, err := range m.To.List(ctx, m.To.WholeGroup(group)) {
			if err != nil {
				return notCompared(err)
			}
			m.Progress(fmt.Sprint(compared, " keys of Verdict compared"))
			if err := m.settleSurplus(ctx, page.Changes, began); err != nil {
				return err
			}
			compared, began = compared+len(page.Changes), time.Now()
		}
	}
	sleep.For(ctx, time.Until(m.lastToExpire))
	return ctx.Err()
}

func (m *Import) settleSurplus(ctx context.Context, listed []client.Change, began time.Time) error {
	keys := make([]Key, len(listed))
	for i, c := range listed {
		keys[i] = Key{Name: c.Key, Expires: expiry(c.TTL)}
	}
	keys, err := m.From.lacking(ctx, keys)
	if err != nil {
		return err
	}
	if m.Surplus == DeleteSurplus {
		deleted, err := m.write(ctx, keys, deleteKey)
		m.Counts.Deleted += deleted
		return err
	}
	t, now := toleranceSince(began), time.Now()
	for _, key := range keys {
		if reason := t.difference(nil, &key, now); reason != "" {
			m.Counts.Surplus++
			m.Found(Finding{key.Name, surplus, reason})
		} else if key.Expires.After(m.lastToExpire) {
			m.lastToExpire = key.Expires
		}
	}
	return nil
}

func notCompared(err error) error {
	return fmt.Errorf("the keys were copied but not compared, so run the import again: reading Verdict: %w", err)
}
