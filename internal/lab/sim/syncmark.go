package sim

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/syncmark"
)

// This file gives a node the real sync mark, over a file in its machine's memory.

// A logEnd is what the mark sees of a disk.
type logEnd struct {
	chain      uint64
	end, prior syncmark.End
}

// extend adds a batch, whose sum is the time.
func (l *logEnd) extend(now time.Duration) {
	l.prior, l.end = l.end, syncmark.End{Offset: l.end.Offset + 1, Sum: uint64(now)}
}

// A markPlace holds a mark, and the truth by which it is judged.
type markPlace struct {
	file markFile

	boot     uint64
	synced   logEnd                                // as the last process here was told
	rejoined map[cluster.GroupID]cluster.ReplicaID // trusted here, and never since started here on another disk or boot
}

// A markFile implements [syncmark.File].
type markFile []byte

func (f *markFile) WriteAt(b []byte, at int64) (int, error) {
	*f = append(*f, make([]byte, max(int(at)+len(b)-len(*f), 0))...)
	return copy((*f)[at:], b), nil
}

func (f *markFile) Truncate(size int64) error {
	*f = (*f)[:size]
	return nil
}

func (*markFile) Close() error { return nil }

// openMark does what the store does at a start.
func (n *node) openMark() *syncmark.Mark {
	if !n.s.syncMarks {
		return new(syncmark.Mark)
	}
	p := &n.place
	if p.boot != n.boot || p.synced.chain != n.log.chain || p.synced.end != n.log.end && p.synced.end != n.log.prior || p.rejoined == nil {
		p.rejoined = map[cluster.GroupID]cluster.ReplicaID{}
	}
	defer func() { p.boot, p.synced = n.boot, n.log }()
	m, machine := syncmark.Load(&p.file, p.file), syncmark.Machine{ID: n.boot}
	if m.Resume(machine, syncmark.Folder{Chain: n.log.chain, Ends: []syncmark.End{n.log.end, n.log.prior}}) == "" {
		n.s.note("mark.resumed", n)
		return m
	}
	n.log.chain = n.s.rand.Uint64() | 1
	m.Begin(machine, n.log.chain)
	m.Synced(n.log.end)
	return m
}

func (d *drive) synced() {
	d.mark.Synced(d.n.log.end)
	d.n.place.synced = d.n.log
}

// checkProof catches a false proof where it is made. It does harm only with more faults.
func (n *node) checkProof(r *replica.Report) {
	if r.Trusted && n.s.syncMarks {
		n.place.rejoined[r.Group] = r.Replica
	}
	if r.Doubt.Proved && n.place.rejoined[r.Group] != r.Replica {
		n.s.fail("proof", "%v has a proof in group %d, which it has not rejoined on this disk and boot", n, r.Group)
	}
}

// changePlace has the node's next start use its other place for marks, as on another machine.
func (n *node) changePlace() { n.place, n.otherPlace = n.otherPlace, n.place }

// playSyncMarks is the script of a run with sync marks.
func (s *sim) playSyncMarks() {
	s.playSpells(s.storm, s.storm, s.trial, s.targetedDiskLoss, s.twoLostDisks, s.interruptedSwap, s.bareRestarts, s.runElsewhere, s.runElsewhere)
}

// shuffledVoters returns the nodes of a group's members in any order.
func (s *sim) shuffledVoters(g *referenceLog) (voters []*node) {
	for _, id := range shuffled(s.rand, g.members.VoterNodes()) {
		voters = append(voters, s.node(id))
	}
	return voters
}

// bareRestarts is a spell in which processes restart while a minority is away. Some come back on the disk of a moment before.
func (s *sim) bareRestarts() {
	s.note("spell.bare-restarts")
	g := pick(s.rand, s.groups...)
	voters := s.shuffledVoters(g)
	present := voters[:g.members.Majority()]
	for _, n := range voters[len(present):] {
		s.keepAway(n, present)
	}
	for range 6 {
		n := pick(s.rand, present...)
		s.crowd(3)
		s.pass(s.upTo(timeout))
		n.copyDisk()
		s.crowd(1)
		s.pass(s.upTo(6 * s.latency))
		s.inject(pick(s.rand, faultsNamed("kill", "power-cut", "ambush", "amnesia")...), n)()
	}
}

// runElsewhere is a spell in which a copy of a disk serves for a while without its mark. Then the
// original returns to that mark, and meets the voters that know least.
func (s *sim) runElsewhere() {
	g := pick(s.rand, s.groups...)
	voters := s.shuffledVoters(g)
	if len(voters) < 3 || !s.spare() {
		return
	}
	s.note("spell.run-elsewhere")
	n, others := voters[0], voters[1:]
	back := s.keepAway(others[0], voters)
	if len(voters) < 5 {
		s.after(s.upTo(timeout), back)
	}
	n.crash(false)
	n.copyDisk()
	original := n.copies[len(n.copies)-1]
	n.changePlace()
	n.start()
	for range s.rand.IntN(3) {
		s.inject(pick(s.rand, faultsNamed("kill", "transfer")...), pick(s.rand, others...))()
	}
	s.crowd(5)
	s.pass(pick(s.rand, s.upTo(20*s.latency), s.upTo(s.settings.Grace+2*timeout)))
	n.crash(s.chance(0.5))
	n.changePlace()
	n.rollBack(original)
	met := voters[:g.members.Majority()]
	for _, knowing := range voters[len(met):] {
		s.keepAway(knowing, met)
	}
	if s.chance(0.5) {
		s.inject(fault{"power-cut", (*sim).powerCut}, pick(s.rand, met[1:]...))()
	}
	back()
	n.start()
	for range 3 {
		s.crowd(3)
		s.pass(timeout)
	}
}
