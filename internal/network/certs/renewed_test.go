package certs

import (
	"testing"
	"testing/synctest"
	"time"
)

// Its peers may have certificates of an earlier release, which begin long after their authority.
func TestASlowClockJudgesByWhenItsCertificateWasMade(t *testing.T) {
	dir := t.TempDir()
	var made time.Time
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(20 * Year)
		must(t, Issue(dir, "n1", nil, Year))
		time.Sleep(Year / 2)
		must(t, Issue(dir, "n2", nil, Year))
		made = time.Now().UTC()
	})
	for _, clock := range []time.Duration{0, 20*Year + Year/12} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(clock)
			n, err := load(dir, "n2")
			must(t, err)
			if got := n.Peer().Time(); !got.Equal(made) {
				t.Errorf("it judges by %v, not %v", got, made)
			}
		})
	}
}
