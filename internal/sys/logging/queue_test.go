package logging

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAStalledReaderCostsLinesAndIsToldHowMany(t *testing.T) {
	const sent = 2 * queuedLines
	r, w := io.Pipe()
	defer r.Close()
	q := NewQueue(w)
	log, err := New(q, "text")
	if err != nil {
		t.Fatal(err)
	}
	q.ReportTo(log)
	for i := range sent {
		fmt.Fprintln(q, i)
	}
	q.Flush() // gives up

	lines, kept := bufio.NewScanner(r), 0
	for lines.Scan() && !strings.Contains(lines.Text(), "dropped") {
		kept++
	}
	if want := fmt.Sprint("lines=", sent-kept); kept < queuedLines || !strings.HasSuffix(lines.Text(), want) {
		t.Errorf("%d lines were kept, and then came %q", kept, lines.Text())
	}
}

// The test holds the file's lock for writing, so a write to it blocks as on a stalled disk.
func TestAFileOnAStalledDiskBlocksNobody(t *testing.T) {
	const sent = 100
	f := newFile(t)
	q := NewQueue(f)
	raw, err := f.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	logged := make(chan struct{})
	raw.Write(func(uintptr) bool {
		go func() {
			defer close(logged)
			for range sent {
				fmt.Fprintln(q, "line")
			}
		}()
		select {
		case <-logged:
		case <-time.After(10 * time.Second):
			t.Error("logging waits for the disk")
		}
		return true
	})
	<-logged
	for deadline := time.Now().Add(time.Minute); linesIn(t, f) != sent; q.Flush() {
		if time.Now().After(deadline) {
			t.Fatalf("%d of %d lines were written after the stall", linesIn(t, f), sent)
		}
	}
}

// A crash may follow any line.
func TestALineIsWrittenBeforeLoggingReturns(t *testing.T) {
	f := newFile(t)
	q := NewQueue(f)
	q.wait = time.Minute // for a busy machine
	for sent := 1; sent <= 100; sent++ {
		fmt.Fprintln(q, "line")
		if n := linesIn(t, f); n != sent {
			t.Fatalf("%d of %d lines are in the file", n, sent)
		}
	}
}

func newFile(t *testing.T) *os.File {
	f, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	return f
}

func linesIn(t *testing.T, f *os.File) int {
	text, err := os.ReadFile(f.Name())
	if err != nil {
		t.Fatal(err)
	}
	return strings.Count(string(text), "\n")
}
