package textfile

import (
	"fmt"
	"os"
	"testing"
)

func TestAPipeCanBeReadTwice(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	w.WriteString("secret")
	w.Close()
	for range 2 {
		if text, err := Read(fmt.Sprint("/dev/fd/", r.Fd())); string(text) != "secret" {
			t.Errorf("got %q, %v", text, err)
		}
	}
}
