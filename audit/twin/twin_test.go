package twin

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// A story is a true record, with names for the calls that the plants falsify.
type story struct {
	Record
	clock int64
	named map[string]*Call
}

func (s *story) add(name, command string, result any) *Call {
	s.clock += 10
	c := &Call{Tag: "{t}", Commands: [][]string{words("%s", command)}, Sent: s.clock}
	c.Answers = []Answer{{Done: s.clock + 5, Status: replied, Result: result}}
	s.Calls, s.named[name] = append(s.Calls, c), c
	return c
}

func (s *story) write(name, command string, result any) *Call {
	c := s.add(name, command, result)
	c.ID, c.Answers[0].Status, c.Answers[0].Position = name, committed, [4]int64{0, 1, s.clock}
	return c
}

func (s *story) answer(name string) *Answer { return &s.named[name].Answers[0] }

// also adds an answer to a call.
func (s *story) also(name string, change func(*Answer)) {
	a := *s.answer(name)
	change(&a)
	s.named[name].Answers = append(s.named[name].Answers, a)
}

func (s *story) lose(name string) { *s.answer(name) = Answer{Status: notApplied} }

func trueStory() *story {
	s := &story{named: map[string]*Call{}}
	s.write("add", "SADD {t}s a b c", int64(3))
	s.write("pop", "SPOP {t}s", "b")
	s.add("members", "SMEMBERS {t}s", []any{"c", "a"})
	s.write("push", "RPUSH {t}q x y", int64(2))
	s.add("length", "LLEN {t}q", int64(2)).after = s.named["push"]
	s.write("wait", "BLPOP {t}q 1", []any{"{t}q", "x"})
	s.add("shorter", "LLEN {t}q", int64(1))
	s.add("still", "LLEN {t}q", int64(1))
	s.write("hold", "HOLDBEST {t} ann 2 PX 9 A:1-9", []any{"{t}A:1", "{t}A:2"})
	s.add("map", "SEATMAP {t} A:1-9", "\xc0\x00")
	s.write("entry", "XADD {t}x * k v", "5-0")
	s.write("later", "XADD {t}x * k v", "6-0")
	s.write("first", "PUBLISH {t}news 1", int64(0))
	s.write("failed", "PUBLISH {t}news 2", Error("ERR on purpose")).Wrap = failing
	s.write("third", "PUBLISH {t}news 3", int64(0))
	s.write("fourth", "PUBLISH {t}news 4", int64(0))
	s.Subscriptions = []*Subscription{{Tag: "{t}", Lasted: true, Messages: []Message{{"1", 900}, {"3", 900}, {"4", 900}}}}
	watched := s.write("watched", "LLEN {t}q", []any{int64(1)})
	watched.Wrap, watched.Watched = multi, "1"
	s.write("count", "INCR {t}n", int64(1))
	s.write("other", "INCR {u}n", int64(1)).Tag = "{u}"
	s.Jobs = Jobs{Pushed: []string{"a", "b", "c"}, Refused: []string{"d"}, Popped: []string{"a", "b"}, Doubts: 1}

	stock := func() Stock {
		return Stock{
			Results: map[string]string{"ann": "sold", "bob": "refunded"}, Data: map[string]string{"ann": "data-ann", "bob": "data-bob"},
			Seats: map[string]string{"1": "sold:ann"}, Sold: map[string]int64{"pool": 2},
		}
	}
	s.Sale = Sale{Stock: stock(), Outbox: map[string][]string{"ann": {"sold"}, "bob": {"sold", "refunded"}}, Carts: []*Cart{
		{Name: "ann", Seats: []string{"1"}, Units: map[string]int64{"pool": 2}, Held: true, Begun: true, Told: []Told{{"sold", 1, []any{"sold:ann"}}}},
		{Name: "bob", Seats: []string{"2"}, Units: map[string]int64{"pool": 1}, Begun: true, Refunds: 1},
	}}
	r := &Restore{Check: "archive-state", From: s.named["count"].Sent - 1, Until: s.clock + 9, Sale: new(stock())}
	for _, tag := range []string{"{t}", "{u}"} {
		r.Dumps = append(r.Dumps, &Call{Tag: tag, Commands: [][]string{{"GET", tag + "n"}}, Answers: []Answer{{Result: "1"}}})
	}
	r.Resends, s.Restores = []Resend{{"add", *s.answer("add")}}, []*Restore{r}
	return s
}

