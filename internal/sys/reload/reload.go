// Package reload reads files again when they change, or when the process gets SIGHUP.
package reload

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

// pollEvery is how often the files are read. Comparing their contents also works for
// symbolic links that are swapped, as in Kubernetes, and on network file systems.
const pollEvery = 500 * time.Millisecond

// A Source is a set of files that are loaded together.
type Source struct {
	Name  string
	Paths []string
	Load  func() error // must change nothing if it fails

	tried, polled digest // at the last Load, and at the last poll
	refused       atomic.Bool
}

type digest [sha256.Size]byte

func (s *Source) read() digest {
	h := sha256.New()
	for _, path := range s.Paths {
		text, _ := os.ReadFile(path) // Load says why it cannot be read
		h.Write(text)
	}
	return digest(h.Sum(nil))
}

// Try loads the files.
func (s *Source) Try() error {
	s.tried = s.read()
	err := s.Load()
	s.refused.Store(err != nil)
	return err
}

// Refused reports whether the last Try failed, so that earlier files are in force.
func (s *Source) Refused() bool { return s.refused.Load() }

// poll reports whether the files have changed, and have then stayed the same for one
// poll. Half of a file that is being written could be valid, and mean something else.
func (s *Source) poll() bool {
	before := s.polled
	s.polled = s.read()
	return s.polled == before && s.polled != s.tried
}

// Watch tries each source when it has changed, and all at each signal, until ctx ends.
// It calls loaded after each success.
func Watch(ctx context.Context, log *slog.Logger, signals <-chan os.Signal, sources []*Source, loaded func()) {
	polls := time.NewTicker(pollEvery)
	defer polls.Stop()
	for {
		asked := false
		select {
		case <-ctx.Done():
			return
		case <-polls.C:
		case <-signals:
			asked = true
			log.Info("asked to reload")
		}
		for _, s := range sources {
			if !asked && !s.poll() {
				continue
			}
			if err := s.Try(); err != nil {
				log.Error("cannot reload; the earlier files stay in force", "files", s.Name, "err", err)
				continue
			}
			loaded()
			log.Info("reloaded", "files", s.Name)
		}
	}
}
