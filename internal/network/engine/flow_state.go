package engine

import "github.com/tallyhoe/verdict/internal/settle"

// FlowState returns that of the group that holds a slot.
func (c *Client) FlowState(slot int) settle.FlowState {
	g := c.groupOf(slot)
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.logic.FlowState(c.Now())
}
