package logging

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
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
