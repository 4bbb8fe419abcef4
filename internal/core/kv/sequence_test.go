package kv

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func writing(steps ...command.Step) command.Part {
	w := command.NewTxn(nil, command.ReplySum)
	for _, step := range steps {
		w = w.With(step)
	}
	return command.Part{Write: w}
}

func reading(key []byte) command.Part {
	return command.Part{Query: command.NewQuery(nil, command.Values).With(key)}
}

func sequenceOf(parts ...command.Part) command.Write {
	w := command.NewSequence(nil)
	for _, p := range parts {
		w = w.WithPart(p)
	}
	return w
}

func (d *driver) newID() outcome.ID {
	d.serial++
	return outcome.NewID(d.Time(), 0, d.serial<<20)
}

func TestASequenceIsPerformedInOrderAndOnce(t *testing.T) {
	d := newDriver(Heap)
	id, named, void := d.newID(), writing(set(seat(1), []byte("bob"), 0)), command.Part{Write: command.NewVoid(outcome.Cancelled)}
	named.ID = d.newID()
	void.ID = named.ID
	w := sequenceOf(writing(set(seat(1), []byte("ann"), 500)), reading(seat(1)), void, named, reading(seat(1)))
	equal(t, "valid", w.Valid(), true)

	for range 2 {
		o, _ := d.Apply(id, w, 10)
		equal(t, "parts performed", o.Result.N, 5)
		first, rest := d.Transcript(o).CutOutcome()
		equal(t, "position", first.Position, outcome.Position{Group: group, Term: 1, Index: 1, Offset: 11})
		recorded, _ := d.Lookup(command.PartID(id, 0), 0)
		equal(t, "recorded outcome", recorded, first)
		before, rest := rest.CutItems()
		equal(t, "time to live", slices.Collect(before.All())[0].TTL, 500)
		_, rest = rest.CutOutcome()
		cancelled, rest := rest.CutOutcome()
		equal(t, "the cancelled write", cancelled, outcome.Refusal(outcome.Cancelled))
		after, rest := rest.CutItems()
		equal(t, "the second read", string(after), string(before))
		equal(t, "bytes left", len(rest), 0)

		d.begin(Stamp{})
		d.do(del(seat(1)))
	}
}

func TestTheReadsOfAnEntryShareItsRoom(t *testing.T) {
	d := newDriver(Heap)
	d.do(set(seat(1), make([]byte, command.MaxItems/4), 0))
	w := sequenceOf(reading(seat(1)), reading(seat(1)), writing(command.Step{Op: command.Add, Key: seat(2), N: 1}))
	for _, want := range []int64{3, 1, 0} {
		o, _ := d.Apply(d.newID(), w, 0)
		equal(t, "parts performed", o.Result.N, want)
	}
	equal(t, "count", string(get(d.State, seat(2)).Value), "1")
}

func TestTranscriptsAreForgottenBySizeAndByAge(t *testing.T) {
	d := newDriver(Heap)
	value := bytes.Repeat([]byte("x"), command.MaxItems/2)
	d.do(set(seat(1), value, 0))
	var outcomes []outcome.Outcome
	for range 2 * keptTranscripts / len(value) {
		d.begin(Stamp{})
		o, _ := d.Apply(d.newID(), sequenceOf(reading(seat(1))), 0)
		outcomes = append(outcomes, o)
	}
	kept := func(i int) bool { return d.Transcript(outcomes[i]) != nil }
	equal(t, "an early one is kept", kept(len(outcomes)/2-1), false)
	equal(t, "a late one is kept", kept(len(outcomes)/2+1), true)
	d.begin(Stamp{Time: epoch + transcriptLife + 1})
	equal(t, "the last is kept", kept(len(outcomes)-1), false)
	equal(t, "bytes", d.transcripts.bytes, 0)
}

func TestATranscriptIsHeldWhateverItsSizeAndThroughAnElection(t *testing.T) {
	d := newDriver(Heap)
	d.HoldTranscripts(time.Second)
	value := bytes.Repeat([]byte("x"), command.MaxItems/2)
	d.do(set(seat(1), value, 0))
	first, _ := d.Apply(d.newID(), sequenceOf(reading(seat(1))), 0)
	for d.RoomForTranscripts() > 0 {
		d.begin(Stamp{})
		d.Apply(d.newID(), sequenceOf(reading(seat(1))), 0)
	}
	d.Begin(1, d.index+1, Stamp{Time: epoch + 999})
	d.Begin(2, d.index+2, Stamp{Time: epoch + 5000})
	d.Begin(2, d.index+3, Stamp{Time: epoch + 5999})
	equal(t, "the first is held", d.Transcript(first) != nil, true)
	d.Begin(2, d.index+4, Stamp{Time: epoch + 6000})
	equal(t, "it is held for longer", d.Transcript(first) != nil, false)
	equal(t, "room", d.RoomForTranscripts(), heldTranscripts)
}

func TestMalformedSequencesAreNotValid(t *testing.T) {
	named := writing(del(seat(1)))
	named.ID = outcome.NewID(epoch, 1, 1)
	w := sequenceOf(reading(seat(1)), named, writing(del(seat(2))))
	for n := range w {
		equal(t, "valid when cut short", w[:n].Valid(), false)
	}
	for _, p := range []command.Part{
		{}, {Write: w}, {Write: command.NewChange(command.Remove, 1)}, {Query: command.NewQuery(nil, command.Size)},
	} {
		equal(t, "valid with a part of the wrong kind", sequenceOf(p).Valid(), false)
	}
	equal(t, "valid when too long", sequenceOf(slices.Repeat([]command.Part{named}, command.MaxParts+1)...).Valid(), false)
}

func TestASequenceStopsAtAnIDThatIsAhead(t *testing.T) {
	d := newDriver(Heap)
	early := writing(set(seat(1), []byte("ann"), 0))
	early.ID = outcome.NewID(d.Time()+outcome.MaxLead.Milliseconds()+1, 0, 1)
	o, _ := d.Apply(d.newID(), sequenceOf(reading(seat(1)), early, writing(set(seat(1), []byte("bob"), 0))), 0)
	equal(t, "parts performed", o.Result.N, 1)
}

func TestLongRepliesOfWritesUseTheEntrysRoom(t *testing.T) {
	d := newDriver(Heap)
	var parts []command.Part
	for i := range 4 {
		d.do(set(seat(i), make([]byte, command.MaxItems/2), 0))
		const getDel = 8
		parts = append(parts, command.Part{Write: command.AppendCall([]byte{byte(command.General)}, getDel, 0, 1, 1, [][]byte{seat(i)})})
	}
	o, _ := d.Apply(d.newID(), sequenceOf(parts...), 0)
	equal(t, "parts performed", o.Result.N, 2)
}
