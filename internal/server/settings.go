package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// settings returns the cluster's settings, as this node's map has them.
func (me *identity) settings() cluster.Settings {
	if m := me.cached(); m != nil && m.Settings.Version != 0 {
		return m.Settings
	}
	// Until the map has settings, the flags count. But no outcome is forgotten by
	// one node's flag, since another's may be longer.
	own := cluster.DefaultSettings().With(me.cfg.Settings)
	own.Retention = cluster.MaxRetention
	return own
}

// warnOfIgnoredFlags logs each of the node's flags that differs from the cluster's settings.
func (me *identity) warnOfIgnoredFlags() {
	settings := me.settings()
	if settings.Version == 0 {
		me.log.Warn("the cluster has no settings yet; it forgets no outcome until the placement group has adopted them from the nodes' flags")
		return
	}
	for _, x := range cluster.AllSettings {
		if own, given := me.cfg.Settings[x.Name]; given && own != x.Get(settings) {
			me.log.Warn(fmt.Sprintf("IGNORING --%s %v: the cluster's is %v; remove the flag, or change it for all nodes with 'verdict config set %s %v'",
				x.Name, own, x.Get(settings), x.Name, own))
		}
	}
}

// foundingSettings takes each value from the first of these that has it: the
// request, the founders' flags, the backup that is being restored, the defaults.
func foundingSettings(nodes []description, req InitRequest) (cluster.Settings, error) {
	if err := cmp.Or(req.Settings.Check(), req.BackedUp.Check()); err != nil {
		return cluster.Settings{}, err
	}
	flags, owners := cluster.Choices{}, map[string]string{}
	for _, d := range nodes {
		for name, value := range d.Flags {
			_, overridden := req.Settings[name]
			if other, seen := flags[name]; seen && other != value && !overridden {
				return cluster.Settings{}, fmt.Errorf("%s has --%s %v and %s has %v; give this command --%s to choose the cluster's",
					owners[name], name, other, d.Node.Name, value, name)
			}
			flags[name], owners[name] = value, d.Node.Name
		}
	}
	settings := cluster.DefaultSettings().With(req.BackedUp).With(flags).With(req.Settings)
	settings.Version = 1
	return settings, settings.CheckAfter(cluster.Settings{}.With(req.BackedUp), cluster.NewestLevel)
}

// adoptSettings gives settings to a cluster that was founded before maps had any.
func (e *mapEditor) adoptSettings(ctx context.Context) error {
	if e.settings().Version != 0 {
		return nil
	}
	nodes, errs := each(e.cached().Nodes, func(n cluster.Node) (description, error) {
		return callNode[description](ctx, e.calls, askTimeout, n, "describe", nil)
	})
	flags := []cluster.Choices{e.cfg.Settings}
	for i, d := range nodes {
		if errs[i] == nil && d.Cluster == e.cached().Cluster {
			flags = append(flags, d.Flags)
		}
	}
	_, err := e.placement.edit(ctx, func(m *cluster.Map) (*cluster.Map, error) {
		if m.Settings.Version != 0 {
			return m, nil
		}
		return withSettings(m, longestOf(flags)), nil
	})
	return err
}

// longestOf returns, for each setting, the longest value that any of the nodes
// with these flags has been using. A longer value keeps what a shorter one promised.
func longestOf(flags []cluster.Choices) cluster.Choices {
	longest, never := cluster.Choices{}, false
	for _, own := range flags {
		used := cluster.DefaultSettings().With(own)
		for name, value := range used.Choices() {
			longest[name] = max(longest[name], value)
		}
		never = never || used.ReplaceAfter == 0
	}
	delete(longest, "id-lead") // it has been a minute, whatever a flag says
	if never {
		longest["replace-after"] = 0
	}
	return longest
}

// withSettings returns the successor of m that has the chosen values. The
// settings' version follows the map's, because that keeps rising through a recovery.
func withSettings(m *cluster.Map, c cluster.Choices) *cluster.Map {
	m = m.Clone()
	m.Settings = m.Settings.With(c)
	m.Settings.Version = m.Version + 1
	return m
}

