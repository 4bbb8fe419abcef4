package sim

import (
	"iter"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// A port is the server's end of a connection, and its pipeline's [front.Driver]. Its reader is a coroutine.
type port struct {
	front.Pipeline
	door   *door
	client *stream

	input    front.Lookahead // what has arrived, and is unread
	date     time.Duration   // of the input that is being executed
	unread   time.Duration   // for how long the latest input has waited for a processor, where that is simulated
	hungUp   time.Duration   // when its client did, by the clock of leases; or 0
	closed   bool            // the end of the input has arrived
	closedAt time.Duration   // when it did, after a hang-up
	firstRun time.Duration   // when its first write was executed
	parked   time.Duration   // when a command was first seen to wait for a key

	resume   func() (struct{}, bool)
	stop     func()
	yield    func(struct{}) bool
	readDone bool
	woken    bool
	ended    bool
}

func (d *door) accept(client *stream, id int64) *port {
	pt := &port{door: d, client: client}
	pt.SetUp(&d.Shared, pt, id, "gateway")
	pt.Command = new(front.Label)
	d.Budget.Conns.Add(1)
	if client.tagged {
		pt.Version = resp.V3
		pt.BeginTags(0)
	}
	pt.resume, pt.stop = iter.Pull(pt.read)
	pt.tick()
	return pt
}

func (pt *port) sim() *sim { return pt.door.p.n.s }

func (pt *port) tick() {
	if !pt.ended {
		pt.Wake()
		pt.sim().after(lease.Beat, pt.tick)
	}
}

func (pt *port) arrive(piece []byte) {
	for now := pt.door.leaseNow(); len(piece) > 0; {
		n := copy(pt.input.Room(now), piece)
		pt.input.Add(n, now)
		piece = piece[n:]
	}
	pt.Wake()
}

// Wake implements [front.Driver].
func (pt *port) Wake() {
	if s := pt.sim(); !pt.woken {
		pt.woken = true
		s.after(s.between(time.Microsecond, s.pace), pt.turn)
	}
}

// WakeNow implements [front.Driver].
func (pt *port) WakeNow() { pt.Wake() }

// turn lets the reader look whether it can go on, and then does the writer's part.
func (pt *port) turn() {
	d := pt.door
	pt.woken = false
	switch {
	case pt.ended:
		return
	case !d.alive():
		pt.ended = true
		pt.stop()
		pt.client.lose()
		return
	case d.p.paused:
		d.paused = true
		return
	}
	if d.noteViews() {
		d.Adopt(d.latest)
	}
	if d.proxy != nil {
		d.proxy.beat()
	}
	if pt.closed {
		pt.InterruptWaiters()
	}
	pt.resume()
	pt.advance()
	if pt.parked == 0 && pt.Waits().Parked {
		pt.parked = pt.sim().now
	}
	if pt.Out.Waiting() && !pt.Out.IsSending() {
		replies, _ := pt.TakeOutput()
		pt.client.deliver(slices.Clone(replies), func(taken bool) {
			pt.Broken = pt.Broken || !taken
			pt.OutputSent()
			pt.Wake()
		})
	}
	if pt.readDone && pt.Owed() == 0 && pt.Out.Unsent() == 0 {
		pt.ended = true
		pt.End(d.now(), pt.client.gaveUp)
		d.Budget.Conns.Add(-1)
	}
}

func (pt *port) advance() {
	pt.Advance(pt.door.now(), pt.readDone)
	pt.Post(0)
	if pt.Waits().Deferred > 0 {
		pt.sim().mark("front.deferred")
	}
}

// A stopped reader unwinds by a panic with this.
type stopped struct{}

func (pt *port) sleep() {
	if !pt.yield(struct{}{}) {
		panic(stopped{})
	}
}

func (pt *port) read(yield func(struct{}) bool) {
	defer func() {
		if r := recover(); r != nil && r != (stopped{}) {
			panic(r)
		}
	}()
	pt.yield = yield
	parser, size := resp.Parser{MaxArgs: command.MaxWords, MaxBytes: command.MaxBytes}, pick(pt.sim().rand, 64, 1<<10, 64<<10)
	var unparsed []byte
	for !pt.Broken && (pt.input.Len() > 0 || !pt.closed) {
		if pt.input.Len() == 0 {
			pt.sleep()
			continue
		}
		piece := make([]byte, size)
		n, date := pt.input.Read(piece)
		pt.date, unparsed = date, append(unparsed, piece[:n]...)
		pt.BeginInput(pt.door.now(), pt.door.leaseNow()-date, pt.unread)
		unparsed = pt.executeAll(&parser, unparsed)
		pt.advance()
		pt.InputDone(pt.input.Len() > 0, len(unparsed) > 0)
	}
	pt.readDone = true
	pt.DropUpcoming()
}

func (pt *port) executeAll(parser *resp.Parser, input []byte) (rest []byte) {
	for !pt.Broken {
		if !pt.HasRoom() {
			pt.sim().mark("front.full")
			pt.Await(pt.HasRoom)
		}
		args, n, err := parser.Next(nil, input)
		if err == nil && n > 0 {
			err = pt.execute(args)
		}
		if err != nil {
			pt.sim().fail("commands", "%q: %v", args, err)
		}
		if n == 0 {
			break
		}
		input = input[n:]
	}
	return input
}

func (pt *port) execute(args [][]byte) (err error) {
	pt.AwaitWaiters()
	if err := pt.Claim(front.CallCost+front.SizeOf(args), front.ForCommands); err != nil {
		return err
	}
	a, form := front.Attempt{Once: syntax.Is(args[0], "once")}, front.Form(front.PlainForm)
	if a.Once || syntax.Is(args[0], "req") {
		a.ID, err = syntax.ParseID(args[1])
		args, form = args[2:], front.VerdictForm
	}
	cmd := syntax.Named(args[0])
	switch {
	case err != nil:
	case pt.client.batch.pushed != nil:
		pt.Version = resp.V3
		in := front.InChannel
		if syntax.Is(args[0], "psubscribe") {
			in = front.InPattern
		}
		if pt.Subscribe(in, nil, args[1:]) != nil {
			pt.ReplyFailure("ERR")
			pt.HangUp()
		}
	case cmd == nil: // as a command of many slots does
		pt.Barrier()
		pt.Reply(wording.AppendOK)
	case cmd.Items == command.Values:
		pt.StartValuesRead(cmd, cluster.Slot(args[1]), args[1:], front.ReadForm(cmd))
	case cmd.Reads:
		var q command.Query
		q, err = cmd.Query(nil, args)
		slot, _ := syntax.SlotOfQuery(q)
		k := pt.NewEvaluatedRead(slot, q, front.ReadForm(cmd))
		k.Blocks(cmd, args)
		pt.Start(k)
	default:
		k := pt.NewCall(front.SizeOf(args), form)
		k.Reserve = pt.ClaimReply(0, 1)
		k.Request().ResponseRoom = int32(k.Reserve)
		k.Buf, err = cmd.Write(k.Buf, args)
		k.Slot, _ = syntax.SlotOfWrite(k.Buf)
		k.Blocks(cmd, args)
		if pt.firstRun == 0 {
			pt.firstRun = pt.sim().now
		}
		pt.StartWrite(k, a)
	}
	return err
}

// Await implements [front.Driver].
func (pt *port) Await(done func() bool) {
	pt.ReaderWaits = true
	for pt.advance(); !done(); pt.advance() {
		if pt.Waits().Credit {
			pt.sim().mark("front.no-credit")
		}
		pt.sleep()
	}
	pt.ReaderWaits = false
}

// HangUp implements [front.Driver].
func (pt *port) HangUp() {
	pt.Broken, pt.closed = true, true
	pt.client.lose()
	pt.Wake()
}

// Poll implements [front.Driver].
func (pt *port) Poll(done func() bool) {
	pt.sim().mark("front.twin-awaited")
	pt.Await(func() bool {
		pt.sim().after(timeout/20, pt.Wake)
		return done()
	})
}

// Lease implements [front.Driver].
func (pt *port) Lease() lease.Lease { return lease.Lease{Sent: pt.date, Client: pt} }

// Present implements [front.Driver].
func (pt *port) Present() (lease.Lease, bool) {
	return lease.Lease{Sent: pt.door.leaseNow(), Client: pt}, !pt.closed && !pt.Broken
}

// Seen implements [lease.Client]. A client that has hung up is out of sight, even before that shows.
func (pt *port) Seen(_, now time.Duration) time.Duration {
	switch {
	case pt.hungUp == 0:
		return now
	case pt.Broken || now-pt.hungUp > lease.Bound:
		return lease.Past
	}
	return min(pt.hungUp, now)
}

// Unseen implements [front.Driver].
func (pt *port) Unseen() time.Duration {
	now := pt.door.leaseNow()
	return now - pt.Seen(now, now)
}

// Answered implements [front.Driver].
func (pt *port) Answered(_ *front.Label, r *request.Request, _ time.Duration) {
	switch {
	case r.Kind == request.Write:
		pt.client.writes = append(pt.client.writes, begunWrite{r.Group, r.ID})
	case !r.Refused && len(r.Items) == 0:
		pt.sim().mark("front.truncated")
	}
}

// These implement the rest of [front.Driver].

func (pt *port) AwaitSign() bool            { return pt.hungUp == 0 }
func (pt *port) InputIsOver() bool          { return pt.closed }
func (*port) Link() front.LinkState         { return front.LinkState{} }
func (*port) Work(int) bool                 { return false }
func (*port) Grow(buf []byte, n int) []byte { return slices.Grow(buf, n) }
