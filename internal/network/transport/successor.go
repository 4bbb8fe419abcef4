package transport

import (
	"errors"
	"fmt"
	"slices"
)

// This file tells a node that its cluster has a successor. That stops the node for good, so it is not
// said in a refusal, which anyone could send. Both ends finish the handshake, and the listener says it again inside.

var errSucceeded = errors.New("the caller's cluster has been salvaged, and this node belongs to its successor")

// SetPredecessors names the clusters whose nodes are to stop if they dial this one. It keeps the slice.
func (t *Transport) SetPredecessors(clusters []string) { t.predecessors.Store(&clusters) }

// succeeds reports whether p comes from a node of one of those clusters.
func (t *Transport) succeeds(p Preamble) bool {
	clusters := t.predecessors.Load()
	return clusters != nil && slices.Contains(*clusters, p.Cluster)
}

// hearSuccessor returns errSucceeded if the listener repeats its claim, now that the preamble is authenticated.
func (c *conn) hearSuccessor(addr string) error {
	if err := c.confirm(); err != nil {
		return err
	}
	if word, _ := readFrame(c, nil, maxText); string(word) != errSucceeded.Error() {
		return fmt.Errorf("%w by %s: %w", ErrRefused, addr, ErrOtherCluster)
	}
	return errSucceeded
}
