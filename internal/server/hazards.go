package server

import "github.com/tallyhoe/verdict/internal/network/arrival"

// hazards are what a node finds at its start about its machine, that would break a promise. `status` repeats them.
type hazards struct {
	volatile bool // its data is in memory
	blind    bool // its kernel hides cuts
}

func (s *server) findHazards() hazards {
	h := hazards{volatile: s.store.InMemory(), blind: arrival.IsBlind()}
	if h.volatile {
		s.log.Warn("the data folder is in memory, so a power cut would lose all of it; give --data a disk", "data", s.cfg.Data)
	}
	if h.blind {
		s.log.Warn("this kernel hides the times of TCP connections, so a plain write that has waited in a cut can take effect late; send writes with REQ")
	}
	return h
}
