// Package reload reads files again when they change, or when the process gets SIGHUP.
package reload

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/textfile"
)

// pollEvery is how often the files are read. Comparing their contents also works for
// symbolic links that are swapped, as in Kubernetes, and on network file systems.
const pollEvery = 500 * time.Millisecond

// A Source is a set of files that are loaded together.
type Source struct {
	Name  string
	Paths []string
	Load  func(textfile.Reader) error // if it fails, it decides what is in force

	tried, polled digest // at the last Load, and at the last poll
	refused       atomic.Bool
}

type digest [sha256.Size]byte

// read returns the files' digest, and a reader of the very bytes that it was made from.
// If Load read them anew, it could take half of a file that is being rewritten, and no poll would show that.
func (s *Source) read() (digest, textfile.Reader) {
	h, texts, errs := sha256.New(), map[string][]byte{}, map[string]error{}
	for _, path := range s.Paths {
		texts[path], errs[path] = textfile.Read(path)
		fmt.Fprintln(h, len(texts[path]), errs[path]) // or an unreadable file would pass for an empty one
		h.Write(texts[path])
	}
	return digest(h.Sum(nil)), func(path string) ([]byte, error) { return texts[path], errs[path] }
}

// Try loads the files.
func (s *Source) Try() error { return s.try(s.read()) }

func (s *Source) try(d digest, files textfile.Reader) error {
	s.tried = d
	err := s.Load(files)
	s.refused.Store(err != nil)
	return err
}

// Refused reports whether the last Try failed.
func (s *Source) Refused() bool { return s.refused.Load() }

// settled takes a poll's digest, and reports whether the files have changed, and have then stayed the
// same for one poll. Half of a file that is being written could be valid, and mean something else.
func (s *Source) settled(d digest) bool {
	before := s.polled
	s.polled = d
	return s.polled == before && s.polled != s.tried
}

// Watch tries each source when it has changed, and all at each signal, until ctx ends.
// It calls loaded after each try.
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
			d, files := s.read()
			if !asked && !s.settled(d) {
				continue
			}
			err := s.try(d, files)
			loaded()
			if err != nil {
				log.Error("cannot reload all of the files; mend them", "files", s.Name, "err", err)
				continue
			}
			log.Info("reloaded", "files", s.Name)
		}
	}
}
