package local

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// chosenSettings returns the cluster's settings for which cfg has a value.
func (cfg *Config) chosenSettings() cluster.Choices {
	chosen := cluster.Choices{}
	for name, value := range map[string]time.Duration{"election-timeout": cfg.ElectionTimeout, "grace": cfg.Grace, "retention": cfg.Retention} {
		if value != 0 {
			chosen[name] = value
		}
	}
	return chosen
}

// configure gives a resumed cluster the chosen settings, since its nodes ignore
// their flags. It then records the election timeout that the cluster has.
func (c *Cluster) configure(ctx context.Context) error {
	out, err := c.Run(ctx, "config", "--json")
	if err != nil {
		return err
	}
	var settings cluster.Settings
	if err := json.Unmarshal(out, &settings); err != nil {
		return err
	}
	current := settings.Choices()
	names := slices.Sorted(maps.Keys(c.chosen))
	if c.chosen["retention"] > settings.Retention {
		slices.Reverse(names) // a longer election timeout may need the longer retention first
	}
	for _, name := range names {
		value := c.chosen[name]
		if value == current[name] {
			continue
		}
		if _, err := c.Run(ctx, "config", "set", name, value.String()); err != nil {
			return err
		}
	}
	c.cfg.ElectionTimeout = settings.With(c.chosen).ElectionTimeout
	return nil
}
