package kv

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// RoomForItems returns the bytes that the reads and replies in the current entry's sequences may yet yield.
func (s *State) RoomForItems() int { return s.room }

// TakeRoomForItems takes n of those bytes.
func (s *State) TakeRoomForItems(n int) { s.room -= n }

// KeepTranscript keeps a copy of the transcript of the sequence at a position in the current entry.
func (s *State) KeepTranscript(at outcome.Position, t command.Transcript) {
	s.transcripts.add(transcribed{at, s.stopwatch, s.stopwatch, bytes.Clone(t)})
}

// Transcript returns the answers to the parts of the sequence whose outcome is o.
// It has them for any sequence of the last entry applied, for any that is held, and most likely
// for a recent one, unless that was skipped by snapshot. For all else it returns nil.
// The bytes never change.
func (s *State) Transcript(o outcome.Outcome) command.Transcript {
	i, found := slices.BinarySearchFunc(s.transcripts.list, o.Position, func(t transcribed, at outcome.Position) int {
		return cmp.Or(cmp.Compare(t.at.Term, at.Term), cmp.Compare(t.at.Index, at.Index), cmp.Compare(t.at.Offset, at.Offset))
	})
	if !found {
		return nil
	}
	return s.transcripts.list[i].transcript
}

// HoldTranscripts has each transcript kept for d, whatever its size: by then its origin has it, or has asked again.
// That time is counted by the entries' stamps, and begins anew with each term, until a transcript is 10 s old.
func (s *State) HoldTranscripts(d time.Duration) { s.transcripts.hold = d.Milliseconds() }

// RoomForTranscripts returns how many more bytes of transcripts a leader may cause for now.
func (s *State) RoomForTranscripts() int { return heldTranscripts - s.transcripts.heldBytes }

const (
	heldTranscripts    = 16 << 20            // bytes; it is the leader that keeps to this
	maxTranscripts     = 4 * heldTranscripts // in case it could not, as when it had yet to apply its predecessor's entries
	keptTranscripts    = 4 << 20             // while there are more, those that are no longer held are forgotten
	transcriptLife     = 10_000              // milliseconds
	transcriptOverhead = 64                  // bytes
)

// transcripts are those of the latest sequences, oldest first. Once a later write
// has taken effect a read cannot be made again, so every replica keeps its answer
// for a while, in case the leader's does not arrive. They are in no snapshot.
type transcripts struct {
	list  []transcribed
	bytes int

	hold      int64 // milliseconds
	released  int   // so many at the front are no longer held
	heldBytes int   // of the rest
}

type transcribed struct {
	at         outcome.Position
	made, held int64 // by the stopwatch
	transcript command.Transcript
}

func (t transcribed) size() int { return transcriptOverhead + len(t.transcript) }

func (ts *transcripts) add(t transcribed) {
	ts.list = append(ts.list, t)
	ts.bytes += t.size()
	ts.heldBytes += t.size()
}

// renew holds the held transcripts from now on, since no origin could ask for them during an election.
func (ts *transcripts) renew(now int64) {
	for i := ts.released; i < len(ts.list); i++ {
		ts.list[i].held = now
	}
}

func (ts *transcripts) forget(now int64) {
	for ; ts.released < len(ts.list); ts.released++ {
		t := ts.list[ts.released]
		if now-t.held < ts.hold && now-t.made <= max(transcriptLife, ts.hold) && ts.heldBytes <= maxTranscripts {
			break
		}
		ts.heldBytes -= t.size()
	}
	for ts.released > 0 && (ts.bytes > keptTranscripts || now-ts.list[0].made > transcriptLife) {
		ts.bytes -= ts.list[0].size()
		ts.list[0], ts.list = transcribed{}, ts.list[1:]
		ts.released--
	}
}
