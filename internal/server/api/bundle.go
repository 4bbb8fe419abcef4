package api

import (
	"math/bits"
	"sync"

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
	maxBundleAnswer = 128 * minGuess

	memberCost = 32
)

// A bundle is the reads that share a call, in the order of their keys in its query.
type bundle struct {
	members []member
	query   command.Query
	answer  *command.Items // from answerPools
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

var (
	bundlePool = sync.Pool{New: func() any { return new(bundle) }}

	// answerPools[i] keeps buffers of minGuess << i bytes.
	answerPools [8]sync.Pool
)

// openReads is the reads in a connection's batch that others may join.
type openReads struct {
	byGroup []openRead
	groups  []cluster.GroupID // that have one
}

type openRead struct {
	call *call
	cmd  *syntax.Command
}

const openReadCost = 20

// startValuesRead starts a read of the values of some keys of one slot.
func (c *conn) startValuesRead(cmd *syntax.Command, slot int, keys [][]byte, f form) {
	g := c.groupOf(slot)
	if c.open.byGroup != nil && c.join(c.open.byGroup[g], cmd, keys) {
		c.sampleJoined(g, keys)
		return
	}
	k := c.newRead(slot, keys, nil, f)
	r := k.request()
	c.start(k)
	running := len(c.batch) > 0 && c.batch[len(c.batch)-1] == r // and not shed or dismissed
	if c.tagged && running && k.work > 0 {
		c.openToOthers(g, openRead{k, cmd})
	}
}

func (p *pipeline) openToOthers(g cluster.GroupID, read openRead) {
	o := &p.open
	if o.byGroup == nil {
		o.byGroup = make([]openRead, p.env.groups)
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
func (c *conn) join(first openRead, cmd *syntax.Command, keys [][]byte) bool {
	k := first.call
	if k == nil || k.version != c.version {
		return false
	}
	r, want := k.request(), len(keys)*int(c.guess)
	fits := k.reserve+want <= maxBundleAnswer && len(r.Query)+sizeOf(keys) <= maxBundleQuery
	if !fits || !c.account.budget.within(forSpeed) || c.overfull || c.intake.decide(c.now, r, 0) != take {
		return false
	}
	if k.bundle == nil {
		c.beginBundle(k, first.cmd)
	}
	b, reserve := k.bundle, c.claimAnswer(want)
	b.query = withKeys(b.query, keys)
	c.lastTag++
	b.members = append(b.members, member{c.lastTag, cmd, int32(len(keys)), int32(reserve), int32(len(b.query))})

	work := flow.ReadCost(command.ValuesHeader + len(b.query) - len(r.Query))
	k.work += int32(work)
	c.loads[r.Group].work += int32(work)
	c.intake.outstanding += work

	r.Query, r.Joined = b.query, r.Joined+1
	k.values, k.reserve = k.values+len(keys), k.reserve+reserve
	k.kept = int(r.Joined)*callCost + cap(r.Items) + cap(b.query) + cap(b.members)*memberCost
	c.recount(k)
	c.account.claimed = 0
	c.calls++
	c.mostCalls = max(c.mostCalls, c.calls)
	return true
}

// beginBundle makes the read k, whose command is cmd, the first member of a bundle.
func (p *pipeline) beginBundle(k *call, cmd *syntax.Command) {
	if k.overcommitted > 0 {
		p.endOvercommit(k)
	}
	b := bundlePool.Get().(*bundle)
	b.query = append(b.query[:0], k.request().Query...)
	b.members = append(b.members[:0], member{k.tag, cmd, int32(k.values), int32(k.reserve), int32(len(b.query))})
	k.bundle, k.form = b, bundleForm
	prefetch.Room(b.query)
	prefetch.Room(b.members)
}

// closeBundle limits the answer to k's bundle, if it has one, and gives it a buffer that is no larger than the reserve.
func (k *call) closeBundle() {
	b, r := k.bundle, k.request()
	if b == nil {
		return
	}
	r.Query.SetLimit(k.reserve)
	class := answerClass(k.reserve)
	b.answer, _ = answerPools[class].Get().(*command.Items)
	if b.answer == nil {
		b.answer = new(make(command.Items, 0, minGuess<<class))
	}
	b.own, r.Items = r.Items, *b.answer
}

func answerClass(size int) int { return bits.Len(uint(size/minGuess)) - 1 }

// endBundle gives back what k's bundle holds.
func (k *call) endBundle() {
	b := k.bundle
	answerPools[answerClass(cap(*b.answer))].Put(b.answer)
	k.request().Items, k.bundle = b.own, nil
	b.answer, b.own = nil, nil
	bundlePool.Put(b)
}

// bundleForm appends the replies of all members. The first has been given its tag.
func bundleForm(dst []byte, k *call) []byte {
	err, rest := readFailure(k.request()), k.request().Items
	for i, m := range k.bundle.members {
		if i > 0 {
			dst = resp.AppendInt(resp.AppendArray(dst, 2), m.tag)
		}
		if err != "" {
			dst = appendFailure(dst, err)
			continue
		}
		var items command.Items
		items, rest = rest.Cut(int(m.values))
		dst = appendRead(dst, k.version, m.cmd, int(m.values), items)
	}
	return dst
}

// split ends a bundle whose answer did not fit, and runs each member in a call of its own. So only
// the large ones go on to wait for room, and none is refused for the size of the others.
func (p *pipeline) split(whole *call) {
	b, start := whole.bundle, int32(command.ValuesHeader)
	for _, m := range b.members {
		k := &call{
			pipeline: whole.pipeline, command: whole.command, version: whole.version, tag: m.tag, slot: noSlot,
			form: readForm(m.cmd), values: int(m.values), reserve: int(m.reserve),
		}
		k.reqs, k.buf = k.one[:], append(command.NewQuery(nil, command.Values), b.query[start:m.end]...)
		r := k.request()
		r.Kind, r.Group, r.Query = request.Read, whole.request().Group, k.buf
		r.Query.SetLimit(k.reserve)
		p.recount(k)
		p.run(round{head: k, n: 1})
		start = m.end
	}
	p.account.add(-whole.cost)
	whole.recycle()
}
