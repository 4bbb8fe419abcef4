package sim

import (
	"fmt"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
)

// twins are two more replicas of a group, which apply its committed log. One is loaded from a snapshot of itself again and again, so all
// that a snapshot does not hold, such as the shapes of its trees, differs from the other's. Each entry must do and cost the same in both.
type twins struct {
	s              *sim
	kept, reloaded *machine.Machine
}

// reloadEvery is the mean number of entries between two loads.
const reloadEvery = 24

func newTwins(s *sim, origin snapshot) *twins {
	start := func() *machine.Machine {
		return &machine.Machine{KV: origin.load(kv.Heap, 0), Members: origin.Members, Applied: message.EntryID{Term: origin.Term, Index: origin.Index}}
	}
	return &twins{s, start(), start()}
}

func (t *twins) apply(e *raftpb.Entry) {
	if xxh3.Hash(e.Data)%reloadEvery == 0 && len(e.Data) > 0 { // not by the run's dice, so that it plays the same without twins
		t.reload()
	}
	kept, reloaded := deedOf(t.kept, e), deedOf(t.reloaded, e)
	if kept != reloaded {
		t.s.fail("one-state", "entry %d of group %d does\n%s\nand after a snapshot has been loaded\n%s", e.GetIndex(), t.kept.KV.Entry().Group, kept, reloaded)
	}
}

func (t *twins) reload() {
	t.s.mark("twin.reloaded")
	old := t.reloaded.KV
	source, loader := old.Snapshot(), kv.NewLoader(old.Entry().Group, kv.Heap, t.reloaded.Applied.Index)
	var chunk []byte
	for last := false; !last; {
		chunk, last = source.Next(chunk[:0])
		_ = loader.Load(chunk) // Finish tells of it
	}
	state, err := loader.Finish()
	if err != nil {
		t.s.fail("one-state", "a snapshot of group %d does not load: %v", old.Entry().Group, err)
	}
	t.reloaded = &machine.Machine{KV: state, Members: t.reloaded.Members, Applied: t.reloaded.Applied}
}

// deedOf applies e, and describes its replies, its meters and the state that it leaves.
func deedOf(m *machine.Machine, e *raftpb.Entry) string {
	res := m.Apply(e)
	if res.Bytes == 0 {
		return ""
	}
	text := fmt.Appendf(nil, "digest %x, metered %d, room %d, differs %v", m.KV.Digest(), res.Work.Metered, m.KV.RoomForItems(), res.Differs)
	for _, o := range res.Outcomes {
		text = fmt.Appendf(text, "; %v %x", o, xxh3.Hash(m.KV.Response(o)))
		if o.Position.Index == e.GetIndex() { // no snapshot holds the transcript of an earlier entry, which a resend may ask for
			text = fmt.Appendf(text, " %x", xxh3.Hash(m.KV.Transcript(o)))
		}
	}
	return string(text)
}
