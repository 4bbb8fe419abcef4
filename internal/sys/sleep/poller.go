package sleep

import (
	"os"
	"runtime"
)

// A Poller lets a goroutine that always has work wait until the runtime has looked at the
// sockets. That happens when a processor has nothing else to run, or after 10 to 20 ms.
// A pipe is watched together with the sockets, so its reader wakes just then.
type Poller struct {
	pipe  *os.File // nil if there was none to be had
	woken chan struct{}
}

// NewPoller returns a Poller, which must be closed.
func NewPoller() *Poller {
	r, w, err := os.Pipe()
	if err != nil {
		return new(Poller)
	}
	p := &Poller{pipe: w, woken: make(chan struct{}, 1)}
	go func() {
		defer close(p.woken)
		defer r.Close()
		for buf := make([]byte, 1); ; p.woken <- struct{}{} {
			if _, err := r.Read(buf); err != nil {
				return
			}
		}
	}()
	runtime.Gosched() // so that the reader waits already
	return p
}

var token = []byte{0}

// Yield lets the goroutines run whose sockets are ready. Only one goroutine may call it at a time.
func (p *Poller) Yield() {
	if _, err := p.pipe.Write(token); err == nil {
		<-p.woken
	}
	runtime.Gosched() // to go behind those that woke with the pipe's reader
}

// Close releases the pipe.
func (p *Poller) Close() { p.pipe.Close() }
