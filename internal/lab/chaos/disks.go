package chaos

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// wipe empties the victim's disk. An old copy of it is then a replaced node's.
func (s *injection) wipe() error {
	n := s.nodes[0]
	if _, err := os.Stat(oldData(n)); err != nil {
		return n.Wipe()
	}
	return errors.Join(n.Wipe(), os.RemoveAll(replacedData(n)), os.Rename(oldData(n), replacedData(n)))
}

// startReplaced starts the victim, which is down, from a folder that a wipe has
// replaced, if there is one. It must stop by itself, as a removed node does.
func (s *injection) startReplaced() error {
	n := s.nodes[0]
	if _, err := os.Stat(replacedData(n)); err != nil {
		return nil
	}
	s.logf("  starting %s from a folder that has been replaced", n.Name)
	current := n.Data + ".current"
	if err := errors.Join(os.Rename(n.Data, current), os.Rename(replacedData(n), n.Data), n.Start()); err != nil {
		return err
	}
	select {
	case <-n.Exited():
	case <-time.After(recoveryTimeout):
		n.Kill()
	}
	if !n.Removed() {
		return fmt.Errorf("%s did not stop as a replaced node must (%v); see %s", n.Name, n.ExitError(), n.Log)
	}
	return errors.Join(os.RemoveAll(n.Data), os.Rename(current, n.Data))
}

// oldDisk brings a node back from a copy of its disk: one left by an earlier
// strike, or else one that it makes first.
func (s *injection) oldDisk() error {
	data, old := s.nodes[0].Data, oldData(s.nodes[0])
	save := func() error { return errors.Join(s.startReplaced(), os.CopyFS(old, os.DirFS(data))) }
	if _, err := os.Stat(old); err != nil {
		if err := s.killAnd(save); err != nil {
			return err
		}
		s.hold()
	}
	return s.killAnd(func() error {
		// The two change places, so the next strike finds a disk from another past.
		return errors.Join(os.Rename(data, old+".next"), os.Rename(old, data), os.Rename(old+".next", old))
	})
}

func oldData(n *local.Node) string      { return n.Data + ".old" }
func replacedData(n *local.Node) string { return n.Data + ".replaced" }

// damage spoils a few of the victim's log segments and snapshots.
func (s *injection) damage() (err error) {
	for range 1 + s.IntN(3) {
		pattern := []string{"log/*.wal", "snapshots/*.snap"}[s.IntN(2)]
		pick, how, where := s.Int(), s.IntN(4), s.Float64()
		paths, _ := filepath.Glob(filepath.Join(s.nodes[0].Data, pattern))
		if len(paths) > 0 {
			err = errors.Join(err, s.corrupt(paths[pick%len(paths)], how, where*where))
		}
	}
	return err
}

// corrupt damages a file at the given fraction of its length.
func (s *injection) corrupt(path string, how int, where float64) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return err
	}
	at := int(where * float64(len(content)))
	switch how {
	case 0:
		s.logf("  removing %s", path)
		return os.Remove(path)
	case 1:
		s.logf("  cutting %s short at %d", path, at)
		content = content[:at]
	case 2:
		s.logf("  zeroing 4 KiB of %s at %d", path, at)
		clear(content[at:min(at+4096, len(content))])
	default:
		s.logf("  flipping a bit of %s at %d", path, at)
		content[at] ^= 4
	}
	return os.WriteFile(path, content, 0o600)
}

func (r *run) withinDisk() error {
	var size int64
	filepath.WalkDir(r.Cluster.Dir, func(_ string, d fs.DirEntry, err error) error {
		if err == nil { // files come and go while nodes run
			if info, err := d.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	if r.MaxDisk > 0 && size > r.MaxDisk {
		return fmt.Errorf("%s has grown to %d MiB, which is more than the run may use", r.Cluster.Dir, size>>20)
	}
	return nil
}

// removeData leaves only the history and the nodes' logs.
func (r *run) removeData() (err error) {
	for _, n := range r.cluster.Nodes() {
		err = errors.Join(err, os.RemoveAll(n.Data), os.RemoveAll(oldData(n)), os.RemoveAll(replacedData(n)))
	}
	return err
}

func running(n *local.Node) error {
	if n.State() == local.Down {
		return fmt.Errorf("%s ended by itself (%v); see %s, which ends:\n%s", n.Name, n.ExitError(), n.Log, n.Tail(5))
	}
	return nil
}

func (r *run) allRunning() (err error) {
	for _, n := range r.cluster.Nodes() {
		err = errors.Join(err, running(n))
	}
	return err
}

var crashReport = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*(\n.*){0,20}`)

// crashReports also finds a crash that a kill happened to cover up.
func (r *run) crashReports() (err error) {
	for _, n := range r.cluster.Nodes() {
		text, readErr := os.ReadFile(n.Log)
		if report := crashReport.Find(text); report != nil {
			readErr = fmt.Errorf("%s crashed:\n%s", n.Name, report)
		}
		err = errors.Join(err, readErr)
	}
	return err
}
