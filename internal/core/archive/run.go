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

// Replay applies the entries of r that m lacks, up to the index end. It returns the number of writes in them.
func (r Run) Replay(m *machine.Machine, end uint64) (writes int, err error) {
	if r.Last.Index <= m.Applied.Index {
		return 0, nil
	}
	at := r.After
	for data := r.Data; len(data) > 0 && m.Applied.Index < end; {
		if len(data) < EntryHead || uint64(len(data)-EntryHead) < uint64(le.Uint32(data[9:])) {
			return writes, errors.New("an entry is cut short")
		}
		size := EntryHead + int(le.Uint32(data[9:]))
		next := message.EntryID{Term: le.Uint64(data), Index: at.Index + 1}
		if next.Index > m.Applied.Index {
			if at != m.Applied {
				return writes, fmt.Errorf("group %d is at entry %+v, and the next follows %+v", r.Group, m.Applied, at)
			}
			writes += m.Apply(&raftpb.Entry{Term: &next.Term, Index: &next.Index, Type: raftpb.EntryType(data[8]).Enum(), Data: data[EntryHead:size:size]}).Writes
		}
		at, data = next, data[size:]
	}
	return writes, nil
}
