package settle

// FlowState returns the present one, at the node that the group's requests go to.
func (g *Group[T]) FlowState(now Time) FlowState {
	s := g.bestOutbox().state(now)
	s.Held = g.held.len
	return s
}
