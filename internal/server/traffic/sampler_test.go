package traffic

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"
)

// offer sends so many requests a second, of which every tenth is for hot, and each other for a tag of its own.
func offer(s *Sampler, from, to time.Duration, rate int, hot string) (samples int) {
	dice := Dice(from + 1)
	for i, now := 0, from; now < to; i, now = i+1, now+time.Second/time.Duration(rate) {
		if weight := s.Draw(now, &dice); weight > 0 {
			tag := hot
			if i%10 != 0 {
				tag = strconv.Itoa(i)
			}
			s.Add(weight, []byte(tag), Sample{Count: Count{Reads: float64(weight)}})
			samples++
		}
	}
	return samples
}

func TestATenthOfTheTrafficIsFoundAfterAnyChangeOfRate(t *testing.T) {
	var s Sampler
	const phase = 3 * time.Second
	var now time.Duration
	for _, rate := range []int{100, 2_000_000, 200, 50_000, 1_000_000} {
		hot := "show " + strconv.Itoa(rate)
		samples := offer(&s, now, now+phase, rate, hot)
		now += phase
		got := s.Summary(now)
		first := got.Tags[0]
		if first.Name != hot || math.Abs(first.Reads/got.Total.Reads-0.1) > 0.03 || math.Abs(got.Total.Reads/float64(rate)-1) > 0.1 {
			t.Errorf("at %d a second: %+v of %+v", rate, first, got.Total)
		}
		if samples > 6000 || len(got.Tags) > Listed {
			t.Errorf("at %d a second: %d samples, and %d tags", rate, samples, len(got.Tags))
		}
	}
	if got := s.Summary(now + phase); len(got.Tags) > 0 || got.Total.Sum() > 0 {
		t.Errorf("when idle: %+v", got)
	}
}

func TestATagThatLeadsOnNoNodeMayLeadTheCluster(t *testing.T) {
	node := func(own string) Summary {
		return Summary{Tags: []Tag{{own, 1, Count{3, 0}}, {"shared", 2, Count{1, 1}}}}
	}
	if got := Merge(node("a"), node("b")).Tags; len(got) != 3 || got[0] != (Tag{"shared", 2, Count{2, 2}}) {
		t.Errorf("got %+v", got)
	}
}

func BenchmarkAMillionRequestsASecond(b *testing.B) {
	offer(new(Sampler), 0, time.Duration(b.N)*time.Microsecond, 1_000_000, "hot")
}

func BenchmarkSummary(b *testing.B) {
	var s Sampler
	offer(&s, 0, 3*time.Second, 1_000_000, "hot")
	for b.Loop() {
		s.Summary(3 * time.Second)
	}
}

func TestOnlyHotTagsOfOneGroupAreACrowd(t *testing.T) {
	s := Summary{Total: Count{Writes: 100}, Tags: []Tag{
		{"a", 1, Count{Writes: 40}}, {"b", 2, Count{Writes: 20}}, {"c", 1, Count{Reads: 6}}, {"d", 2, Count{Writes: 4}},
	}}
	if got := s.Crowds(); len(got) != 1 || got[0].Group != 1 || !slices.Equal(got[0].Tags, []string{"a", "c"}) {
		t.Errorf("the crowds are %v", got)
	}
}
