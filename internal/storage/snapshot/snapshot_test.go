package snapshot

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

var (
	testMeta = disk.SnapshotMeta{Group: cluster.PlacementGroup, Replica: 3, Term: 4, Index: 500, Members: cluster.Members{
		Epoch: 40, Term: 2, List: []cluster.Member{{Replica: 3, Node: 7}, {Replica: 40, Node: 9, Learner: true}},
	}}
	testChunks = []string{"seat 1", "seat 2", "the outcomes"}
)

func encode(t testing.TB, meta disk.SnapshotMeta, chunks []string) []byte {
	var buf bytes.Buffer
	w := NewWriter(&buf, meta)
	for _, c := range chunks {
		w.Write([]byte(c))
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return buf.Bytes()
}

func decode(from io.Reader) (meta disk.SnapshotMeta, chunks []string, err error) {
	r, err := NewReader(from)
	if err != nil {
		return meta, nil, err
	}
	for {
		chunk, err := r.Next()
		if err == io.EOF {
			return r.Meta, chunks, nil
		} else if err != nil {
			return r.Meta, chunks, err
		}
		chunks = append(chunks, string(chunk))
	}
}

func TestSnapshotsFollowOneAnotherInAStream(t *testing.T) {
	stream := bytes.NewReader(bytes.Repeat(encode(t, testMeta, testChunks), 2))
	for range 2 {
		meta, chunks, err := decode(stream)
		if err != nil || !reflect.DeepEqual(meta, testMeta) || !slices.Equal(chunks, testChunks) {
			t.Fatalf("got %+v %q, %v", meta, chunks, err)
		}
	}
}

func TestVersion1IsStillRead(t *testing.T) {
	var buf bytes.Buffer
	w := &Writer{w: &buf}
	w.summed(le.AppendUint32([]byte(magic), 1))
	w.frame(slices.Delete(appendMeta(nil, testMeta), 34, 42))
	w.Close()

	want := testMeta
	want.Members.Term = 0
	if meta, _, err := decode(&buf); err != nil || !reflect.DeepEqual(meta, want) {
		t.Fatalf("got %+v, %v", meta, err)
	}
}

func TestEveryFlipAndCutIsDamage(t *testing.T) {
	good := encode(t, testMeta, testChunks)
	check := func(what string, at int, b []byte) {
		if _, chunks, err := decode(bytes.NewReader(b)); !errors.Is(err, ErrDamaged) || !slices.Equal(chunks, testChunks[:len(chunks)]) {
			t.Fatalf("%s at byte %d: got %q, %v", what, at, chunks, err)
		}
	}
	for at := range good {
		check("cut", at, good[:at])
		for bit := range 8 {
			b := bytes.Clone(good)
			b[at] ^= 1 << bit
			check("flip", at, b)
		}
	}
	second := bytes.Index(good, []byte("seat 2")) - 4
	check("frame dropped", second, slices.Delete(bytes.Clone(good), second, second+4+len("seat 2")+8))
}

func TestEmptyChunkCannotEndASnapshotEarly(t *testing.T) {
	if w := NewWriter(io.Discard, testMeta); w.Write(nil) == nil || w.Close() == nil {
		t.Fatal("an empty chunk was accepted")
	}
}

func FuzzReader(f *testing.F) {
	f.Add(encode(f, testMeta, testChunks))
	f.Add(encode(f, disk.SnapshotMeta{}, nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if meta, chunks, err := decode(bytes.NewReader(b)); err == nil && !bytes.HasPrefix(b, encode(t, meta, chunks)) {
			t.Fatalf("accepted what no writer made: %+v %q", meta, chunks)
		}
		for version := range uint32(Version) {
			parseMeta(b, version+1) // which the checksums would otherwise keep from the fuzzer
		}
	})
}

func TestMetaKeepsASwap(t *testing.T) {
	want := testMeta
	want.Members.List = []cluster.Member{{Replica: 1, Node: 1}, {Replica: 3, Node: 7}, {Replica: 30, Node: 8}, {Replica: 35, Node: 9, Learner: true}}
	want.Members.Swap = cluster.Swap{In: 30, Out: 1}
	if got, err := parseMeta(appendMeta(nil, want), Version); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}
