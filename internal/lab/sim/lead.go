package sim

import (
	"math/rand/v2"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// This file has the script "lead": the setting id-lead falls during a sale in which
// some IDs are dated about as far ahead as is allowed, and then writes are lost.

func drawLeadShape(dice *rand.Rand) shape {
	sh := drawShape(dice)
	sh.groupCount, sh.level, sh.oneSeedIn = 1, cluster.LeadLevel, 8
	sh.shared = cluster.Settings{
		Version: 1, ElectionTimeout: sh.settings.ElectionTimeout, Grace: sh.settings.Grace, Retention: sh.settings.Retention,
		SuspectAfter: sh.settings.SuspectAfter, IDLead: pick(dice, 0, 3*time.Second, time.Second),
	}
	return sh
}

func (s *sim) playLead() {
	s.playSpells(s.storm, s.trial, s.lowerLead, s.lowerLead)
	if s.marks["spell.disaster"] == 0 {
		s.disaster()
	}
	for _, c := range s.calls {
		if c.Outcome.Status == outcome.Expired && c.ID.Time() > startTime.Add(c.finished).UnixMilli() && s.groups[0].state.Narrowing() > 0 {
			s.mark("lead.lost-id-was-ahead")
		}
	}
}

// lowerLead tells only some nodes at first.
func (s *sim) lowerLead() {
	s.note("spell.lower-lead")
	s.shared.Version++
	s.shared.IDLead = time.Second
	s.publish(0.5)
	s.storm()
	s.publish(1)
}

// buyersLead returns how far ahead to date an ID. Some are valid only just, or not quite.
func (s *sim) buyersLead() time.Duration {
	if !s.chance(0.2) {
		return 0
	}
	narrowing := time.Duration(s.groups[0].state.Narrowing()) * time.Millisecond
	lead := outcome.MaxLead - narrowing
	if narrowing > 0 && lead > s.shared.IDLead {
		s.mark("lead.narrowing")
	}
	return lead + s.between(-timeout, timeout/4)
}
