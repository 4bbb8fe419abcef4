package e2e

import (
	"bufio"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

var (
	soakFor    = flag.Duration("soak", 0, "how long TestSoak runs")
	soakSeed   = flag.Uint64("soak-seed", 1, "the seed of the clients and the faults")
	soakNodes  = flag.Int("soak-nodes", 5, "how many nodes")
	soakGroups = flag.Int("soak-groups", 2, "how many groups")
	soakScale  = flag.Int("soak-scale", 1, "multiplies the clients")
	soakBig    = flag.Int("soak-big", 150<<10, "the size of the largest values")
	soakProxy  = flag.Bool("soak-proxy", false, "send everything through two proxies")
	soakConfig = flag.Bool("soak-config", true, "change the settings meanwhile")
)

// A soak is the state that the clients of TestSoak share.
type soak struct {
	t     *testing.T
	addrs []string
	stop  atomic.Bool
	mu    sync.Mutex
	seen  map[string]int // how often each kind of event came
	tags  atomic.Int64
}

func (s *soak) note(what string) { s.mu.Lock(); s.seen[what]++; s.mu.Unlock() }

func (s *soak) fail(f string, a ...any) {
	s.t.Errorf("%s %.1500s", time.Now().Format("15:04:05.000"), fmt.Sprintf(f, a...))
	s.stop.Store(true)
}

func (s *soak) dial(r *rand.Rand) *conn {
	for !s.stop.Load() {
		if sock, err := net.Dial("tcp", s.addrs[r.IntN(len(s.addrs))]); err == nil {
			return &conn{sock, s.t, bufio.NewReaderSize(sock, 64<<10), bufio.NewWriterSize(sock, 64<<10)}
		}
		time.Sleep(5 * time.Millisecond)
	}
	return nil
}

// A soakModel is what one client's keys must hold.
type soakModel struct {
	data    map[string]string
	watched map[string]bool
	dirty   bool // a watched key has changed
}

func (w *soakModel) touch(k string) { w.dirty = w.dirty || w.watched[k] }
func (w *soakModel) get(k string) any {
	if v, ok := w.data[k]; ok {
		return v
	}
	return nil
}

// A soakOp is a command. Its do applies it to the model, and returns the right reply.
type soakOp struct {
	args  []any
	write bool
	do    func(*soakModel) any
}

// soakValue is mostly small, and sometimes larger than the room that a read reserves.
func soakValue(r *rand.Rand) string {
	n := r.IntN(20)
	switch x := r.IntN(200); {
	case x == 0:
		n = r.IntN(*soakBig)
	case x < 10:
		n = r.IntN(5000)
	}
	return fmt.Sprintf("v%x", r.Uint32()) + strings.Repeat("x", n)
}

// randomSoakOp returns a command on tag's keys. reads is the percentage that only read.
func randomSoakOp(r *rand.Rand, tag string, reads int) soakOp {
	key := func() string { return fmt.Sprint(tag, r.IntN(5)) }
	k, k2, v := key(), key(), soakValue(r)
	if r.IntN(100) < reads {
		switch r.IntN(5) {
		case 0:
			return soakOp{[]any{"MGET", k, k2, tag + "n"}, false, func(w *soakModel) any { return []any{w.get(k), w.get(k2), w.get(tag + "n")} }}
		case 1:
			return soakOp{[]any{"STRLEN", k}, false, func(w *soakModel) any { return int64(len(w.data[k])) }}
		case 2:
			return soakOp{[]any{"GET", tag + "n"}, false, func(w *soakModel) any { return w.get(tag + "n") }}
		}
		return soakOp{[]any{"GET", k}, false, func(w *soakModel) any { return w.get(k) }}
	}
	switch r.IntN(6) {
	case 0:
		return soakOp{[]any{"DEL", k}, true, func(w *soakModel) any {
			if _, ok := w.data[k]; ok {
				delete(w.data, k)
				w.touch(k)
				return int64(1)
			}
			return int64(0)
		}}
	case 1:
		v = v[:min(len(v), 30)]
		return soakOp{[]any{"APPEND", k, v}, true, func(w *soakModel) any { w.data[k] += v; w.touch(k); return int64(len(w.data[k])) }}
	case 2:
		return soakOp{[]any{"SETNX", k, v}, true, func(w *soakModel) any {
			if _, ok := w.data[k]; ok {
				return int64(0)
			}
			w.data[k] = v
			w.touch(k)
			return int64(1)
		}}
	case 3:
		return soakOp{[]any{"SET", k, v}, true, func(w *soakModel) any { w.data[k] = v; w.touch(k); return "OK" }}
	}
	return soakOp{[]any{"INCR", tag + "n"}, true, func(w *soakModel) any {
		n, _ := strconv.ParseInt(w.data[tag+"n"], 10, 64)
		w.data[tag+"n"] = fmt.Sprint(n + 1)
		return n + 1
	}}
}

// A soakStep is a command and the judge of its reply, which returns "" if the reply is right,
// "lost" if the model can no longer know the state, and otherwise what is wrong.
type soakStep struct {
	args  []any
	judge func(reply any) string
}

func mismatch(got, want any) string {
	if reflect.DeepEqual(got, want) {
		return ""
	}
	return fmt.Sprintf("got %.200s want %.200s", fmt.Sprintf("%.40v", got), fmt.Sprintf("%.40v", want))
}

// A pastWrite is a committed write to ask about, or to send again. Its verdict must not change.
type pastWrite struct {
	id      any
	tag     string
	again   [][]any
	verdict any
	at      time.Time
}

// owner has keys of its own, so it knows every reply.
func (s *soak) owner(r *rand.Rand) {
	for !s.stop.Load() {
		w := &soakModel{data: map[string]string{}}
		var tags []string
		for range 1 + r.IntN(3) {
			tags = append(tags, fmt.Sprintf("{o%d}", s.tags.Add(1)))
		}
		var history []*pastWrite
		for alive := true; alive && !s.stop.Load(); {
			c := s.dial(r)
			if c == nil {
				return
			}
			for i := 0; i < 3 && alive; i++ {
				history = slices.DeleteFunc(history, func(p *pastWrite) bool { return time.Since(p.at) > 3*time.Second })
				alive = s.run(c, s.plan(r, w, tags, &history))
			}
			c.Close()
		}
	}
}

// plan returns a random pipeline.
func (s *soak) plan(r *rand.Rand, w *soakModel, tags []string, history *[]*pastWrite) (steps []soakStep) {
	fixed := func(want any, args ...any) {
		steps = append(steps, soakStep{args, func(got any) string { return mismatch(got, want) }})
	}
	reads, txs, failfast := []int{10, 50, 90}[r.IntN(3)], []int{0, 5, 40}[r.IntN(3)], r.IntN(3) == 0
	write := func(tag string, before [][]any, args []any, do func() (want any, ok bool), end func()) {
		form := r.IntN(4)
		var id any
		if form >= 2 {
			id = newID()
			plain := append([]any{"REQ", id}, args...)
			before = append(slices.Clip(before), plain)
			if args = plain; form == 3 && failfast {
				args = slices.Insert(slices.Clone(plain), 2, "FAILFAST")
			}
		}
		steps = append(steps, soakStep{args, func(got any) string {
			defer end()
			verdict := got
			switch {
			case isError(got, "UNKNOWN"), id != nil && verdictOf(got) == "unknown":
				s.note("unknown")
				return "lost"
			case isError(got, "EXPIRED"):
				s.note(fmt.Sprintf("%.8v", got))
				return "lost"
			case isError(got, "NOTREADY"): // later replies must show that it was not executed
				s.note("NOTREADY")
				return ""
			case isError(got, "EXECABORT"), *soakProxy && id == nil && isError(got, "NOTAPPLIED"):
				s.note(fmt.Sprint(got))
				return ""
			case id != nil && verdictOf(got) == "not-applied":
				s.note(fmt.Sprint("not-applied ", got.([]any)[1]))
				return ""
			case id != nil && verdictOf(got) != "committed":
				return fmt.Sprint("no verdict: ", got)
			case id != nil:
				got = resultOf(got)
				if len(*history) < 200 {
					*history = append(*history, &pastWrite{id, tag, before, verdict, time.Now()})
				}
			}
			if isError(got, "OOM") {
				s.note("OOM")
				return ""
			}
			if got == nil && w.watched != nil && !w.dirty && args[len(args)-1] == "EXEC" {
				s.note("watch failed for nothing")
				return ""
			}
			want, _ := do()
			s.note("write")
			return mismatch(got, want)
		}})
	}
	single := func(tag string) {
		o := randomSoakOp(r, tag, reads)
		if o.write {
			write(tag, nil, o.args, func() (any, bool) { return o.do(w), true }, func() {})
			return
		}
		steps = append(steps, soakStep{o.args, func(got any) string {
			if isError(got, "REFUSED") || isError(got, "NOTREADY") {
				s.note("refused")
				return ""
			}
			s.note("read")
			return mismatch(got, o.do(w))
		}})
	}
	for range 1 + r.IntN([]int{5, 100, 1500}[r.IntN(3)]) {
		tag := tags[r.IntN(len(tags))]
		switch x := r.IntN(100); {
		case x < txs:
			watching := r.IntN(3) == 0
			if watching {
				k := fmt.Sprint(tag, r.IntN(5))
				steps = append(steps, soakStep{[]any{"WATCH", k}, func(got any) string {
					w.watched, w.dirty = map[string]bool{k: true}, false
					if isError(got, "REFUSED") || isError(got, "NOTREADY") {
						return "lost"
					}
					return mismatch(got, "OK")
				}})
				for range r.IntN(6) {
					single(tag)
				}
			}
			fixed("OK", "MULTI")
			before := [][]any{{"MULTI"}}
			var ops []soakOp
			share := []int{0, 50, 100}[r.IntN(3)]
			for range 1 + r.IntN(6) {
				o := randomSoakOp(r, tag, share)
				ops, before = append(ops, o), append(before, o.args)
				fixed("QUEUED", o.args...)
			}
			write(tag, before, []any{"EXEC"}, func() (any, bool) {
				if watching && w.dirty {
					s.note("watch failed")
					return nil, true
				}
				s.note("exec")
				var all []any
				for _, o := range ops {
					all = append(all, o.do(w))
				}
				return all, true
			}, func() { w.watched, w.dirty = nil, false })
			last := &steps[len(steps)-1]
			judge := last.judge
			last.judge = func(got any) string {
				if isError(got, "REFUSED") {
					return ""
				}
				return judge(got)
			}
		case x < txs+3 && len(*history) > 0:
			p := (*history)[r.IntN(len(*history))]
			same := func(got any) string {
				if isError(got, "EXPIRED") || isError(got, "NOTREADY") || verdictOf(got) == "unknown" {
					return ""
				}
				s.note("asked again")
				return mismatch(got, p.verdict)
			}
			switch r.IntN(3) {
			case 0:
				steps = append(steps, soakStep{[]any{"CANCEL", p.tag, p.id}, same})
			case 1:
				steps = append(steps, soakStep{[]any{"FATE", p.tag, "TERM", p.verdict.([]any)[2], p.id, p.id}, func(got any) string {
					if both, ok := got.([]any); ok {
						return same(both[0]) + same(both[1])
					}
					return same(got)
				}})
			default:
				for _, args := range p.again[:len(p.again)-1] {
					steps = append(steps, soakStep{args, func(any) string { return "" }})
				}
				steps = append(steps, soakStep{p.again[len(p.again)-1], same})
			}
		default:
			single(tag)
		}
	}
	return steps
}

// run reports whether the model still holds.
func (s *soak) run(c *conn, steps []soakStep) bool {
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		for _, st := range steps {
			c.send(st.args...)
		}
		c.flush()
	}()
	defer func() { <-sent }()
	for i, st := range steps {
		began := time.Now()
		got, err := c.receive()
		if d := time.Since(began); d > 20*time.Second {
			s.fail("%v: waited %v for %.30v: %v", c.RemoteAddr(), d, st.args, err)
		}
		if err != nil {
			s.note("broken")
			c.Close()
			return false
		}
		if why := st.judge(got); why != "" {
			if why != "lost" {
				var near []string
				for _, b := range steps[max(0, i-8):min(len(steps), i+3)] {
					near = append(near, fmt.Sprintf("%.12v", b.args))
				}
				s.fail("%v: step %d %.30v: %s; near %v", c.RemoteAddr(), i, st.args, why, near)
			}
			c.Close()
			return false
		}
	}
	return true
}

