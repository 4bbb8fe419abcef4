package settle

import "time"

// A FlowState is what decides whether a group's requests are sent, held or refused. The Go client's Flow describes the fields.
type FlowState struct {
	Round, Span  time.Duration
	Credit, Held int
	Refusing     bool
}

// FlowState returns the present one.
func (g *Group[T]) FlowState(now Time) FlowState {
	return FlowState{g.round, g.grant.Span, g.credit.Limit(now, g.grant), g.held.len, g.lastingOverload()}
}