// A ConfigRequest is the argument of the verb config, whose reply is a [Configuration].
type ConfigRequest struct {
	Set cluster.Choices `json:"set"` // empty to change nothing
}

// A Configuration is the settings, and the number of replicas, which the verb resize changes.
type Configuration struct {
	cluster.Settings
	Replicas int `json:"replicas,omitempty"`
}

func (e *mapEditor) config(ctx context.Context, req ConfigRequest) (Configuration, error) {
	settings, err := e.configure(ctx, req)
	return Configuration{settings, e.cached().Replicas}, err
}

// configure returns the settings. If it changes any, it returns once the change holds.
func (e *mapEditor) configure(ctx context.Context, req ConfigRequest) (cluster.Settings, error) {
	if len(req.Set) == 0 {
		e.surveys.survey(ctx) // another node may have a newer map
		return e.settings(), nil
	}
	if err := req.Set.Check(); err != nil {
		return cluster.Settings{}, err
	}
	if timeout, chosen := req.Set["election-timeout"]; chosen && timeout < e.electionTimeout() {
		if err := e.surveys.checkRoundTrips(ctx, timeout); err != nil {
			return cluster.Settings{}, err
		}
	}
	if err := e.adoptSettings(ctx); err != nil {
		return cluster.Settings{}, err
	}
	var stored cluster.Settings
	_, err := e.placement.edit(ctx, func(m *cluster.Map) (*cluster.Map, error) {
		next := withSettings(m, req.Set)
		stored = next.Settings
		return next, stored.CheckAfter(m.Settings, m.CurrentLevel())
	})
	if err != nil {
		return cluster.Settings{}, err
	}
	inGroups := req.Set["retention"] != 0 || req.Set["id-lead"] != 0 // which one entry offers together
	if err := e.surveys.awaitSettings(ctx, stored.Version, inGroups); err != nil {
		return cluster.Settings{}, err
	}
	now := e.settings()
	if !maps.Equal(now.With(req.Set).Choices(), now.Choices()) {
		return now, errors.New("someone has changed the setting again; see 'verdict config'")
	}
	return now, nil
}

// awaitSettings waits until every node that answers has settings of the given
// version and, if inGroups is set, until their retention is in force in every group.
func (s *surveyor) awaitSettings(ctx context.Context, version uint64, inGroups bool) error {
	deadline := time.Now().Add(kv.RetentionNotice*time.Millisecond + workTimeout)
	for {
		reports := s.survey(ctx) // this also hands out the map
		behind := nodesBehind(s.cached(), reports, version)
		if inGroups {
			behind = append(behind, groupsBehind(s.cached(), reports, version)...)
		}
		if len(behind) == 0 {
			return nil
		}
		if time.Now().After(deadline) || !sleep.For(ctx, busyInterval(s.cached())) {
			return fmt.Errorf("the change is stored, but does not hold yet in %s; it will once they work again. See 'verdict status'", strings.Join(behind, ", "))
		}
	}
}

func nodesBehind(m *cluster.Map, reports []placement.Report, version uint64) (names []string) {
	for _, r := range reports {
		if r.Settings < version {
			names = append(names, placement.NodeName(m, r.Node))
		}
	}
	return names
}

// groupsBehind takes any replica's word for its group, since it applies only what is committed.
func groupsBehind(m *cluster.Map, reports []placement.Report, version uint64) (names []string) {
	done := map[cluster.GroupID]bool{}
	want := m.Settings.Retention.Truncate(time.Millisecond)
	for _, report := range reports {
		for _, r := range report.Replicas {
			if r.RetentionVersion >= version && r.Retention == want {
				done[r.Group] = true
			}
		}
	}
	for _, g := range m.GroupIDs() {
		if !done[g] {
			names = append(names, placement.GroupName(g))
		}
	}
	return names
}