var plants = []struct {
	check, name string
	falsify     func(*story)
}{
	{"twin-results", "a lost write", func(s *story) { s.lose("push") }},
	{"twin-results", "a write that ran twice", func(s *story) { s.answer("push").Result = int64(4) }},
	{"twin-results", "a pop of a stranger", func(s *story) { s.answer("pop").Result = "z" }},
	{"twin-results", "a wait that missed an element", func(s *story) { s.answer("wait").Result = nil }},
	{"twin-results", "seats that are not the best", func(s *story) { s.answer("hold").Result = []any{"{t}A:2", "{t}A:3"} }},
	{"twin-results", "an entry's ID that goes back", func(s *story) { s.answer("later").Result = "4-0" }},
	{"twin-results", "a script that should have failed", func(s *story) { s.answer("failed").Result = []any{int64(0)} }},
	{"twin-reads", "an OOM that took effect", func(s *story) { s.answer("push").Result = Error("OOM") }},
	{"twin-reads", "a stale read", func(s *story) { s.answer("shorter").Result = int64(2) }},
	{"twin-reads", "a read of the future", func(s *story) { s.answer("length").Result = int64(1) }},
	{"twin-reads", "a wrong map", func(s *story) { s.answer("map").Result = "\x80\x00" }},
	{"twin-reads", "a read that goes back during a slow write", func(s *story) { s.answer("wait").Done, s.answer("still").Result = 85, int64(2) }},
	{"twin-reads", "a read that passes its pipeline's write", func(s *story) { s.answer("push").Done, s.answer("length").Result = 55, int64(0) }},
	{"twin-order", "positions against real time", func(s *story) { s.answer("entry").Position[2] = 1 }},
	{"twin-order", "positions against a pipeline", func(s *story) { s.named["entry"].after = s.named["later"] }},
	{"twin-order", "two writes at one position", func(s *story) { s.answer("entry").Position = s.answer("hold").Position }},
	{"twin-not-applied", "a false not-applied", func(s *story) { s.also("add", func(a *Answer) { a.Status = notApplied }) }},
	{"twin-same-answer", "another position", func(s *story) { s.also("add", func(a *Answer) { a.Position[2]++ }) }},
	{"twin-once", "a copy that ran again", func(s *story) { s.also("add", func(a *Answer) { a.Status, a.Result = replied, int64(0) }) }},
	{"twin-watch", "a missed change", func(s *story) { s.named["watched"].Watched = "2" }},
	{"twin-decided", "no verdict", func(s *story) { s.answer("entry").Status = open }},
	{"messages", "a message of a write that was not applied", func(s *story) { s.lose("third") }},
	{"messages", "a message of a failed script", func(s *story) { s.hear("1", "2", "3", "4") }},
	{"messages", "a gap", func(s *story) { s.hear("1", "4") }},
	{"messages", "a repeat", func(s *story) { s.hear("1", "3", "3", "4") }},
	{"messages", "a late start", func(s *story) { s.hear("3", "4") }},
	{"messages", "silence on an open connection", func(s *story) { s.hear("1", "3") }},
	{"plain-pops", "a job popped twice", func(s *story) { s.Jobs.Popped = []string{"a", "b", "a"} }},
	{"plain-pops", "a refused job", func(s *story) { s.Jobs.Popped = []string{"a", "b", "d"} }},
	{"plain-pops", "a lost job", func(s *story) { s.Jobs.Doubts = 0 }},
	{"cart-ends", "two refunds", func(s *story) { s.Sale.Carts[1].Refunds = 2 }},
	{"cart-ends", "a refund that was dropped", func(s *story) { s.Sale.Carts[0].Refunds = 1 }},
	{"cart-ends", "a sale without a hold", func(s *story) { s.Sale.Carts[0].Lacking = true }},
	{"cart-ends", "a sale whose confirm was not applied", func(s *story) { s.Sale.Carts[0].Begun = false }},
	{"cart-told", "two results", func(s *story) { s.Sale.Carts[0].Told[0].Result = "void" }},
	{"cart-told", "sold while it was locked", func(s *story) { s.Sale.Carts[0].Told[0].Seats[0] = "lock:ann" }},
	{"outbox", "a missing result", func(s *story) { s.Sale.Outbox["bob"] = []string{"sold"} }},
	{"cart-stock", "a seat kept after a refund", func(s *story) { s.Sale.Stock.Seats["2"] = "sold:bob" }},
	{"cart-stock", "units refunded twice", func(s *story) { s.Sale.Stock.Sold["pool"] = 1 }},
	{"archive-state", "a cut that lacks an earlier write", func(s *story) {
		s.Restores[0].From, s.Restores[0].Dumps[1].Answers[0].Result = s.clock+8, nil
	}},
	{"archive-state", "a cut with a later write", func(s *story) { s.Restores[0].Until = s.clock - 1 }},
	{"archive-instant", "tags of two instants", func(s *story) { s.Restores[0].Dumps[0].Answers[0].Result = nil }},
	{"archive-ids", "a committed write called not applied", func(s *story) { s.Restores[0].Resends[0].Answer.Status = notApplied }},
	{"archive-ids", "a write that ran again", func(s *story) { s.Restores[0].Resends[0].Answer.Position[1]++ }},
	{"archive-carts", "a torn cart", func(s *story) { s.Restores[0].Sale.Seats["1"] = "" }},
}

