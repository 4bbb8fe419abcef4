package goredis

import (
	"net"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/network/resp"
)

type sink struct {
	net.Conn
	got []byte
}

func (s *sink) Close() error { return nil }

func (s *sink) Write(p []byte) (int, error) {
	s.got = append(s.got, p...)
	return len(p), nil
}

func TestACommandWithoutAnIDIsNeverSentWhole(t *testing.T) {
	bare := resp.AppendBulks(nil, []string{"incr", "k"})
	allowed := resp.AppendBulks(resp.AppendBulks(nil, []string{"MULTI"}), []string{"once", "id", "set", "", string(bare)})
	for size := 1; size <= len(allowed)+len(bare); size++ {
		var s sink
		c := guard(&s)
		send := func(b []byte) error {
			for piece := range slices.Chunk(b, size) {
				if _, err := c.Write(piece); err != nil {
					return err
				}
			}
			return nil
		}
		if err := send(allowed); err != nil || string(s.got) != string(allowed) {
			t.Fatalf("in pieces of %d: sent %q: %v", size, s.got, err)
		}
		if err := send(bare); err != ErrUnguarded || len(s.got) >= len(allowed)+len(bare) {
			t.Fatalf("in pieces of %d: sent %q: %v", size, s.got, err)
		}
	}
}
