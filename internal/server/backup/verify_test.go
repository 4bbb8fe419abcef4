package backup

import (
	"bytes"
	"context"
	"os"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/server"
)

func TestVerifyPassesOnlyWhatCanBeLoaded(t *testing.T) {
	whole, _ := kv.New(0, kv.Heap, 1).Snapshot().Next(nil)
	for name, chunks := range map[string][][]byte{"whole": {whole}, "without its end": {whole[:len(whole)-1]}, "twice": {whole, whole}} {
		path, err := take(t, func(ctx context.Context, addr, verb string, arg, reply any) error {
			if p, ok := reply.(*server.Piece); ok {
				*p = server.Piece{Chunks: chunks, Last: true}
				return nil
			}
			return twoGroups("good")(ctx, addr, verb, arg, reply)
		})
		if err != nil {
			t.Fatal(err)
		}
		data, _ := os.ReadFile(path)
		if _, err := Verify(bytes.NewReader(data)); (err == nil) != (name == "whole") {
			t.Errorf("a state that is there %s, with the right sums: %v", name, err)
		}
	}
}
