package host

import (
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// This file takes direct reads from a group's tracker to its replica. Package readindex has the rule.
// A group is flushed for them only if its replica has entries to apply first.

// checks is a host's part in node checks for direct reads.
type checks struct {
	asking []*group // have had reads since the last Flush
	nodes  []cluster.NodeID
	heard  uint64 // see [readindex.NodeChecks.Heard]
}

func (h *Host) submitRead(g *group, req *request.Request) {
	direct, wantsCheck := g.tracker.SubmitRead(req)
	g.direct, g.touched = direct, g.touched || !direct
	if wantsCheck && !g.asking {
		g.asking, h.checks.asking = true, append(h.checks.asking, g)
	}
}

// exchangeChecks asks for one check for all the new reads, and reports whether any check has been answered since the last call.
func (h *Host) exchangeChecks() (answered bool) {
	c := &h.checks
	if len(c.asking) > 0 {
		c.nodes = c.nodes[:0]
		for _, g := range c.asking {
			if g.replica != nil {
				c.nodes = g.replica.AppendVoters(c.nodes)
			}
		}
		number := h.w.NodeChecks.AskForRows(c.nodes)
		for _, g := range c.asking {
			g.asking = false
			g.tracker.Checking(number)
		}
		c.asking = c.asking[:0]
	}
	if !h.w.ReadsDirectly() {
		return false
	}
	before := c.heard
	c.heard = h.w.NodeChecks.Heard()
	return c.heard != before
}

// confirmDirect looks at the answers to node checks, and reports whether the group needs a flush for what they say.
func (g *group) confirmDirect() (flush bool) {
	check := g.tracker.AwaitedCheck()
	if check == 0 || g.replica == nil {
		return false
	}
	found := g.replica.ConfirmDirect(g.generation, check)
	g.tracker.Confirm(found)
	return found.Declined || found.Commit.Index > g.replica.Applied()
}

// answerDirect answers the direct reads that are ready, and reports whether the group needs a flush.
func (g *group) answerDirect() (flush bool) {
	defer g.contain()
	for g.replica != nil {
		reads := g.tracker.Answerable(g.w.SpareReads[:0], g.replica.Applied())
		if len(reads) == 0 {
			break
		}
		if g.w.AnsweredEnough() {
			flush = true
		} else {
			flush = g.answer(reads) || flush
		}
		clear(reads)
		g.w.SpareReads = reads
		if flush {
			break
		}
	}
	g.direct = g.tracker.HasDirect()
	return flush
}

func (g *group) answer(reads []*request.Request) (flush bool) {
	progress := g.replica.AnswerDirect(reads)
	if progress.Answered > 0 {
		g.tracker.Answered(progress.Answered)
	}
	if progress.Declined {
		g.tracker.SendInBatches()
	}
	return progress.Declined || progress.ReadFeed
}
