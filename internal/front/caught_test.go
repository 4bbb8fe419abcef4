package front

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// judgeUnread is takeUnread for a request that is just being read.
func judgeUnread(p *Pipeline, r *request.Request, next decision) bool {
	k := &Call{Reqs: []request.Request{*r}, command: p.Command, came: p.intake.behindSince}
	defer func() { *r = *k.Request() }()
	return p.takeUnread(k, next)
}

func TestPlainScriptsStayCaughtThoughTheirInputRunsOutForAMoment(t *testing.T) {
	const elected = time.Second
	c := &Pipeline{env: new(Shared)}
	c.env.elections.note(&cluster.Map{Groups: []cluster.Group{{Leader: 1, Term: 3}}}, election{elected, leastTimeout})
	c.Now, c.intake.behindSince, c.calls = elected+leastTimeout, elected-1, 1
	for _, name := range []string{"eval", "eval", "set"} {
		c.Command = &Label{IsScript: name == "eval"}
		r := request.Request{Kind: request.Write, Write: command.NewVoid(outcome.Cancelled)}
		if taken := judgeUnread(c, &r, wait); taken != (name == "eval") {
			t.Errorf("%s is read without credit: %v", name, taken)
		}
		c.intake.behindSince = c.Now
	}
}

func TestNewScriptsAreNotCaughtOnceABacklogHasBeenServedInTime(t *testing.T) {
	const elected = time.Second
	c := &Pipeline{env: new(Shared)}
	c.env.elections.note(&cluster.Map{Groups: []cluster.Group{{Leader: 1, Term: 3}}}, election{elected, leastTimeout})
	c.Now, c.intake.behindSince, c.calls = elected+1, elected-1, 1 // each is read while the last is open
	c.Command = &Label{IsScript: true}
	for _, want := range []uint64{3, 3, 0} {
		r := request.Request{Kind: request.Write, Write: command.NewVoid(outcome.Cancelled)}
		if judgeUnread(c, &r, take); r.CaughtBy != want {
			t.Errorf("a script is caught by term %d, want %d", r.CaughtBy, want)
		}
		c.intake.behindSince = c.Now
	}
}

const loopingScript = "for i = 1, 60000 do end"

// behindAtAnElection returns a connection that had input unread at an election, and a function that has it read a plain script so long afterwards.
func behindAtAnElection(t *testing.T) (*Pipeline, func(source string, after time.Duration, next decision) (caught bool)) {
	const elected = time.Second
	c := &Pipeline{env: new(Shared)}
	c.env.elections.note(&cluster.Map{Groups: []cluster.Group{{Leader: 1, Term: 3}}}, election{elected, leastTimeout})
	c.intake.behindSince, c.calls = elected-1, 1
	return c, func(source string, after time.Duration, next decision) bool {
		words := [][]byte{[]byte("eval"), []byte(source), []byte("1"), []byte("n")}
		w, err := syntax.Named(words[0]).Write(nil, words)
		if err != nil {
			t.Fatal(err)
		}
		c.Command = &Label{IsScript: true}
		c.Now = elected + after
		r := request.Request{Kind: request.Write, Write: w}
		judgeUnread(c, &r, next)
		return r.CaughtBy != 0
	}
}

func TestAnElectionCatchesAScriptWhateverItsSource(t *testing.T) {
	for _, source := range []string{
		"local s = 'x' " + strings.Repeat("s = s..s ", 17) + strings.Repeat("s = s:upper() ", 50),
		"return redis.call('COPY', KEYS[1], KEYS[2], 'REPLACE')",
		loopingScript,
		"while(true)do end",
		"repeat until false",
		"local function f() return f() end f()",
		"return #ARGV[1]:rep(1e6)",
		"return cjson.decode(redis.call('GET', KEYS[1]))",
		strings.Repeat("redis.call('INCR', KEYS[1]) ", 500),
	} {
		for _, after := range []time.Duration{leastTimeout, 4 * leastTimeout} {
			if _, read := behindAtAnElection(t); !read(source, after, wait) {
				t.Errorf("%.60q is not caught %v after the election", source, after)
			}
		}
	}
}

func TestScriptsStayCaughtWhileOneThatHadNoCreditIsOpen(t *testing.T) {
	c, read := behindAtAnElection(t)
	for i := range 5 {
		if !read(loopingScript, leastTimeout, wait) {
			t.Fatalf("script %d is not caught", i)
		}
		c.intake.behindSince = c.Now
	}
}

func TestScriptsStayCaughtAtANodeThatGetsToThemLate(t *testing.T) {
	c, read := behindAtAnElection(t)
	if !read(loopingScript, 4*leastTimeout, take) {
		t.Error("a script that has waited since the election is not caught")
	}
	c.intake.behindSince = c.Now
	if read(loopingScript, 4*leastTimeout, take) {
		t.Error("a script is caught after the node has caught up")
	}
}
