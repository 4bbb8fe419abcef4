package netns

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"
)

// relayQueue is how many packets a relay holds, and how many more the kernel
// holds for it. Any beyond those are dropped.
const relayQueue = 30_000

// jitterSpell is how long one draw of the jitter lasts. With a draw for each packet, the order would make all wait for the longest.
const jitterSpell = 100 * time.Millisecond

// A relay is a TUN device that gives one link's packets back to the router late,
// or not at all. It stands in for netem, which some kernels lack.
type relay struct {
	name       string
	table      int // the routing table that leads to it
	device     *os.File
	impairment atomic.Pointer[Impairment]
}

type packet struct {
	data []byte
	due  time.Time
}

func newRelay(table int) (r *relay, err error) {
	r = &relay{name: fmt.Sprint("relay", table), table: table}
	r.device, err = openTUN(r.name)
	if err != nil {
		return nil, fmt.Errorf("delay and loss need /dev/net/tun: %w", err)
	}
	r.impairment.Store(new(Impairment))
	packets := make(chan packet, relayQueue)
	go r.receive(packets)
	go r.send(packets)
	return r, nil
}

// set lets packets of up to 64 KiB through whole, which is what makes a relay fast
// enough. With loss it has the kernel split them, so that each is lost by itself.
func (r *relay) set(i Impairment) error {
	r.impairment.Store(&i)
	return setOffload(r.device, i.Loss == 0)
}

func (r *relay) receive(packets chan<- packet) {
	defer close(packets)
	buf := make([]byte, 128<<10)
	var share float64 // of the jitter
	var drawn time.Time
	for {
		size, err := r.device.Read(buf)
		if err != nil {
			return
		}
		now := time.Now()
		if now.Sub(drawn) >= jitterSpell {
			share, drawn = rand.Float64(), now
		}
		if i := r.impairment.Load(); rand.Float64() >= i.Loss {
			packets <- packet{bytes.Clone(buf[:size]), now.Add(i.Delay + time.Duration(share*float64(i.Jitter)))}
		}
	}
}

func (r *relay) send(packets <-chan packet) {
	for p := range packets {
		time.Sleep(time.Until(p.due))
		r.device.Write(p.data) // fails only once the relay is closed
	}
}

func (r *relay) close() { r.device.Close() }
