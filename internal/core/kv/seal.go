package kv

// This file has the seal, by which a group that still serves is handed to another cluster.
// Any copy of a sealed State holds every write that its group ever commits.

const sealTag = 'Z'

// Sealed reports whether its group has committed a seal. The State must then not be
// read for a client, because a successor that it knows nothing of may have changed the keys.
func (s *State) Sealed() bool { return s.sealed }

// Unseal lets a State take writes again, in a new cluster.
func (s *State) Unseal() { s.sealed = false }

// Seal seals the State.
func (s *State) Seal() { s.sealed = true }

// copySeal reports whether the seal, if there is one, has been copied.
func (p *Snapshot) copySeal(c *chunker) bool {
	if p.sealed && c.fits(0) {
		c.item(sealTag)
		p.sealed = false
	}
	return !p.sealed
}
