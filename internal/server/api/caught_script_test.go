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
	c.now, c.intake.behindSince = elected+leastTimeout, elected-1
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