// ticker raises a number, which comes with padding of any size.
func (s *soak) ticker(r *rand.Rand, key string, acked *atomic.Int64) {
	for n := int64(1); !s.stop.Load(); {
		c := s.dial(r)
		for i := 0; c != nil && i < 200 && !s.stop.Load(); i++ {
			got, err := c.tryExec(newID(), nil, []any{"INCR", key}, []any{"SET", key + "pad", soakValue(r)})
			if err != nil || verdictOf(got) != "committed" {
				break
			}
			if result, ok := resultOf(got).([]any); ok {
				if result[0].(int64) < n {
					s.fail("%s fell from %d to %v", key, n, result[0])
				}
				n = result[0].(int64) + 1
				acked.Store(n - 1)
			}
		}
		if c != nil {
			c.Close()
		}
	}
}

// viewer's reads must never go back.
func (s *soak) viewer(r *rand.Rand, key string, acked *atomic.Int64) {
	for !s.stop.Load() {
		c := s.dial(r)
		if c == nil {
			return
		}
		for alive, i := true, 0; alive && i < 5; i++ {
			least := acked.Load()
			var steps []soakStep
			for range 1 + r.IntN(2000) {
				args := []any{"MGET", key}
				if r.IntN(10) == 0 {
					args = append(args, key+"pad")
				}
				steps = append(steps, soakStep{args, func(got any) string {
					if isError(got, "REFUSED") || isError(got, "NOTREADY") {
						return ""
					}
					n, _ := strconv.ParseInt(fmt.Sprint(got.([]any)[0]), 10, 64)
					if n < least {
						return fmt.Sprint("read ", n, " after ", least)
					}
					least = n
					return ""
				}})
			}
			alive = s.run(c, steps)
			s.note("view")
		}
		c.Close()
	}
}

