package archive

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Run is some consecutive applied entries of one group.
type Run struct {
	Group cluster.GroupID
	After message.EntryID // the entry before the first
	Last  message.EntryID
	Data  []byte // for each entry: term:8  type:1  length:4  bytes
}

// EntryHead is the bytes that a Run adds to each entry.
const EntryHead = 13

var le = binary.LittleEndian

// NewRun copies entries, which follow after.
func NewRun(g cluster.GroupID, after message.EntryID, entries []*raftpb.Entry) Run {
	size := 0
	for _, e := range entries {
		size += EntryHead + len(e.Data)
	}
	r := Run{Group: g, After: after, Last: after, Data: make([]byte, 0, size)}
	for _, e := range entries {
		r.Data = append(le.AppendUint64(r.Data, e.GetTerm()), byte(e.GetType()))
		r.Data = append(le.AppendUint32(r.Data, uint32(len(e.Data))), e.Data...)
		r.Last = message.EntryID{Term: e.GetTerm(), Index: e.GetIndex()}
	}
	return r
}

// A Replay is one group's state, as runs are applied to it.
type Replay struct {
	*machine.Machine
	Writes    int    // in the entries so far
	Ambiguous uint64 // the index of the first that was, or 0; see [machine.Result]
}

// Spoiled is the error of a replay that has not come to the state which the cluster had.
type Spoiled struct {
	Group cluster.GroupID
	Sound uint64 // up to this index, nothing speaks against it
	Why   string
}

func (s *Spoiled) Error() string {
	return fmt.Sprintf("the replay of group %d does not give the data that the cluster had: %s", s.Group, s.Why)
}

// Apply applies the entries of r that p lacks, up to the index end. Later ones serve only to check the state.
func (p *Replay) Apply(r Run, end uint64) error {
	if r.Last.Index <= p.Applied.Index {
		return nil
	}
	at := r.After
	for data := r.Data; len(data) > 0; {
		if len(data) < EntryHead || uint64(len(data)-EntryHead) < uint64(le.Uint32(data[9:])) {
			return errors.New("an entry is cut short")
		}
		size := EntryHead + int(le.Uint32(data[9:]))
		next := message.EntryID{Term: le.Uint64(data), Index: at.Index + 1}
		e := &raftpb.Entry{Term: &next.Term, Index: &next.Index, Type: raftpb.EntryType(data[8]).Enum(), Data: data[EntryHead:size:size]}
		switch {
		case next.Index <= p.Applied.Index:
		case p.Applied.Index >= end:
			if p.DiffersFrom(e) {
				return p.spoiled(r.Group, p.Agreed(), otherDigest)
			}
		case at != p.Applied:
			return fmt.Errorf("group %d is at entry %+v, and the next follows %+v", r.Group, p.Applied, at)
		default:
			if err := p.apply(r.Group, e); err != nil {
				return err
			}
		}
		at, data = next, data[size:]
	}
	return nil
}

const otherDigest = "its digest differs from the leader's"

func (p *Replay) apply(g cluster.GroupID, e *raftpb.Entry) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			sound := e.GetIndex() - 1
			if p.KV.Rules().Level >= cluster.DigestLevel {
				sound = p.Agreed()
			}
			err = p.spoiled(g, sound, fmt.Sprint(cause))
		}
	}()
	res := p.Machine.Apply(e)
	p.Writes += res.Writes
	if res.Ambiguous && p.Ambiguous == 0 {
		p.Ambiguous = e.GetIndex()
	}
	if res.Differs {
		return p.spoiled(g, p.Agreed(), otherDigest)
	}
	return nil
}

func (p *Replay) spoiled(g cluster.GroupID, sound uint64, why string) error {
	if p.Ambiguous != 0 {
		sound = min(sound, p.Ambiguous-1)
	}
	return &Spoiled{g, sound, why}
}
