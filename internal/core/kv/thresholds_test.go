package kv

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func txnOf(steps ...command.Step) command.Write {
	w := command.NewTxn(nil, command.ReplyFlag)
	for _, step := range steps {
		w = w.With(step)
	}
	return w
}

func ifEqual(key []byte, value string) command.Step {
	return command.Step{Op: command.IfEqual, Key: key, Value: []byte(value)}
}

func (d *driver) lack(short room.Shortage) { d.begin(Stamp{Short: short, Level: cluster.NewestLevel}) }

func drawSaleTxn(t *rapid.T) command.Write {
	key := func() []byte { return seat(pick(t, "key", 0, 1)) }
	var steps []command.Step
	for range pick(t, "tests", 0, 1, 1, 2) {
		test := ifEqual(key(), pick(t, "value", "a", "bb"))
		test.Op = pick(t, "test", command.IfEqual, command.IfPresent, command.IfAbsent)
		steps = append(steps, test)
	}
	for range pick(t, "effects", 1, 2) {
		steps = append(steps, pick(t, "effect", del(key()), set(key(), []byte(pick(t, "value", "a", "bb")), pick[int64](t, "ttl", 0, 500))))
	}
	return txnOf(steps...)
}

func TestAWriteThatWasRefusedIsNeverExecuted(t *testing.T) {
	type request struct {
		id      outcome.ID
		write   command.Write
		refused bool
	}
	rapid.Check(t, func(t *rapid.T) {
		d := newDriver(Heap)
		d.lack(0)
		var requests []*request
		send := func(r *request, w command.Write, short room.Shortage) {
			d.lack(short)
			o, _ := d.Apply(r.id, w, 0)
			if r.refused && o.Status != outcome.NotApplied {
				t.Fatalf("%v was refused, and now has %+v", r.id, o)
			}
			r.refused = o.Status == outcome.NotApplied
		}
		anyShortage := func(t *rapid.T) room.Shortage {
			return pick(t, "shortage", 0, room.Outcomes, room.Outcomes|room.Reserve)
		}
		add := func(w command.Write) *request {
			requests = append(requests, &request{id: outcome.NewID(d.Time(), 1, uint64(len(requests))<<2), write: w})
			return requests[len(requests)-1]
		}
		plain := func(w command.Write) value.Head {
			d.lack(0)
			o, _ := d.Apply(outcome.NewBriefID(d.Time(), 0, d.Entry().Index<<2), w, 0)
			return o.Result
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) { r := add(drawSaleTxn(t)); send(r, r.write, anyShortage(t)) },
			"multi": func(t *rapid.T) {
				watched := guards(uint64(plain(command.NewWatch(nil, seat(0))).N), seat(0))
				queue := command.Queue(nil).With(command.Queued{Write: drawSaleTxn(t)}).With(command.Queued{Write: drawSaleTxn(t)})
				r := add(command.NewMulti(nil, pick(t, "guards", nil, watched), queue))
				send(r, r.write, anyShortage(t))
			},
			"cancel": func(t *rapid.T) { send(add(drawSaleTxn(t)), command.NewVoid(outcome.Cancelled), anyShortage(t)) },
			"plain":  func(t *rapid.T) { plain(drawSaleTxn(t)) },
			"set": func(t *rapid.T) {
				plain(txnOf(set(seat(pick(t, "key", 0, 1)), []byte(pick(t, "value", "a", "bb")), 0)))
			},
			"wait":   func(*rapid.T) { d.begin(Stamp{Time: d.Time() + 600}) },
			"reload": func(t *rapid.T) { d.reload(t) },
			"": func(*rapid.T) {
				for _, r := range requests {
					send(r, r.write, 0)
				}
			},
		})
	})
}

func TestOnlyConfirmsReleasesAndCancellationsUseTheReserve(t *testing.T) {
	taken, free := seat(0), seat(1)
	cases := map[string]struct {
		write command.Write
		want  Priority
	}{
		"a hold":              {txnOf(command.Step{Op: command.IfAbsent, Key: free}, set(free, nil, 0)), Ordinary},
		"a losing hold":       {txnOf(command.Step{Op: command.IfAbsent, Key: taken}, set(taken, nil, 0)), Ordinary},
		"an overwrite":        {txnOf(set(taken, nil, 0)), Ordinary},
		"a delete of nothing": {txnOf(del(free)), Ordinary},
		"a losing release":    {txnOf(ifEqual(taken, "bob"), del(taken)), Ordinary},
		"a growing confirm":   {txnOf(ifEqual(taken, "ann"), set(taken, []byte("sold"), 0)), Ordinary},
		"a confirm":           {txnOf(ifEqual(taken, "ann"), set(taken, []byte("won"), 0)), Confirms},
		"a cancellation":      {command.NewVoid(outcome.Cancelled), Confirms},
		"a release":           {txnOf(ifEqual(taken, "ann"), del(taken)), Releases},
		"a delete":            {txnOf(del(free), del(taken)), Releases},
		"deletes in a MULTI":  {command.NewMulti(nil, nil, command.Queue(nil).With(queuedWrite(del(free))).With(queuedWrite(del(taken)))), Releases},
	}
	for name, c := range cases {
		for short, minimum := range map[room.Shortage]Priority{room.Outcomes: Confirms, room.Outcomes | room.Reserve: Releases} {
			d := newDriver(Heap)
			d.do(set(taken, []byte("ann"), 0))
			d.lack(short)
			o := d.apply(c.write)
			passes := c.want >= minimum
			equal(t, name+" leaves an outcome", d.Stats().Outcomes == 2, passes)
			equal(t, name+" is refused", o.Reason == outcome.NoRoom, !passes && c.write.Kind() != command.Void)
		}
	}
}

func TestTheMarkForgetsOnlyBriefIDs(t *testing.T) {
	d := newDriver(Heap)
	now := d.Time()
	kept, brief := outcome.NewID(now, 1, 4), outcome.NewBriefID(now, 1, 4)
	w := command.NewMulti(nil, nil, command.Queue(nil).With(queuedRead(seat(0))))
	hasResponse := func(id outcome.ID) bool {
		o, _ := d.Lookup(id, 0)
		return len(d.Response(o)) > 0
	}
	d.Apply(kept, w, 0)
	d.Apply(brief, w, 1)
	before := d.Use()
	d.reload(t)
	equal(t, "the use after a snapshot", d.Use(), before)
	equal(t, "the brief ID has its response", hasResponse(brief), true)

	d.begin(Stamp{Time: now + 3000, Mark: now + 2000})
	d.reload(t)
	equal(t, "the use", d.Use(), room.Use{Kept: before.Kept})
	equal(t, "the other ID has its response", hasResponse(kept), true)
	late, _ := d.Apply(brief, w, 0)
	equal(t, "a late copy", late.Status, outcome.Expired)
}