// rival raises a number under WATCH, as others do. No number may be raised twice.
func (s *soak) rival(r *rand.Rand, tag string, won *sync.Map) {
	for !s.stop.Load() {
		c := s.dial(r)
		for i := 0; c != nil && i < 50 && !s.stop.Load(); i++ {
			// Only the lock is watched. It is mostly absent, and every winner creates and deletes it.
			if got, err := c.try("WATCH", tag+"lock"); err != nil || got != "OK" {
				break
			}
			got, err := c.try("GET", tag+"n")
			if _, bad := got.(errorReply); err != nil || bad {
				break
			}
			n, _ := strconv.Atoi(fmt.Sprint(got))
			commands := [][]any{{"SET", tag + "lock", 1, "PX", 1 + r.IntN(3)}, {"SET", tag + "n", n + 1}, {"DEL", tag + "lock"}}
			got, err = c.tryExec(newID(), nil, commands[:2+r.IntN(2)]...)
			if err != nil || verdictOf(got) != "committed" {
				break
			}
			if _, ok := resultOf(got).([]any); ok {
				s.note("rival won")
				if other, twice := won.LoadOrStore(n, got); twice {
					s.fail("move %d won twice: %v and %v", n, other, got)
				}
			}
		}
		if c != nil {
			c.Close()
		}
	}
}

