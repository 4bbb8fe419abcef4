package server

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
)

// A survey takes 4 s if a node is frozen, its link has not been timed, and the election timeout is 4 s or more.
func TestASecondSurveyDoesNotOutlastACommandsTimeout(t *testing.T) {
	for _, c := range []struct {
		electionTimeout, survey time.Duration
		want                    int // which survey's reports
	}{
		{100 * time.Millisecond, time.Second, 2},
		{time.Minute, time.Millisecond, 2},
		{4 * time.Second, 4 * time.Second, 1},
		{3 * time.Second, 4 * time.Second, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var surveys atomic.Int32
			began := time.Now()
			got := surveyTwice(t.Context(), c.electionTimeout, func(context.Context) []placement.Report {
				time.Sleep(c.survey)
				return make([]placement.Report, surveys.Add(1))
			}, func([]placement.Report) bool { return true })
			if took := time.Since(began); took >= 10*time.Second || len(got) != c.want {
				t.Errorf("%+v: got survey %d after %v", c, len(got), took)
			}
			time.Sleep(c.survey) // for one that was left behind
		})
	}
}
