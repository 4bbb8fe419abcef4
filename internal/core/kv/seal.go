package kv

import "github.com/tallyhoe/verdict/internal/model/command"

// This file has the seal, by which a group that still serves is handed to another cluster.
// Any copy of a sealed State holds every write that its group ever commits.

const sealTag = 'Z'

// Sealed reports whether a [command.Seal] has been applied. The State must then not be
// read for a client, because a successor that it knows nothing of may have changed the keys.
func (s *State) Sealed() bool { return s.sealed }

// Unseal lets a State take writes again, in a new cluster.
func (s *State) Unseal() { s.sealed = false }

// passesSeal reports whether a sealed State still carries out w. These kinds neither read nor write a key.
func passesSeal(w command.Write) bool {
	return w.Kind() == command.Seal || w.Kind() == command.Void || w.Kind() == command.Change
}

// copySeal reports whether the seal, if there is one, has been copied.
func (p *Snapshot) copySeal(c *chunker) bool {
	if p.sealed && c.fits(0) {
		c.item(sealTag)
		p.sealed = false
	}
	return !p.sealed
}
