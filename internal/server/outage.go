package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// An Outage says why some groups have no leader, and what to do about it.
type Outage struct {
	Groups []cluster.GroupID `json:"groups"`
	Label  string            `json:"label"` // the groups, in words
	Why    string            `json:"why"`
	Remedy placement.Remedy  `json:"remedy"`
	Advice string            `json:"advice"`
}

// describeOutages puts together the groups that wait for the same reason.
func describeOutages(m *cluster.Map, outages []placement.Outage) (list []Outage) {
	for _, o := range outages {
		why, advice := o.Why(m), o.Advice(m)
		i := slices.IndexFunc(list, func(other Outage) bool { return other.Why == why && other.Advice == advice })
		if i < 0 {
			i, list = len(list), append(list, Outage{Why: why, Remedy: o.Remedy, Advice: advice})
		}
		list[i].Groups = append(list[i].Groups, o.Group)
	}
	for i := range list {
		list[i].Label = placement.GroupNames(list[i].Groups)
	}
	return list
}

// outageLogInterval is how often a node repeats why its groups have no leader.
const outageLogInterval = 30 * time.Second

// An outageLogger says why groups with a replica here have no leader, once that has lasted longer than an election.
type outageLogger struct {
	*identity
	surveys *surveyor
	node    interface {
		Map() (*cluster.Map, <-chan struct{})
		Replicas() []replica.Report
	}
}

func (l *outageLogger) run(ctx context.Context) {
	var earlier []cluster.GroupID
	var logged time.Time
	for sleep.For(ctx, 5*l.electionTimeout()) {
		waiting := waitingGroups(l.node.Replicas())
		lasting := slices.DeleteFunc(earlier, func(g cluster.GroupID) bool { return !slices.Contains(waiting, g) })
		earlier = waiting
		if len(lasting) == 0 {
			logged = time.Time{}
		} else if time.Since(logged) >= outageLogInterval {
			logged = time.Now()
			for _, o := range l.askMembers(ctx, lasting) {
				l.log.Warn("no leader", "groups", o.Label, "why", o.Why, "advice", o.Advice)
			}
		}
	}
}

// waitingGroups returns the groups whose replica here has no leader, or has not rejoined.
func waitingGroups(replicas []replica.Report) (groups []cluster.GroupID) {
	for _, r := range replicas {
		if r.Leader == 0 || !r.Trusted {
			groups = append(groups, r.Group)
		}
	}
	return groups
}

// askMembers returns the outages among groups. It asks their members only: after a
// power cut, a survey by every node would take as many calls as there are pairs of nodes.
func (l *outageLogger) askMembers(ctx context.Context, groups []cluster.GroupID) []Outage {
	m, _ := l.node.Map()
	members := slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool {
		return !slices.ContainsFunc(groups, func(g cluster.GroupID) bool { _, ok := m.Group(g).Members.On(n.ID); return ok })
	})
	answers, errs := each(members, func(n cluster.Node) (placement.Report, error) { return l.surveys.ask(ctx, n, reportRequest{}) })
	if ctx.Err() != nil {
		return nil
	}
	found := findings{failures: map[cluster.NodeID]error{}}
	for i, n := range members {
		found.add(n.ID, answers[i], errs[i])
	}
	return describeFromMembers(m, found, groups)
}

// askEveryNode takes the place of any advice on a loss that rests on some of the nodes only.
const askEveryNode = "Start the missing nodes again, with their disks. If you cannot, run 'verdict status', which asks every node."

// describeFromMembers describes the outages among groups. A group that looks lost may serve on nodes that were not asked.
func describeFromMembers(m *cluster.Map, found findings, groups []cluster.GroupID) []Outage {
	outages := slices.DeleteFunc(placement.Outages(m, found.view(m)), func(o placement.Outage) bool { return !slices.Contains(groups, o.Group) })
	askedAll := len(found.reports)+len(found.failures) == len(m.Nodes)
	list := describeOutages(m, outages)
	for i, o := range list {
		if !askedAll && o.Remedy.Lost() {
			list[i].Advice = askEveryNode
		}
	}
	return list
}

// checkLoss guards a recovery in place that can lose acknowledged writes; see [placement.CheckLoss].
// It follows [recoverer.lastingOutages], which gives nodes that run unseen the time to be heard.
func (rc *recoverer) checkLoss(ctx context.Context, gone []string) error {
	m, v := rc.surveys.view(ctx)
	if v.SalvageBegun() {
		return errSalvageBegun
	}
	return cmp.Or(ctx.Err(), placement.CheckLoss(m, v, gone))
}

// A StopRequest is the argument of the verb can-stop.
type StopRequest struct {
	Node string `json:"node"`
	Zone string `json:"zone,omitempty"` // in place of Node
}

// A StopAnswer is the reply to the verb can-stop.
type StopAnswer struct {
	Node    string            `json:"node"`
	Zone    string            `json:"zone,omitempty"`
	CanStop bool              `json:"can_stop"`
	Groups  []cluster.GroupID `json:"groups"` // that would not serve without it

	Guessers []string `json:"guessers,omitempty"` // the nodes that withhold guesses at some of those groups, and need its copy

	Majorities []placement.ZoneMajority `json:"zone_majorities,omitempty"`
}

// canStop looks a second time before it says no. A leader learns that a replica
// has rejoined up to a heartbeat after /readyz says so.
func (in *inspector) canStop(ctx context.Context, req StopRequest) (StopAnswer, error) {
	answer, err := in.canStopNow(ctx, req)
	if err == nil && !answer.CanStop && sleep.For(ctx, in.electionTimeout()) {
		return in.canStopNow(ctx, req)
	}
	return answer, err
}

func (in *inspector) canStopNow(ctx context.Context, req StopRequest) (StopAnswer, error) {
	reports := in.surveys.sharedSurvey(ctx)
	m := in.cached()
	nodes, err := req.nodes(m)
	if err != nil {
		return StopAnswer{}, err
	}
	v := placement.See(m, reports)
	groups := placement.GroupsThatNeed(m, v, nodes...)
	guessed, guessers := placement.GuessesThatNeed(m, v, nodes...)
	groups = slices.Compact(slices.Sorted(slices.Values(append(groups, guessed...))))
	return StopAnswer{req.Node, req.Zone, len(groups) == 0, append([]cluster.GroupID{}, groups...), namesOf(m, guessers), placement.ZoneMajorities(m, v)}, nil
}

func (req StopRequest) nodes(m *cluster.Map) ([]cluster.NodeID, error) {
	if req.Zone == "" {
		n, err := placement.Find(m, req.Node)
		return []cluster.NodeID{n.ID}, err
	}
	if req.Node != "" {
		return nil, errors.New("give a node or a zone, not both")
	}
	return placement.FindZone(m, req.Zone)
}