func (s *story) hear(tokens ...string) {
	s.Subscriptions[0].Messages = nil
	for _, token := range tokens {
		s.Subscriptions[0].Messages = append(s.Subscriptions[0].Messages, Message{token, 900})
	}
}

func TestEachPlantedViolationIsCaught(t *testing.T) {
	redis := startRedis(t)
	judge := func(s *story) (broken, evidence []string) {
		err := Judge(&s.Record, redis, func(check string, held bool, format string, args ...any) {
			if !held {
				broken, evidence = append(broken, check), append(evidence, fmt.Sprintf(format, args...))
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		return broken, evidence
	}
	if broken, evidence := judge(trueStory()); broken != nil {
		t.Fatalf("a true record breaks %v: %q", broken, evidence)
	}
	for _, plant := range plants {
		s := trueStory()
		plant.falsify(s)
		if broken, _ := judge(s); !slices.Contains(broken, plant.check) {
			t.Errorf("%s: %s held, and %v did not", plant.name, plant.check, broken)
		}
	}
}

func startRedis(t *testing.T) (socket string) {
	program, err := exec.LookPath("redis-server")
	if err != nil {
		t.Skip("redis-server is not installed")
	}
	dir, err := os.MkdirTemp("/tmp", "twin") // a socket's path must be short
	if err != nil {
		t.Fatal(err)
	}
	socket = filepath.Join(dir, "socket")
	cmd := exec.Command(program, "--port", "0", "--unixsocket", socket, "--save", "", "--dir", dir)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
		os.RemoveAll(dir)
	})
	c := conn{addr: socket, timeout: time.Minute}
	defer c.close()
	for deadline := time.Now().Add(2 * time.Minute); c.do(words("PING")) != "PONG"; {
		if time.Now().After(deadline) {
			t.Fatal("redis-server did not start")
		}
	}
	return socket
}
