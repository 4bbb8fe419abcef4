package front

import (
	"time"

	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// This file carries out what a connection's intake decides.

// These begin with the words that the Go client knows them by.
const (
	errOverloadedRead syntax.Failure = "REFUSED this node is overloaded; send less, and wait for each answer before you send its command again"
	errOverloaded     syntax.Failure = "NOTREADY this node is overloaded, and did not execute the command; wait for each answer before you send its command again"
)

// retryShed is the hint that goes with the refusal of a FAILFAST write.
const retryShed = 20 * time.Millisecond

// KeepCredit notes whether the client keeps its own credit.
func (p *Pipeline) KeepCredit(keeps bool) { p.intake.clientKeeps, p.Account.reserved = keeps, keeps }

// HearDemand takes what a client that keeps its own credit says of the calls that it holds back. It ignores nonsense.
func (p *Pipeline) HearDemand(text string) {
	if d, ok := flow.ParseDemand(text); ok && p.intake.clientKeeps {
		p.intake.gate.hear(p.Now, d)
	}
}

// decideBesideWaiting judges r for a tagged connection, whose groups that wait must hold up no other.
// One that has a leader may only be behind, so it gets no more than the node's total.
func (p *Pipeline) decideBesideWaiting(r *request.Request) decision {
	if p.told.Groups[r.Group].Leader == 0 && p.ClusterMap().Groups[r.Group].Leader != 0 {
		p.stalled = stalledSum{} // the reader can be ahead of the news of an election
	}
	in, stalled := &p.intake, p.stalledWork()
	if !p.loads[r.Group].waits {
		return in.decide(p.Now, r, stalled)
	}
	if in.overTotal(in.outstanding) && mayShed(r) {
		return shed
	}
	return take
}

// refuseForLoad gives k the reply of a call that is shed.
func (p *Pipeline) refuseForLoad(k *Call) {
	switch r := k.Request(); {
	case r.FailFast:
		r.Outcome, r.RetryAfter = outcome.Refusal(outcome.Overloaded), retryShed
	case r.Kind == request.Read:
		k.form = overloadedReadForm
	default:
		k.form = overloadedForm
	}
	if k.once {
		p.leaveOpen(k.Slot, k.openID())
	}
	p.env.Gate.shed.Add(1)
	k.Slot, k.Values, k.Reserve = NoSlot, 0, 0
}

func overloadedReadForm(dst []byte, _ *Call) []byte {
	return wording.AppendFailure(dst, errOverloadedRead)
}

func overloadedForm(dst []byte, k *Call) []byte {
	return wording.AppendFailure(dst, k.worded(errOverloaded))
}

// releaseCredit takes k, which has its answer, off what is outstanding.
func (p *Pipeline) releaseCredit(k *Call) {
	r := k.Request()
	p.intake.finish(p.Now, p.Now-k.began, r, int(k.work))
	if k.first {
		p.intake.first -= int(k.work)
	}
	if k.tag != 0 {
		p.loads[r.Group].work -= k.work
	}
	k.work = 0
}

// pushGrant tells a client that keeps its own credit of a change.
func (p *Pipeline) pushGrant() {
	in := &p.intake
	if !in.clientKeeps || !p.tagged {
		return
	}
	now := told{in.gate.grant(), in.gate.report(p.Now)}
	now.report = now.report.Behind(max(in.link.wait, in.gate.link.wait(p.Now)))
	now.report.Queue = now.report.Queue.Round(queueStep)
	if now != in.told {
		in.told = now
		each := now.grant.PerGroup(p.env.Groups, len(p.told.Nodes)).Allowance
		push := appendPush(p.buffer(), "credit", int64(each), now.grant.Span.Milliseconds(), int64(now.report.Allowance), now.report.Queue.Milliseconds(), int64(now.report.Share), flag(now.report.Overloaded))
		p.Account.add(p.Out.extend(push))
	}
}

// told is the content of that push.
type told struct {
	grant  flow.Grant
	report flow.Report
}

// queueStep is the unit of a reported queue, so that it seldom changes.
const queueStep = 10 * time.Millisecond

// watchLink comes before a write.
func (p *Pipeline) watchLink() {
	if in := &p.intake; in.clientKeeps && in.link.due(p.Now) {
		state := p.driver.Link()
		in.link.look(p.Now, p.Out.sent, int64(state.Unsent))
		in.gate.link.add(p.Now, in.link.sample(state), in.gate.clients.Load())
	}
}

// pushBusy tells a client that keeps its own credit when one of the node's shards becomes busy, or ceases to be.
func (p *Pipeline) pushBusy() {
	if !p.intake.clientKeeps || !p.tagged || p.env.Busy == nil || p.env.Busy() == p.toldBusy {
		return
	}
	p.toldBusy = !p.toldBusy
	p.Account.add(p.Out.extend(appendPush(p.buffer(), "busy", flag(p.toldBusy))))
}

func flag(set bool) int64 {
	if set {
		return 1
	}
	return 0
}
