package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
)

// Settings are the values on which all nodes of a cluster must agree.
type Settings struct {
	// Version rises with every change. It is 0 in the map of a cluster that was
	// founded before maps had settings, until that cluster adopts some.
	Version uint64 `json:"version"`

	ElectionTimeout time.Duration `json:"election_timeout_ns"`
	Grace           time.Duration `json:"grace_ns"`
	Retention       time.Duration `json:"retention_ns"`
	ReplaceAfter    time.Duration `json:"replace_after_ns"` // 0 for never
	SuspectAfter    time.Duration `json:"suspect_after_ns"`

	// IDLead shortens the wait after a loss of writes from 61 s to itself and a second. It is off, which is 0 and means a
	// minute, because a gateway whose clock is faster than that cannot write, and it can never be raised again.
	// Set it if all clocks are synchronized. See journal/340-a-shorter-lead-for-ids.md.
	IDLead time.Duration `json:"id_lead_ns,omitzero"`
}

// The limits of the retention period. A node that does not know a group's period
// relies on them.
const (
	MinRetention = time.Second
	MaxRetention = 365 * 24 * time.Hour
)

// DefaultSettings returns the settings of a cluster for which nobody chose any.
func DefaultSettings() Settings {
	return Settings{
		ElectionTimeout: 200 * time.Millisecond, Grace: 5 * time.Second, Retention: 5 * time.Minute,
		ReplaceAfter: 10 * time.Minute, SuspectAfter: 20 * time.Millisecond,
	}
}

// retentionTimeouts is the shortest retention period, in election timeouts. An election can take two.
const retentionTimeouts = 3

// Check returns an error if the values do not suit each other. A write whose ID
// expires while it waits for a new leader can never be told its outcome.
func (s Settings) Check() error {
	if s.Retention < retentionTimeouts*s.ElectionTimeout {
		return fmt.Errorf("retention must be at least %d election timeouts, or writes expire during an election; retention would be %v and election-timeout %v",
			retentionTimeouts, s.Retention, s.ElectionTimeout)
	}
	return nil
}

// A Setting describes one field of [Settings].
type Setting struct {
	Name string // as in flags, and in `verdict config`
	Help string

	field       func(*Settings) *time.Duration
	least, most time.Duration
	rule        string        // the limits, in words
	unset       time.Duration // what 0 in the field stands for
}

// AllSettings lists the fields of [Settings], but for its version.
var AllSettings = []Setting{{
	Name: "election-timeout", Help: "the longest that a leader may be silent before it is replaced",
	field: func(s *Settings) *time.Duration { return &s.ElectionTimeout },
	least: 20 * time.Millisecond, most: time.Minute, rule: "between 20ms and 1m",
}, {
	Name: "grace", Help: "how long a group whose majority has restarted waits for its other replicas",
	field: func(s *Settings) *time.Duration { return &s.Grace },
	least: time.Millisecond, most: 8760 * time.Hour, rule: "between 1ms and 8760h",
}, {
	Name: "retention", Help: "how long the outcome of a request ID is remembered",
	field: func(s *Settings) *time.Duration { return &s.Retention },
	least: MinRetention, most: MaxRetention, rule: "at least 1s and at most 8760h",
}, {
	Name: "replace-after", Help: "how long a node may be dead before its replicas go to spares; 0 for never",
	field: func(s *Settings) *time.Duration { return &s.ReplaceAfter },
	most:  8760 * time.Hour, rule: "at most 8760h, or 0 for never",
}, {
	Name: "suspect-after", Help: "the shortest silence for which a leader is replaced; a link's jitter lengthens it, up to half the election timeout",
	field: func(s *Settings) *time.Duration { return &s.SuspectAfter },
	least: 10 * time.Millisecond, most: time.Minute, rule: "between 10ms and 1m",
}, {
	Name: "id-lead", Help: "how far ahead a request ID may be dated; new IDs wait so long after a restore. It can only be lowered",
	field: func(s *Settings) *time.Duration { return &s.IDLead },
	least: time.Second, most: time.Minute, rule: "between 1s and 1m", unset: time.Minute,
}}

// CheckAfter returns an error if s may not follow old, in a cluster at that level.
func (s Settings) CheckAfter(old Settings, level Level) error {
	switch {
	case s.IDLead != 0 && level < LeadLevel:
		return errors.New("id-lead needs the upgrade to be finalized; see 'verdict upgrade status'")
	case old.IDLead != 0 && (s.IDLead == 0 || s.IDLead > old.IDLead):
		return fmt.Errorf("id-lead is %v, and cannot be raised: the restore of an earlier backup could then execute an ID twice", old.IDLead)
	}
	return s.Check()
}

// Get returns this setting's value in s.
func (x Setting) Get(s Settings) time.Duration { return cmp.Or(*x.field(&s), x.unset) }

// Choices are values for some of the settings, by name.
type Choices map[string]time.Duration

// Check returns an error if a name is unknown or a value is outside its limits.
func (c Choices) Check() error {
	for name, value := range c {
		x, err := SettingNamed(name)
		if err != nil {
			return err
		}
		if value < x.least || value > x.most {
			return fmt.Errorf("%s must be %s, not %v", name, x.rule, value)
		}
	}
	return nil
}

// SettingNamed returns the setting with the given name.
func SettingNamed(name string) (Setting, error) {
	var names []string
	for _, x := range AllSettings {
		if x.Name == name {
			return x, nil
		}
		names = append(names, x.Name)
	}
	return Setting{}, fmt.Errorf("there is no setting %q; the settings are %s", name, strings.Join(names, ", "))
}

// With returns s with the chosen values in place of its own.
func (s Settings) With(c Choices) Settings {
	for _, x := range AllSettings {
		if value, chosen := c[x.Name]; chosen && value == x.unset {
			*x.field(&s) = 0
		} else if chosen {
			*x.field(&s) = value
		}
	}
	return s
}

// Choices returns s's values, by name. It leaves out those that are unset, whose names the release before may not know.
func (s Settings) Choices() Choices {
	c := Choices{}
	for _, x := range AllSettings {
		if x.unset == 0 || x.Get(s) != x.unset {
			c[x.Name] = x.Get(s)
		}
	}
	return c
}
