package cluster

import (
	"testing"
	"time"
)

func TestTheLeadOfIDsOnlyFallsAndNeedsItsLevel(t *testing.T) {
	with := func(lead time.Duration) Settings { return DefaultSettings().With(Choices{"id-lead": lead}) }
	if with(time.Minute) != DefaultSettings() || DefaultSettings().Choices()["id-lead"] != 0 {
		t.Error("the default would change the map that the release before reads")
	}
	for _, c := range []struct {
		from, to time.Duration
		level    Level
		allowed  bool
	}{
		{time.Minute, time.Minute, LeadLevel - 1, true},
		{time.Minute, time.Second, LeadLevel - 1, false},
		{time.Minute, time.Second, LeadLevel, true},
		{time.Second, time.Second, LeadLevel, true},
		{time.Second, 2 * time.Second, LeadLevel, false},
		{time.Second, time.Minute, LeadLevel, false},
	} {
		if err := with(c.to).CheckAfter(with(c.from), c.level); (err == nil) != c.allowed {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
