package sim

import "slices"

// This file takes disks away, but no more of them than is promised to be safe.

// copyDisk keeps the disk as it is now, for the node to come back with later.
func (n *node) copyDisk() {
	n.copies = append(n.copies, contents{n.image.clone(), n.clusterMap, n.incarnation, n.log})
}

// amnesia crashes n. If no other node is making up for a lost disk, n loses its own.
func (s *sim) amnesia(n *node) func() {
	others := s.othersForgetful(n)
	n.crash(s.chance(0.5))
	if !others && s.spare() {
		s.damageDisk(n)
	}
	return n.start
}

// othersForgetful reports whether a node other than n has yet to make up for a lost disk.
func (s *sim) othersForgetful(n *node) bool {
	return slices.ContainsFunc(s.nodes, func(other *node) bool { return other != n && other.stillForgetful() })
}

// spare reports whether the groups can always do without one disk. One that is
// shrinking to two voters may have its newest entries on one of them only.
func (s *sim) spare() bool { return s.replicas > 2 || s.replicas == 2 && len(s.nodes) == 2 }

func (s *sim) damageDisk(n *node) {
	switch dice := s.rand.IntN(4); {
	case dice == 0:
		n.damage()
	case dice == 1 || len(n.copies) == 0:
		n.wipe()
	case dice == 2:
		n.rollBack(n.copies[len(n.copies)-1])
	default:
		n.rollBack(pick(s.rand, n.copies...))
	}
}

// wipe empties the disk. The node gets its map from a peer.
func (n *node) wipe() {
	n.s.note("disk.empty", n)
	n.noteReplicas(n.image)
	n.contents, n.forgetful = contents{make(image, len(n.image)), n.s.anyCurrentNode().clusterMap, n.incarnation, logEnd{}}, true
}

func (n *node) rollBack(old contents) {
	n.s.note("disk.old", n)
	n.noteReplicas(n.image)
	n.contents, n.forgetful = contents{old.image.clone(), old.clusterMap, old.incarnation, old.log}, true
}

// damage loses the end of each log, and perhaps the snapshot, in a way that the store notices.
func (n *node) damage() {
	n.s.note("disk.damaged", n)
	n.forgetful, n.log = true, logEnd{}
	for g := range n.image {
		sh := &n.image[g]
		sh.reconcile()
		if sh.state.Replica == 0 || sh.state.Removed {
			continue
		}
		sh.state.Blank, sh.entries = true, slices.Clip(sh.entries[:n.s.rand.IntN(len(sh.entries)+1)])
		if n.s.chance(0.3) {
			sh.snapshot = snapshot{}
		}
	}
}

// stillForgetful reports whether n has yet to rejoin a group since it lost its
// disk. That is by its own word, which is all that an operator has.
func (n *node) stillForgetful() bool {
	if n.forgetful && n.process != nil && len(n.process.host.Rejoining(nil)) == 0 {
		n.forgetful = false
		n.checkTombstones()
	}
	return n.forgetful
}

// twoLostDisks is a spell in which two of five disks are lost at once. That is
// safe only because all five nodes answer within the grace period.
func (s *sim) twoLostDisks() {
	if s.replicas < 5 {
		return
	}
	s.note("spell.two-lost-disks")
	victims := shuffled(s.rand, s.nodes)[:2+s.rand.IntN(len(s.nodes)-1)]
	for i, n := range victims {
		n.crash(s.chance(0.5))
		if i < 2 {
			s.damageDisk(n)
		}
		n.startIn(s.between(0, s.settings.Grace/2))
	}
	s.pass(s.settings.Grace / 2)
}

// targetedDiskLoss is a spell that aims one lost disk where it would hurt. A bare
// majority carries on without the rest. Then one of them forgets all that, and
// changes sides.
func (s *sim) targetedDiskLoss() {
	if !s.spare() {
		return
	}
	s.note("spell.betrayal")
	g := pick(s.rand, s.groups...)
	voters := s.shuffledVoters(g)
	forgetful, knowing, unaware := voters[0], voters[1:g.members.Majority()], voters[g.members.Majority():]

	forgetful.copyDisk()
	var absences []func()
	for _, n := range unaware {
		absences = append(absences, s.keepAway(n, voters[:len(knowing)+1]))
	}
	s.crowd(5)
	s.pass(s.between(timeout/10, 3*timeout))

	for _, n := range knowing {
		s.keepAway(n, append([]*node{forgetful}, unaware...))
	}
	s.inject(fault{"amnesia", (*sim).amnesia}, forgetful)()
	all(absences...)()
	for range 4 {
		s.crowd(3)
		s.pass(s.settings.Grace / 2)
	}
}

// keepAway stops n from talking to others, in any way.
func (s *sim) keepAway(n *node, others []*node) (mend func()) {
	return s.inject(fault{"away", func(*sim, *node) func() {
		mend := s.part([]*node{n}, others)
		switch s.rand.IntN(3) {
		case 0:
			n.crash(true)
			return all(mend, n.start)
		case 1:
			return all(mend, n.pause())
		}
		return mend
	}}, n)
}
