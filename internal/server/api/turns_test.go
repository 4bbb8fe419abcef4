package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

func TestAProxysReadersShareARound(t *testing.T) {
	const readers, writes, size = 64, 2000, 1000
	r := start(t, func(s *Server) { s.cfg.Proxy = true })
	var others []*reader
	for range readers - 1 {
		other := &reader{conn: &conn{server: r.Server}}
		other.reading = (*reactor.Pool)(nil).NewTask(reactor.Intake, func() {})
		other.endTurnEarly()
		others = append(others, other)
	}

	var load []string
	for i := range writes {
		load = append(load, fmt.Sprint("SET k", i, " ", strings.Repeat("v", size)))
	}
	c := r.dial()
	c.flood(load...)
	for range writes {
		c.want("OK")
	}
	// Few of these keys share a slot, so the backend gets the writes as they are read.
	if each := writes * size / r.get(&r.submits); each > 2*roundInput/readers {
		t.Errorf("one of %d readers has taken %d bytes at a time", readers, each)
	}
	c.expect("SET large "+strings.Repeat("v", 2*busyInput), "OK")

	for _, other := range others {
		other.beginTurn()
	}
	eventually(t, "no reader is in line", func() bool { return r.readersInLine.Load() == 0 })
}
