package api

import (
	"strings"
	"testing"
)

func withOneCore(s *Server) { s.cores.setUp(1) }

func (cs *cores) count() (free, waiting int) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.free, len(cs.waiting)
}

func TestLargeWorkWaitsForACoreAndSmallWorkDoesNot(t *testing.T) {
	for _, command := range []string{"GET a", "COMMAND INFO" + strings.Repeat(" client", 100), "EXISTS" + strings.Repeat(" {a}0123456789abcdef", 1000)} {
		r := start(t, withOneCore)
		large, small := r.dial(), r.dial()
		small.expect("SET a "+millionBytes, "OK")
		r.cores.take(0)
		large.send(command)
		eventually(t, "the large work waits", func() bool { _, waiting := r.cores.count(); return waiting == 1 })
		small.script("SET b 1 -> OK \n GET b -> 1")
		r.cores.give()
		if reply := large.receive(); reply[0] == '-' {
			t.Errorf("%.20s got %s", command, reply)
		}
	}
}

func TestAClientThatDoesNotReadKeepsNoCore(t *testing.T) {
	heavy(t)
	r := start(t, withOneCore)
	stalled, other := r.dial(), r.dial()
	defer stalled.Close()
	other.expect("SET a "+millionBytes, "OK")
	stalled.send(times(100, "GET a")...)
	for range 20 {
		other.expect("GET a", millionBytes)
	}
}

func TestLittleWorkGetsACoreBeforeMuch(t *testing.T) {
	var cs cores
	served := make(chan int)
	for i, size := range []int{3 << 20, 2 << 20, 20 << 10} {
		go func() {
			cs.take(size)
			served <- size
		}()
		eventually(t, "it waits", func() bool { _, waiting := cs.count(); return waiting == i+1 })
	}
	for _, want := range []int{20 << 10, 2 << 20, 3 << 20} {
		cs.give()
		if got := <-served; got != want {
			t.Errorf("work of %d bytes came before that of %d", got, want)
		}
	}
}

// queueFor has work of the given size wait for a core. It tells served when it has one.
func queueFor(t *testing.T, cs *cores, size int, served chan<- int) {
	_, before := cs.count()
	go func() {
		cs.take(size)
		served <- size
	}()
	eventually(t, "it waits", func() bool { _, waiting := cs.count(); return waiting == before+1 })
}

// The large pieces of work came together, so they all have one rank.
func TestLittleWorkDoesNotWaitForAllOfABurstThatHasBegun(t *testing.T) {
	const burst, large, little = 20, 4 << 20, 20 << 10
	var cs cores
	served := make(chan int)
	for range burst {
		queueFor(t, &cs, large, served)
	}
	cs.give()
	<-served
	queueFor(t, &cs, little, served)
	for turn := range burst {
		if cs.give(); <-served == little && turn > 2 {
			t.Errorf("it waited for %d large pieces of work", turn)
		}
	}
}

func TestMuchWorkGetsACoreThoughLittleWorkNeverEnds(t *testing.T) {
	const large, little = 1 << 20, 64 << 10
	var cs cores
	served := make(chan int, 2)
	queueFor(t, &cs, large, served)
	for range 3 * large / little {
		queueFor(t, &cs, little, served)
		if cs.give(); <-served == large {
			cs.give()
			return
		}
	}
	t.Error("it is still waiting")
}

func TestThePiecesOfALargeReplyDoNotPassForLittleWork(t *testing.T) {
	const senders, little = 20, 2 * maxSend
	var cs cores
	served := make(chan int)
	for range senders {
		go func() {
			cs.takeForPiece(maxSend, 4<<20)
			served <- maxSend
		}()
	}
	eventually(t, "they wait", func() bool { _, waiting := cs.count(); return waiting == senders })
	queueFor(t, &cs, little, served)
	for turn := range senders + 1 {
		if cs.give(); <-served == little && turn > 2 {
			t.Errorf("it waited for %d pieces", turn)
		}
	}
}
