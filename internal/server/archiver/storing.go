package archiver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

func (s *session) storeSegments(ctx context.Context) error {
	w := &writer{store: s.Store, pause: s.pace() / 4, failures: trouble{Logger: s.Logger, what: "storing a segment"}}
	w.tried = func(err error) { s.with(func(*archive.Recorder) { s.stuck = err != nil }) }
	for first := true; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.due:
		case <-time.After(2 * s.Every):
		}
		next := s.seal()
		if next == nil {
			continue
		}
		file, err := next.encode()
		if err != nil {
			return err
		}
		next.runs = nil
		began := time.Now()
		err = w.write(ctx, next.Number, file)
		s.writing = time.Since(began)
		if err != nil {
			return err
		}
		if first {
			if err := w.checkExclusive(ctx, next.Number, file); err != nil {
				return err
			}
			first = false
		}
		hasCut := next.Cut.To == next.Number
		s.with(func(*archive.Recorder) {
			s.stored, s.owns = next, true
			if hasCut {
				s.storedCut = time.Now()
			}
		})
		if hasCut && s.Stored != nil {
			s.Stored(next.Cut)
		}
	}
}

// seal returns nil if there is nothing to store.
func (s *session) seal() *segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-s.due: // this segment answers that too
	default:
	}
	if s.recorder.Bytes() == 0 && !s.recorder.HasCut() {
		return nil
	}
	next := &segment{header: s.stored.header}
	next.Previous, next.Level, next.Settings, next.Layout = s.stored.sum, s.level, s.settings, s.layout
	next.Addrs, next.Sealed, next.Every, next.Keep = s.nodes.all(), s.clock.now(), s.Every, s.Keep
	next.Head, next.runs = s.recorder.Seal()
	if falls(s.stored.Cut, next.Cut) {
		next.Fell = next.Number
	}
	return next
}

// A writer stores segments, one at a time.
type writer struct {
	store    Store
	pause    time.Duration // between attempts
	tried    func(error)   // is told of each
	failures trouble
	took     time.Duration // by the last attempt, beyond what its size explains
}

// persist repeats a request that moves so many bytes, until it succeeds or is refused for good.
// It allows for one megabyte a second, and for a store that is slow to answer, but not for a hang.
func (w *writer) persist(ctx context.Context, bytes int, request func(context.Context) error) error {
	transfer := time.Duration(bytes) * time.Microsecond
	for {
		began := time.Now()
		limited, cancel := context.WithTimeout(ctx, answerTimeout+transfer+2*w.took)
		err := request(limited)
		cancel()
		w.took = min(max(time.Since(began)-transfer, 0), patience)
		w.tried(err)
		if refused := w.failures.note(ctx, err); refused != nil {
			return refused
		}
		if err == nil || !sleep.For(ctx, w.pause) {
			return err
		}
	}
}

// create reports whether the name was free.
func (w *writer) create(ctx context.Context, name string, file []byte) (free bool, err error) {
	err = w.persist(ctx, len(file), func(ctx context.Context) error {
		err := w.store.Create(ctx, name, bytes.NewReader(file), int64(len(file)))
		if errors.Is(err, fs.ErrExist) {
			return nil
		}
		free = err == nil
		return err
	})
	return free, err
}

// write stores segment n. It fails if the name turns out to be another's, or if the segment before has gone. Then
// the name was free only because the store has been emptied, or because another archiver has pruned it, which goes from the oldest on.
func (w *writer) write(ctx context.Context, n uint64, file []byte) error {
	free, err := w.create(ctx, segmentName(n), file)
	if err != nil {
		return err
	}
	if !free { // an attempt that seemed to fail may have stored it
		var there []byte
		err := w.persist(ctx, len(file), func(ctx context.Context) (err error) {
			there, err = readFile(ctx, w.store, segmentName(n))
			_, err = present(err)
			return err
		})
		if err != nil {
			return err
		}
		if !bytes.Equal(there, file) {
			return errTaken
		}
	}
	if n == 1 {
		return nil
	}
	has := false
	err = w.persist(ctx, 0, func(ctx context.Context) (err error) {
		has, err = w.store.Has(ctx, segmentName(n-1))
		return err
	})
	if err == nil && !has {
		return fmt.Errorf("%w: %s", errLost, segmentName(n-1))
	}
	return err
}

// checkExclusive stores segment n again, which the store must refuse.
func (w *writer) checkExclusive(ctx context.Context, n uint64, file []byte) error {
	for range 2 { // the file may just have been lost
		if free, err := w.create(ctx, segmentName(n), file); !free {
			return err
		}
	}
	return errors.New("the store lets a file be replaced, so two archivers could damage the archive; use one that obeys If-None-Match")
}
