package cluster

import "fmt"

// Levels are the levels at which a release can be a member of a cluster.
type Levels struct {
	Oldest Level `json:"oldest_level"`
	Newest Level `json:"newest_level"`
}

// OwnLevels returns those of this release.
func OwnLevels() Levels { return Levels{OldestLevel, NewestLevel} }

// Check returns an error, worded for a node with these levels, if it cannot be a member of a cluster at level l.
func (ls Levels) Check(l Level) error {
	switch {
	case l > ls.Newest:
		return fmt.Errorf("the cluster is at level %d, and this release supports only up to level %d; run a newer release", l, ls.Newest)
	case l < ls.Oldest:
		return fmt.Errorf("the cluster is at level %d, and this release needs level %d; upgrade it to %s, and run 'verdict upgrade finalize' first", l, ls.Oldest, OldestRelease)
	}
	return nil
}

// A Release is a build of Verdict that a node runs.
type Release struct {
	Name string `json:"name,omitempty"` // as 'verdict version' prints it
	Levels
}
