package reload

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/textfile"
)

func TestOnlyAFileThatHasSettledIsLoaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "users")
		var seen []string
		s := &Source{Paths: []string{path}, Load: func(read textfile.Reader) error {
			text, err := read(path)
			seen = append(seen, string(text))
			if string(text) == "bad" {
				return errors.New("bad")
			}
			return err
		}}
		save := func(text string, polls time.Duration) {
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(polls * pollEvery)
			synctest.Wait()
		}
		signals, loads := make(chan os.Signal), 0
		go Watch(t.Context(), slog.New(slog.DiscardHandler), signals, []*Source{s}, func() { loads++ })

		save("hal", 1)
		save("half and half", 5)
		save("bad", 5)
		if !s.Refused() {
			t.Error("the bad file does not show as refused")
		}
		save("urgent", 0)
		signals <- syscall.SIGHUP
		synctest.Wait()
		if want := []string{"half and half", "bad", "urgent"}; !slices.Equal(seen, want) || loads != 3 || s.Refused() {
			t.Errorf("tried %q and loaded %d; want %q and 3", seen, loads, want)
		}
	})
}

func TestAFileThatIsRewrittenDuringALoadIsNotTakenByHalf(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users")
	if err := os.WriteFile(path, []byte("ann bob"), 0o600); err != nil {
		t.Fatal(err)
	}
	var taken []byte
	s := &Source{Paths: []string{path}, Load: func(read textfile.Reader) (err error) {
		rewriteErr := os.WriteFile(path, []byte("ann"), 0o600)
		taken, err = read(path)
		return errors.Join(rewriteErr, err)
	}}
	if err := s.Try(); err != nil || string(taken) != "ann bob" {
		t.Errorf("took %q, with %v", taken, err)
	}
}
