package machine

import (
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

const epoch = 1_800_000_000_000

func TestAWatcherSeesEachChangeOnceAndInOrder(t *testing.T) {
	var got []string
	m := Of(kv.New(0, kv.Heap, 1))
	m.Watcher = func(at outcome.Position, kind effect.Kind, key []byte, k kv.Key) {
		name := map[effect.Kind]string{effect.Put: "put", effect.Append: "append", effect.Delete: "delete", effect.Expire: "expire"}[kind]
		got = append(got, fmt.Sprintf("%d.%d %s %s=%s v%d", at.Index, at.Offset, name, key, k.Value, k.Version))
	}
	apply := func(time int64, steps ...command.Step) {
		index := m.Applied.Index + 1
		e := NewEntry(nil, 1)
		for i, step := range steps {
			id, w := outcome.NewID(epoch, index, uint64(i)<<2), command.NewTxn(nil, command.ReplyOK).With(step)
			e = e.With(id, w).With(id, w) // the second is a copy
		}
		e.SetStamp(kv.Stamp{Time: epoch + time, Level: cluster.NewestLevel})
		m.Apply(&raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: e})
	}
	step := func(op command.Op, key string, ttl int64) command.Step {
		return command.Step{Op: op, Key: []byte(key), Value: []byte("x"), N: ttl}
	}
	apply(0, step(command.Set, "a", 9), step(command.Set, "b", 5), step(command.Set, "c", 9), step(command.Append, "a", 0))
	apply(9, step(command.Delete, "a", 0), step(command.Set, "b", 0))
	apply(20, step(command.Delete, "b", 0))
	want := []string{
		"1.0 put a=x v1", "1.2 put b=x v2", "1.4 put c=x v3", "1.6 append a=xx v4",
		"2.0 expire b= v2", "2.0 expire c= v3", "2.0 expire a= v4", "2.2 put b=x v5", "3.0 delete b= v5",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q,\nwant %q", got, want)
	}
}
