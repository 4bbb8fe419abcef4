package rejoin

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestWhatMakesABarrierSafeAfterAPowerCut(t *testing.T) {
	const barrier = 10
	var (
		holder  = Rejoiner{Held: barrier}
		witness = Rejoiner{Witnessed: barrier}
		stale   = Rejoiner{Witnessed: barrier - 1}
		invited = Rejoiner{Witnessed: barrier, Admitted: true} // for an earlier barrier, and yet to hear of it
	)
	for _, c := range []struct {
		story       string
		voters      [5]Rejoiner
		now, waited bool
	}{
		{"all hold it", [5]Rejoiner{holder, holder, holder, holder, holder}, true, true},
		{"a majority holds it, and the rest witness it", [5]Rejoiner{holder, holder, holder, witness, witness}, true, true},
		{"one answered before it was chosen", [5]Rejoiner{holder, holder, holder, witness, stale}, false, true},
		{"two did", [5]Rejoiner{holder, holder, holder, stale, stale}, false, false},
		{"a minority holds it", [5]Rejoiner{holder, holder, witness, witness, witness}, false, false},
		{"an admitted witness is no holder", [5]Rejoiner{holder, holder, invited, invited, invited}, false, false},
	} {
		for waited, want := range map[bool]bool{false: c.now, true: c.waited} {
			members := cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5})
			var ballot Ballot
			for _, m := range members.List {
				ballot.Cast(1, m.Replica, message.Doubt{Nonce: 1}, true)
			}
			gate := NewGate(&world.World{Settings: world.Settings{Grace: 1}}, &ballot, cluster.Members{}, barrier)
			for i, s := range gate.rejoiners {
				v := c.voters[i]
				s.Held, s.Witnessed, s.Admitted = v.Held, v.Witnessed, v.Admitted
			}
			admitted := gate.Admit(Progress{Members: members, Wait: Wait{Over: waited}, Match: func(cluster.ReplicaID) uint64 { return 0 }})
			if got := len(admitted) > 0; got != want {
				t.Errorf("%s: safe = %v, when waited = %v", c.story, got, waited)
			}
			for _, s := range admitted {
				if s.Held < barrier {
					t.Errorf("%s: replica %d is admitted without the barrier", c.story, s.Replica)
				}
			}
		}
	}
}

func TestANewStartGetsABarrierThatNobodyHasHeardOf(t *testing.T) {
	gate := NewGate(new(world.World), new(Ballot), cluster.Members{}, 0)
	for nonce := uint64(1); nonce <= 3; nonce++ {
		named := gate.Barrier()
		if s := gate.Hear(1, message.Doubt{Nonce: nonce}, 10); s.Barrier <= named || s.Barrier < 10 {
			t.Errorf("start %d gets barrier %d, after %d was named", nonce, s.Barrier, named)
		}
	}
}

func TestOnlyAWitnessOfTheLastRecountBacksTheFirstBarrier(t *testing.T) {
	const barrier = 10
	var b Ballot
	for id := range cluster.ReplicaID(4) {
		b.Cast(7, id+1, message.Doubt{Nonce: 1}, true)
	}
	b.Reaffirm(&message.Reaffirm{Recount: b.Recount(7, fiveVoters(), Wait{Over: true})[0], Witness: true})
	b.Cast(7, 5, message.Doubt{Nonce: 1}, true)
	for _, q := range b.Recount(7, fiveVoters(), Wait{Over: true})[1:] {
		b.Reaffirm(&message.Reaffirm{Recount: q, Witness: q.To != 2})
	}
	for _, s := range NewGate(new(world.World), &b, cluster.Members{}, barrier).rejoiners {
		if got, want := s.Witnessed == barrier, s.Replica > 2; got != want {
			t.Errorf("replica %d is a witness: %v", s.Replica, got)
		}
	}
}

// Four of five are enough after the election's wait, unless it takes two recent starts to make them four.
func TestAWaitSpeaksForOneRecentStart(t *testing.T) {
	const barrier = 10
	wait := Wait{Over: true, Recent: []cluster.ReplicaID{4, 5}}
	for silent, want := range map[cluster.ReplicaID]bool{1: false, 4: true, 5: true} {
		var b Ballot
		for id := range cluster.ReplicaID(5) {
			b.Cast(7, id+1, message.Doubt{Nonce: 1}, true)
		}
		for _, q := range b.Recount(7, fiveVoters(), wait) {
			if q.To != silent {
				b.Reaffirm(&message.Reaffirm{Recount: q})
			}
		}
		if won := b.Won(7, fiveVoters(), wait) != nil; won != want {
			t.Errorf("without replica %d: won = %v", silent, won)
		}

		gate := NewGate(&world.World{Settings: world.Settings{Grace: 1}}, &b, cluster.Members{}, barrier)
		for _, s := range gate.rejoiners {
			if s.Replica != silent {
				s.Held = barrier
			}
		}
		admitted := gate.Admit(Progress{Members: fiveVoters(), Wait: wait, Match: func(cluster.ReplicaID) uint64 { return 0 }})
		if safe := len(admitted) > 0; safe != want {
			t.Errorf("without replica %d: safe = %v", silent, safe)
		}
	}
}
