package redisimport

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

// A Source is the servers whose keys are imported: one, the masters of a Redis Cluster, or one for each file. It changes nothing there.
type Source struct {
	servers   []*server
	scratches []*scratch
}

// AnyDB stands for database 0, on the condition that no other has keys.
const AnyDB = -1

// The library would log each failure that it also returns.
func init() { logging.Disable() }

// Open connects to a running Redis. If that is a node of a Redis Cluster, the Source has all masters.
func Open(ctx context.Context, a Address) (*Source, error) {
	options, db, err := a.options()
	if err != nil {
		return nil, err
	}
	first, err := connect(ctx, *options)
	if err != nil {
		return nil, err
	}
	s := new(Source)
	if first.first["cluster_enabled"] == "1" {
		defer first.Close()
		err = s.addMasters(ctx, first, *options, db)
	} else {
		err = s.add(ctx, first, db)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// add takes a server over, and fails if it cannot be imported whole.
func (s *Source) add(ctx context.Context, one *server, db int) error {
	s.servers = append(s.servers, one)
	if err := one.judge(one.first); err != nil {
		return err
	}
	if used := one.databases(); db == AnyDB && slices.ContainsFunc(used, func(d string) bool { return !strings.HasPrefix(d, "db0 ") }) {
		return fmt.Errorf("%s has keys outside database 0 (%s), and Verdict has only one database; name the one to import with --db", one.name, strings.Join(used, ", "))
	}
	return one.writes.begin(ctx, one)
}

var databaseName = regexp.MustCompile(`^db\d+$`)

// databases describes those that had keys at the start, each as "db0 has 7".
func (s *server) databases() (used []string) {
	for _, name := range slices.Sorted(maps.Keys(s.first)) {
		if keys, _, _ := strings.Cut(s.first[name], ","); databaseName.MatchString(name) {
			used = append(used, name+" has "+strings.TrimPrefix(keys, "keys="))
		}
	}
	return used
}

// LeftOut describes the databases that have keys, and are not imported.
func (s *Source) LeftOut() (notes []string) {
	for _, one := range s.servers {
		for _, used := range one.databases() {
			if !strings.HasPrefix(used, fmt.Sprintf("db%d ", one.Options().DB)) {
				notes = append(notes, fmt.Sprintf("%s: %s keys, which are left out", one.name, used))
			}
		}
	}
	return notes
}

// Close ends the connections, and any server that the Source has started.
func (s *Source) Close() {
	for _, one := range s.servers {
		one.Close()
	}
	for _, one := range s.scratches {
		one.stop()
	}
}

// Scan passes every key to visit, a page at a time, or fails.
func (s *Source) Scan(ctx context.Context, visit Visit) error {
	for _, one := range s.servers {
		if err := one.scan(ctx, visit); err != nil {
			return err
		}
	}
	return s.checkSameKeys(ctx)
}

// checkSameKeys fails if a server may have lost keys, or passed some to another, since the start.
func (s *Source) checkSameKeys(ctx context.Context) error {
	for _, one := range s.servers {
		if err := one.check(ctx); err != nil {
			return err
		}
		if err := one.checkShare(ctx); err != nil {
			return err
		}
	}
	return nil
}

// checkNoWrites fails if anything but expiry may have changed a key since the start.
func (s *Source) checkNoWrites(ctx context.Context) error {
	if err := s.checkSameKeys(ctx); err != nil {
		return err
	}
	for _, one := range s.servers {
		if err := one.writes.check(ctx, one); err != nil {
			return err
		}
	}
	return nil
}

// lacking returns those of keys whose names no server has. It reuses the slice.
func (s *Source) lacking(ctx context.Context, keys []Key) ([]Key, error) {
	for _, one := range s.servers {
		pipe, asked := one.Pipeline(), map[string]*redis.IntCmd{}
		for _, key := range keys {
			if one.share.covers(key.Name) {
				asked[key.Name] = pipe.Exists(ctx, key.Name)
			}
		}
		if len(asked) == 0 {
			continue
		}
		if err := execute(ctx, pipe); err != nil {
			return nil, one.failed(err)
		}
		if err := one.check(ctx); err != nil { // a key that it has evicted is no surplus
			return nil, err
		}
		keys = slices.DeleteFunc(keys, func(key Key) bool { return asked[key.Name] != nil && asked[key.Name].Val() > 0 })
	}
	return keys, nil
}
