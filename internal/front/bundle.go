package front

import (
	"math/bits"

	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A tagged connection keeps no order, so a read of values may join an earlier one for its group that has yet
// to be submitted. Its keys are added to that call's query, and what a call and a request cost is paid
// once for all. Each read is charged to the credit and the account as if it had a call of its own.
// One that would have to wait for either does not join. See journal/111-the-read-path.md.

const (
	// A bundle takes no read that would bring its query, or the room for its answer, above these.
	maxBundleQuery  = 4 << 10
	maxBundleAnswer = 128 * MinGuess

	memberCost = 32
)

// A bundle is the reads that share a call, in the order of their keys in its query.
type bundle struct {
	members []member
	query   command.Query
	answer  *command.Items // from a pool
	own     command.Items  // the call's buffer, meanwhile
}

// A member is one read in a bundle.
type member struct {
	tag     int64
	cmd     *syntax.Command
	values  int32
	reserve int32
	end     int32 // of its keys in the query
}

// openReads is the reads in a connection's batch that others may join.
type openReads struct {
	byGroup []openRead
	groups  []cluster.GroupID // that have one
}

type openRead struct {
	call *Call
	cmd  *syntax.Command
}

const openReadCost = 20

// StartValuesRead starts a read of the values of some keys of one slot.
func (p *Pipeline) StartValuesRead(cmd *syntax.Command, slot int, keys [][]byte, f Form) {
	g := p.GroupOf(slot)
	if p.open.byGroup != nil && p.join(p.open.byGroup[g], cmd, keys) {
		return
	}
	k := p.NewRead(slot, keys, nil, f)
	r := k.Request()
	p.Start(k)
	running := len(p.batch) > 0 && p.batch[len(p.batch)-1] == r // and not shed or dismissed
	if p.tagged && running && k.work > 0 {
		p.openToOthers(g, openRead{k, cmd})
	}
}

func (p *Pipeline) openToOthers(g cluster.GroupID, read openRead) {
	o := &p.open
	if o.byGroup == nil {
		o.byGroup = make([]openRead, p.env.Groups)
	}
	if earlier := o.byGroup[g].call; earlier != nil {
		earlier.closeBundle()
	} else {
		o.groups = append(o.groups, g)
	}
	o.byGroup[g] = read
}

// closeAll must come before the batch is submitted.
func (o *openReads) closeAll() {
	for _, g := range o.groups {
		o.byGroup[g].call.closeBundle()
		o.byGroup[g] = openRead{}
	}
	o.groups = o.groups[:0]
}

// join adds a read to first's call, if it may, and reports whether it has.
func (p *Pipeline) join(first openRead, cmd *syntax.Command, keys [][]byte) bool {
	k := first.call
	if k == nil || k.Version != p.Version {
		return false
	}
	r, want := k.Request(), len(keys)*int(p.guess)
	fits := k.Reserve+want <= maxBundleAnswer && len(r.Query)+SizeOf(keys) <= maxBundleQuery
	if !fits || !p.Account.budget.Within(ForSpeed) || p.overfull || p.intake.decide(p.Now, r, 0) != take {
		return false
	}
	if k.bundle == nil {
		p.beginBundle(k, first.cmd)
	}
	b, reserve := k.bundle, p.claimAnswer(want)
	b.query = withKeys(b.query, keys)
	p.lastTag++
	b.members = append(b.members, member{p.lastTag, cmd, int32(len(keys)), int32(reserve), int32(len(b.query))})

	work := flow.ReadCost(command.ValuesHeader + len(b.query) - len(r.Query))
	k.work += int32(work)
	p.loads[r.Group].work += int32(work)
	p.intake.outstanding += work

	r.Query, r.Joined = b.query, r.Joined+1
	k.Values, k.Reserve = k.Values+len(keys), k.Reserve+reserve
	k.Kept = int(r.Joined)*CallCost + cap(r.Items) + cap(b.query) + cap(b.members)*memberCost
	p.recount(k)
	p.Account.claimed = 0
	p.calls++
	p.mostCalls = max(p.mostCalls, p.calls)
	return true
}

// beginBundle makes the read k, whose command is cmd, the first member of a bundle.
func (p *Pipeline) beginBundle(k *Call, cmd *syntax.Command) {
	if k.overcommitted > 0 {
		p.endOvercommit(k)
	}
	b := p.env.pools.bundles.get(p.env.Orderly)
	b.query = append(b.query[:0], k.Request().Query...)
	b.members = append(b.members[:0], member{k.tag, cmd, int32(k.Values), int32(k.Reserve), int32(len(b.query))})
	k.bundle, k.form = b, bundleForm
	prefetch.Room(b.query)
	prefetch.Room(b.members)
}

// closeBundle limits the answer to k's bundle, if it has one, and gives it a buffer that is no larger than the reserve.
func (k *Call) closeBundle() {
	b, r := k.bundle, k.Request()
	if b == nil {
		return
	}
	r.Query.SetLimit(k.Reserve)
	class := answerClass(k.Reserve)
	b.answer = k.pipeline.env.pools.answers[class].get(k.pipeline.env.Orderly)
	if *b.answer == nil {
		*b.answer = make(command.Items, 0, MinGuess<<class)
	}
	b.own, r.Items = r.Items, *b.answer
}

func answerClass(size int) int { return bits.Len(uint(size/MinGuess)) - 1 }

// endBundle gives back what k's bundle holds.
func (k *Call) endBundle() {
	b, env := k.bundle, k.pipeline.env
	env.pools.answers[answerClass(cap(*b.answer))].put(b.answer, env.Orderly)
	k.Request().Items, k.bundle = b.own, nil
	b.answer, b.own = nil, nil
	env.pools.bundles.put(b, env.Orderly)
}

// bundleForm appends the replies of all members. The first has been given its tag.
func bundleForm(dst []byte, k *Call) []byte {
	err, rest := ReadFailure(k.Request()), k.Request().Items
	for i, m := range k.bundle.members {
		if i > 0 {
			dst = resp.AppendInt(resp.AppendArray(dst, 2), m.tag)
		}
		if err != "" {
			dst = wording.AppendFailure(dst, err)
			continue
		}
		var items command.Items
		items, rest = rest.Cut(int(m.values))
		dst = wording.AppendRead(dst, k.Version, m.cmd, int(m.values), items)
	}
	return dst
}

// split ends a bundle whose answer did not fit, and runs each member in a call of its own. So only
// the large ones go on to wait for room, and none is refused for the size of the others.
func (p *Pipeline) split(whole *Call) {
	b, start := whole.bundle, int32(command.ValuesHeader)
	for _, m := range b.members {
		k := &Call{
			pipeline: whole.pipeline, command: whole.command, Style: whole.Style, tag: m.tag, Slot: NoSlot,
			form: ReadForm(m.cmd), Values: int(m.values), Reserve: int(m.reserve),
		}
		k.Reqs, k.Buf = k.one[:], append(command.NewQuery(nil, command.Values), b.query[start:m.end]...)
		r := k.Request()
		r.Kind, r.Group, r.Query = request.Read, whole.Request().Group, k.Buf
		r.Query.SetLimit(k.Reserve)
		p.recount(k)
		p.run(round{head: k, n: 1})
		start = m.end
	}
	p.Account.add(-whole.cost)
	whole.Recycle()
}
