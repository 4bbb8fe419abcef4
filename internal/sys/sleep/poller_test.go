//go:build unix

package sleep

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestYieldLetsTheReaderOfAReadyFileRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	var read atomic.Int64
	go func() {
		for buf := make([]byte, 1024); ; {
			n, err := r.Read(buf)
			if err != nil {
				return
			}
			read.Add(int64(n))
		}
	}()
	p := NewPoller()
	defer p.Close()
	const rounds = 200
	prompt := 0
	for i := range int64(rounds) {
		w.Write(token)
		if p.Yield(); read.Load() == i+1 {
			prompt++
		}
		// Otherwise one thread that loses its core while it wakes the reader would spoil all further rounds.
		for read.Load() <= i {
			time.Sleep(time.Millisecond)
		}
	}
	if prompt < rounds/2 { // the scheduler does not always keep the order
		t.Errorf("the reader had run after %d of %d yields", prompt, rounds)
	}
}
