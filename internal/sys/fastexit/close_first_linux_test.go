package fastexit

import (
	"io"
	"os"
	"slices"
	"strconv"
	"testing"
)

func TestCloseFirstHoldsTheHighestFileUntilItIsReleased(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	release := CloseFirst(w)
	later, err := os.Open(os.DevNull)
	if err != nil {
		t.Fatal(err)
	}
	defer later.Close()

	var numbers []int
	files, _ := os.ReadDir("/proc/self/fd")
	for _, f := range files {
		n, _ := strconv.Atoi(f.Name())
		numbers = append(numbers, n)
	}
	highest, _ := os.Stat("/proc/self/fd/" + strconv.Itoa(slices.Max(numbers)))
	if pipe, _ := w.Stat(); !os.SameFile(highest, pipe) {
		t.Errorf("the highest of the files %v is not the pipe", numbers)
	}

	release()
	w.Close()
	if _, err := io.ReadAll(r); err != nil { // a copy that is left would block this
		t.Error(err)
	}
}
