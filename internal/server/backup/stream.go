package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

// Verify reads a backup to its end, and fails if any byte is wrong, missing or extra, or if a node could not load a group.
// It holds one whole group in memory at a time.
func Verify(in io.Reader) (Summary, error) {
	s, err := newScanner(in)
	for err == nil && s.next < s.Groups {
		var state *kv.State
		state, err = s.load()
		if err == nil {
			state.Close()
		}
	}
	return s.Summary, err
}

// RestoreStream is [File.Restore] for a backup that can be read only once. It holds a few
// groups in memory. Damage is found only on the way, but before any node has written anything.
// It stops if accept fails, which is given the header at the start, and again if the groups turn out to be apart.
func RestoreStream(ctx context.Context, ask Ask, in io.Reader, req server.InitRequest, accept func(Header) error, progress Progress) (Summary, *server.FoundingPlan, error) {
	s, err := newScanner(in)
	if err != nil {
		return s.Summary, nil, fmt.Errorf("the input is not a usable backup: %w", err)
	}
	if err := accept(s.Header); err != nil {
		return s.Summary, nil, err
	}
	read := func(cluster.GroupID) (io.ReaderAt, error) {
		var copied bytes.Buffer
		apart := s.Apart
		if err := s.group(&copied); err != nil {
			return nil, fmt.Errorf("the input is not a usable backup: %w", err)
		}
		if s.Apart != apart {
			if err := accept(s.Header); err != nil {
				return nil, err
			}
		}
		return bytes.NewReader(copied.Bytes()), nil
	}
	c, err := restore(ctx, ask, s.Header, req, read, progress)
	return s.Summary, c, err
}
