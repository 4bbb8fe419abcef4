package vfs

import (
	"log/slog"
	"testing"
)

type notifier chan struct{}

func (n notifier) Write(p []byte) (int, error) {
	n <- struct{}{}
	return len(p), nil
}

func TestAStartWaitsForTheFilesThatTheKernelWasGivenWritesTo(t *testing.T) {
	dir := t.TempDir()
	writes := createPair(t, dir)
	var p PairWriter
	defer p.Close()
	if errs, taken := p.queue.store(writes); !taken {
		t.Skip("needs asynchronous I/O, on ext4 or XFS")
	} else if errs != [2]error{} {
		t.Fatal(errs)
	}
	waits, done := make(notifier), make(chan struct{})
	go func() {
		AwaitWrites(OS{Logger: slog.New(slog.NewTextHandler(waits, nil))}, dir)
		close(done)
	}()
	for i, w := range writes {
		select {
		case <-waits:
			w.File.Close()
		case <-done:
			t.Fatalf("it did not wait for file %d", i)
		}
	}
	<-done
}

func TestTheKernelIsGivenNoWriteThatExtendsItsFile(t *testing.T) {
	for longer := range 2 {
		writes := createPair(t, t.TempDir())
		writes[longer].At += Block
		var p PairWriter
		defer p.Close()
		if _, taken := p.queue.store(writes); taken {
			t.Errorf("it took a pair whose write %d extends its file", longer)
		}
		if a, b := p.Store(writes[0], writes[1]); a != nil || b != nil {
			t.Fatal(a, b)
		}
	}
}
