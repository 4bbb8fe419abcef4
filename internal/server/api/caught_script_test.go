package api

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

func TestPlainScriptsStayCaughtThoughTheirInputRunsOutForAMoment(t *testing.T) {
	const elected = time.Second
	c := &conn{server: new(Server)}
	c.server.elections.note(&cluster.Map{Groups: []cluster.Group{{Leader: 1, Term: 3}}}, election{elected, leastTimeout})
	c.now, c.intake.behindSince, c.calls = elected+leastTimeout, elected-1, 1
	for _, name := range []string{"eval", "eval", "set"} {
		var err error
		c.client.command, err = lookup([][]byte{[]byte(name), nil, nil})
		must(t, err)
		r := request.Request{Kind: request.Write, Write: command.NewVoid(outcome.Cancelled)}
		if taken := c.takeUnread(&r, wait); taken != (name == "eval") {
			t.Errorf("%s is read without credit: %v", name, taken)
		}
		c.intake.behindSince = c.now
	}
}

func TestNewScriptsAreNotCaughtOnceABacklogHasBeenServedInTime(t *testing.T) {
	const elected = time.Second
	c := &conn{server: new(Server)}
	c.server.elections.note(&cluster.Map{Groups: []cluster.Group{{Leader: 1, Term: 3}}}, election{elected, leastTimeout})
	c.now, c.intake.behindSince, c.calls = elected+1, elected-1, 1 // each is read while the last is open
	c.client.command, _ = lookup([][]byte{[]byte("eval"), nil, nil})
	for _, want := range []uint64{3, 3, 0} {
		r := request.Request{Kind: request.Write, Write: command.NewVoid(outcome.Cancelled)}
		if c.takeUnread(&r, take); r.CaughtBy != want {
			t.Errorf("a script is caught by term %d, want %d", r.CaughtBy, want)
		}
		c.intake.behindSince = c.now
	}
}
