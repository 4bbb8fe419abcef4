package machine

import (
	"encoding/hex"
	"os"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// d6876b1 wrote this entry. It has an INCR whose ID was 60.06 s ahead, and that attempt's trace.
const entryWithATrace = "0200000000000000324cbff4a201000000000000000000003c314cbff4a2010000" +
	"01a2f4c036ce74ce806be432a7c04adb07000000010307016e0002" +
	"01a2f4c036ce0000dc7d7f9f4b43c92f00000000"

// expectResendCounts sends the entry's write again, once its ID is valid.
func expectResendCounts(t *testing.T, state *kv.State, sum int64) {
	t.Helper()
	data, _ := hex.DecodeString(entryWithATrace)
	state.Begin(3, 100, kv.Stamp{Time: state.Time() + 1000})
	var got outcome.Outcome
	for id, w := range Entry(data).Writes() {
		got, _ = Of(state).Write(id, w, 0)
	}
	if got.Status != outcome.Committed || got.Result.N != sum {
		t.Errorf("the resend got %+v, want a sum of %d", got, sum)
	}
}

func TestAnOldEntryWithATraceGivesTheSameAnswers(t *testing.T) {
	m := Machine{KV: kv.New(0, kv.Heap, 1)}
	defer m.KV.Close()
	data, _ := hex.DecodeString(entryWithATrace)
	res := m.Apply(&raftpb.Entry{Term: new(uint64(2)), Index: new(uint64(9)), Data: data})
	if res.Writes != 1 || len(res.Outcomes) != 1 || res.Outcomes[0].Status != outcome.Ahead {
		t.Errorf("the entry gave %+v", res)
	}
	expectResendCounts(t, m.KV, 1)
}

// d6876b1 wrote this snapshot after that entry, 19 more like it, and 20 valid INCRs. It has one further outcome.
func TestAnOldSnapshotWithTracesGivesTheSameAnswers(t *testing.T) {
	chunk, err := os.ReadFile("testdata/snapshot-with-traces")
	if err != nil {
		t.Fatal(err)
	}
	loader := kv.NewLoader(0, kv.Heap, 1)
	loader.Load(chunk)
	state, err := loader.Finish()
	if err != nil {
		t.Fatal(err)
	}
	defer state.Close()
	if rows := state.Stats().Outcomes; rows != 41 {
		t.Errorf("it has %d rows, want 21 outcomes and 20 traces", rows)
	}
	expectResendCounts(t, state, 21)
}
