package stadium

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

const (
	hang     = 100 * time.Millisecond // lets writes pile up at the leader, as they would in a larger sale
	downtime = 4 * time.Second
)

// faults kills one leader at a time, and keeps the answers to the writes that were under way in its groups.
type faults struct {
	cluster  *local.Cluster
	requests chan struct{}

	mu     sync.Mutex
	states []nodeState
	kill   kill
}

type nodeState struct {
	Name  string `json:"name"`
	Up    bool   `json:"up"`
	Leads []int  `json:"leads"`
}

type kill struct {
	Node    string   `json:"node"`
	Groups  []int    `json:"groups"`
	Busy    bool     `json:"busy"` // until the node is back
	Error   string   `json:"error"`
	Answers []answer `json:"answers"`

	death time.Time
}

func (f *faults) run(ctx context.Context) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() {
		for sleep(ctx, 200*time.Millisecond) {
			f.survey(ctx)
		}
	})
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.requests:
		}
		err := f.killLeader(ctx)
		f.mu.Lock()
		f.kill.Busy = false
		if err != nil {
			f.kill.Error = err.Error()
		}
		f.mu.Unlock()
	}
}

// survey asks who leads each group. If it fails, the last answer stays.
func (f *faults) survey(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	m, err := f.cluster.Status(ctx)
	if err != nil {
		return err
	}
	var states []nodeState
	for _, n := range f.cluster.Nodes() {
		state := nodeState{Name: n.Name, Up: slices.Contains(f.cluster.Running(), n), Leads: []int{}}
		for i, g := range m.Groups {
			if leader, _ := m.Node(g.Leader); leader.Name == n.Name && state.Up {
				state.Leads = append(state.Leads, i)
			}
		}
		states = append(states, state)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.states = states
	return nil
}

func (f *faults) killLeader(ctx context.Context) error {
	if err := f.survey(ctx); err != nil {
		return err
	}
	busiest := slices.MaxFunc(f.nodes(), func(a, b nodeState) int { return len(a.Leads) - len(b.Leads) })
	victim := f.cluster.Node(busiest.Name)
	f.mu.Lock()
	f.kill = kill{Node: busiest.Name, Groups: busiest.Leads, Busy: true, death: time.Now().Add(hang)}
	f.mu.Unlock()
	victim.Pause()
	sleep(ctx, hang)
	victim.Kill()
	if !sleep(ctx, downtime) {
		return ctx.Err()
	}
	if err := victim.Start(); err != nil {
		return err
	}
	return victim.WaitReady(ctx)
}

// observe keeps a, if it began before the death. The first answer from the victim's groups is always kept, so there is one to show.
func (f *faults) observe(a answer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	caught := a.began.Before(f.kill.death) || len(f.kill.Answers) == 0
	if caught && slices.Contains(f.kill.Groups, a.group) {
		f.kill.Answers = append(f.kill.Answers, a)
	}
}

func (f *faults) nodes() []nodeState {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.states
}

func (f *faults) latest() kill {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.kill
}