// TestSoak checks every reply to random pipelines against a model, while up to two nodes at a time fail.
func TestSoak(t *testing.T) {
	if *soakFor == 0 {
		t.Skip("runs only with -soak and a duration")
	}
	c := startCluster(t, local.Config{Nodes: *soakNodes, Groups: *soakGroups, Retention: 12 * time.Second, Grace: time.Second})
	s := &soak{t: t, addrs: c.Addrs(), seen: map[string]int{}}
	if *soakProxy {
		s.addrs = []string{startSidecar(t, c).addr, startSidecar(t, c, "--timeout", "2.5s").addr}
	}
	var wg sync.WaitGroup
	var n uint64
	start := func(count int, f func(*rand.Rand)) {
		for range count {
			n++
			r := rand.New(rand.NewPCG(*soakSeed, n))
			wg.Go(func() { f(r) })
		}
	}
	var acked atomic.Int64
	var won sync.Map
	start(12**soakScale, s.owner)
	start(1, func(r *rand.Rand) { s.ticker(r, "{tick}", &acked) })
	start(4**soakScale, func(r *rand.Rand) { s.viewer(r, "{tick}", &acked) })
	start(4, func(r *rand.Rand) { s.rival(r, "{rival}", &won) })
	if *soakConfig {
		start(1, func(r *rand.Rand) {
			for !s.stop.Load() {
				time.Sleep(time.Duration(r.IntN(4000)) * time.Millisecond)
				args := [][]string{{"election-timeout", "30ms"}, {"election-timeout", "100ms"}, {"election-timeout", "200ms"}, {"election-timeout", "1s"}, {"suspect-after", "10ms"}, {"suspect-after", "50ms"}, {"retention", "8s"}, {"retention", "20s"}}[r.IntN(8)]
				if _, err := c.Run(bounded(t), "config", append([]string{"set"}, args...)...); err == nil {
					s.note("config")
				}
			}
		})
	}
	r := rand.New(rand.NewPCG(*soakSeed, 0))
	nap := func(most int) { time.Sleep(time.Duration(r.IntN(most)) * time.Millisecond) }
	for began := time.Now(); time.Since(began) < *soakFor && !s.stop.Load(); {
		nodes := slices.Clone(c.Nodes())
		r.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		var undo []func()
		for _, node := range nodes[:1+r.IntN(2)] {
			switch r.IntN(6) {
			case 0:
				node.Kill()
				undo = append(undo, func() { must(t, node.Start()) })
			case 1:
				undo = append(undo, node.Throttle(0.2))
			default:
				node.Pause()
				undo = append(undo, node.Resume)
			}
			nap(200)
		}
		nap([]int{60, 400, 3000}[r.IntN(3)])
		for _, f := range undo {
			f()
			nap(100)
		}
		must(t, c.WaitReady(bounded(t)))
		s.note("fault")
		nap(500)
	}
	s.stop.Store(true)
	wg.Wait()
	for _, k := range slices.Sorted(maps.Keys(s.seen)) {
		t.Log(s.seen[k], k)
	}
	if s.seen["write"] == 0 || s.seen["read"] == 0 {
		t.Error("no write, or no read, was judged")
	}
}
