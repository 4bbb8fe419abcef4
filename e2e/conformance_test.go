package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A conformance puts the same calls to the clients of all languages.
type conformance struct {
	*proxySite
	drivers map[string]driver
	witness *client.Client // reads what the calls have done
}

func TestClientsOfAllLanguagesConform(t *testing.T) {
	heavy(t)
	t.Parallel()
	site := startProxySite(t, local.Config{Nodes: 3, Groups: 6})
	if site == nil {
		return
	}
	s := conformance{site, startDrivers(t, site, testTimeout), dialClient(t, site.Cluster, client.Options{})}
	t.Run("calls", s.calls)
	t.Run("carts that were left at each step", s.interruptedCarts)
	t.Run("a cart that outlasts its holds", s.lateCart)
	t.Run("a sale under faults", s.saleUnderFaults)
	t.Run("an outage", s.outage)
}

// expectStory makes each line's call, and compares its answer. @ stands for name, and "x := call" keeps an answer as $x.
func expectStory(t *testing.T, name string, d driver, story string) {
	t.Helper()
	names := []string{"@", name}
	for line := range strings.Lines(story) {
		line = strings.Join(strings.Fields(strings.NewReplacer(names...).Replace(line)), " ")
		if variable, call, assigns := strings.Cut(line, " := "); assigns {
			names = append(names, "$"+variable, d(call))
		} else if call, want, expects := strings.Cut(line, " -> "); expects {
			if got := d(call); got != want {
				t.Errorf("%s: %.200s: got %q, want %q", name, call, got, want)
			}
		}
	}
}

func (s conformance) calls(t *testing.T) {
	var largest string
	for i := range 200 {
		largest += fmt.Sprintf(" {@:large}:%0130d", i)
	}
	for name, d := range s.drivers {
		expectStory(t, name, d, textOf(t, "testdata/conformance/calls.txt"))
		expectStory(t, name, d, "hold - @-large 600000"+largest+" -> won 1\n"+
			"cart @-large {@}:more"+largest+" -> refused\n"+
			"cart @-large"+largest+" -> sold")
	}
}

func (s conformance) valueOf(t *testing.T, key string) string {
	item, err := s.witness.Get(bounded(t), key)
	must(t, err)
	return string(item.Value)
}

// takeSteps plays a gateway of the last release that stops after n steps of a cart, unseen by the finisher. It returns the next step, or the result.
func (s conformance) takeSteps(t *testing.T, step []string, n int) []string {
	for ; n > 0 && len(step) > 1; n-- {
		o := s.witness.Eval(bounded(t), client.Script(textOf(t, oldCartScriptPath)), []string{step[0], step[0]}, step[1:])
		must(t, o.Err)
		if o.Result.Kind == client.KindBytes {
			return []string{string(o.Reply().Body)}
		}
		step = nil
		for word := range o.Reply().Elements() {
			step = append(step, string(word.Body))
		}
	}
	return step
}

// A gateway is paused after each number of steps, and one hold may end meanwhile. Another finishes the cart.
// The holds are then made again, as by a late copy, and the first gateway wakes. It may die after any further step.
func (s conformance) interruptedCarts(t *testing.T) {
	const steps = 8 // open, lock three parts, finish them, close
	languages, turn := slices.Sorted(maps.Keys(s.drivers)), 0
	for taken := 1; taken < steps; taken++ {
		for part, lapse := range []string{"release - @ {@:a}:1", "unreserve - {@:b} @", "release - @ {@:c}:1", "id"} {
			name, d := fmt.Sprint("left", turn), s.drivers[languages[(taken+part)%len(languages)]]
			turn++
			hold := func() {
				d.call("hold - %s 600000 {%[1]s:a}:1", name)
				d.call("reserve - {%s:b} %[1]s 2 600000 9", name)
				d.call("reserve - {%s:c} %[1]s 3 600000 9", name)
				d.call("hold - %s 600000 {%[1]s:c}:1", name)
			}
			look := func() string {
				return fmt.Sprintf("%s, %s, %s, %s", s.valueOf(t, "{"+name+":a}:1"), d.call("pool {%s:b}", name), d.call("pool {%s:c}", name), s.valueOf(t, "{"+name+":c}:1"))
			}
			// A second refund would take back this other buyer's unit.
			expectStory(t, name, d, "reserve - {@:b} other 1 600000 9 -> won 1\nclaim - {@:b} other -> won 1")
			hold()
			paused := s.takeSteps(t, strings.Fields(strings.ReplaceAll(listOf(name)+" open @ {@:a}:1 seat {@:b} 2 {@:c} 3 {@:c}:1 seat", "@", name)), taken)
			d(strings.ReplaceAll(lapse, "@", name))
			told := d(strings.ReplaceAll("cart @ {@:a}:1 {@:b}=2 {@:c}=3 {@:c}:1", "@", name))

			result, state := "void", ", 9 1 0, 9 0 0, "
			if wasLocked := taken > part+1; wasLocked || lapse == "id" {
				result, state = "sold", fmt.Sprintf("sold:%s, 9 3 0, 9 3 0, sold:%[1]s", name)
			}
			same(t, told, result)
			same(t, look(), state)
			hold()
			for state = look(); len(paused) > 1; same(t, look(), state) {
				paused = s.takeSteps(t, paused, 1)
			}
			same(t, paused[0], result)
		}
	}
}

// The holds' time runs out while a cart is half sold. It is void only if this machine was too slow to lock them.
func (s conformance) lateCart(t *testing.T) {
	d := s.drivers["go"]
	for ms := 200; ; ms *= 2 {
		name := fmt.Sprint("late", ms)
		expectStory(t, name, d, fmt.Sprintf(`hold - @ %d {@:a}:1 -> won 1
			reserve - {@:b} @ 2 %[1]d 9 -> won 1
			hold - @ %[1]d {@:b}:1 {@:b}:spare -> won 1`, ms))
		next := s.takeSteps(t, strings.Fields(strings.ReplaceAll(listOf(name)+" open @ {@:a}:1 seat {@:b} 2 {@:b}:1 seat", "@", name)), 4)
		if s.valueOf(t, "{"+name+":a}:1") != "sold:"+name {
			same(t, s.takeSteps(t, next, 9), []string{"void"})
			continue
		}
		eventually(t, "a hold outside the cart expires", func() bool { return s.valueOf(t, "{"+name+":b}:spare") == "" })
		expectStory(t, name, d, "hold - bob 1000 {@:b}:1 -> lost\ncart @ {@:a}:1 {@:b}=2 {@:b}:1 -> sold\npool {@:b} -> 9 2 0")
		same(t, s.valueOf(t, "{"+name+":b}:1"), "sold:"+name)
		return
	}
}

// A saleRecord is what the buyers were told.
type saleRecord struct {
	mu    sync.Mutex
	seats map[string]string
	carts int
}

// buy makes a language's nth round. Its counter shows a write that is lost or repeated, and all languages contend for seats.
func (r *saleRecord) buy(t *testing.T, language string, d driver, n int64) {
	r.mu.Lock()
	seat := fmt.Sprint("{sale}:", r.carts+rand.IntN(8))
	r.mu.Unlock()
	cart := fmt.Sprint(language, n)
	expectStory(t, cart, d, fmt.Sprintf("incr - rounds:%s -> won %d", language, n))
	held := d.call("hold - %s 600000 %s", cart, seat)
	result := map[string]string{"won 1": "sold", "lost": "void"}[held]
	if result == "" {
		t.Errorf("%s: the hold is %s", cart, held)
	}
	expectStory(t, cart, d, "reserve - {sale:floor} @ 2 600000 1000000 -> won 1\ncart @ {sale:floor}=2 "+seat+" -> "+result)
	if result == "sold" {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.seats[seat] += "sold:" + cart
		r.carts++
	}
}

func (s conformance) saleUnderFaults(t *testing.T) {
	record := &saleRecord{seats: map[string]string{}}
	for page := range 3 { // so that a listing has several
		var seats []string
		for i := range 500 {
			seats = append(seats, fmt.Sprint("{sale}:guest", page, ":", i))
			record.seats[seats[i]] = "gäst"
		}
		same(t, s.witness.HoldAll(bounded(t), seats, "gäst", 0).Won(), true)
	}
	var buyers sync.WaitGroup
	var ended atomic.Bool
	stop := func() { ended.Store(true); buyers.Wait() }
	defer stop()
	rounds := map[string]*atomic.Int64{}
	for name, d := range s.drivers {
		same(t, d("follow {sale}:"), "ok")
		count := new(atomic.Int64)
		rounds[name] = count
		buyers.Go(func() {
			for !ended.Load() && !t.Failed() {
				record.buy(t, name, d, count.Add(1))
			}
		})
	}
	progress := func() {
		s.witness.Hold(bounded(t), fmt.Sprint("{sale}:brief", rand.Int()), "ann", 100*time.Millisecond)
		for name, count := range rounds {
			before := count.Load()
			eventually(t, name+" moves on", func() bool { return count.Load() > before+2 || t.Failed() })
		}
	}
	s.inflict(t, progress)
	for range 10 {
		must(t, s.proxy.Process.Kill())
		s.proxy.Wait()
		s.startProxy()
		progress()
	}
	stop()
	t.Log(record.carts, "carts sold")
	for name, d := range s.drivers {
		same(t, d("pool {sale:floor}"), fmt.Sprint("1000000 ", 2*record.carts, " 0"))
		eventually(t, name+"'s map has just the seats that were sold", func() bool { return d("map") == describeMap(record.seats) || t.Failed() })
	}
}

// With every node frozen, each client must say that it does not know. Another gateway then settles what it stored.
func (s conformance) outage(t *testing.T) {
	hasty, id := startDrivers(t, s.proxySite, 500*time.Millisecond), map[string]string{}
	for name, d := range hasty {
		eventually(t, name+" is connected", func() bool { return d.call("release - ann {%s:out}:0", name) == "lost" })
		expectStory(t, name, s.drivers[name], "hold - @-out 600000 {@:out}:2 -> won 1")
		id[name] = d("id")
	}
	for _, node := range s.Nodes() {
		node.Pause()
	}
	var all sync.WaitGroup
	for name, d := range hasty {
		all.Go(func() {
			expectStory(t, name, d, fmt.Sprintf("hold %s ann 600000 {@:out}:1 -> unknown %[1]s\ncart @-out {@:out}:2 -> pending", id[name]))
		})
	}
	all.Wait()
	for _, node := range s.Nodes() {
		node.Resume()
	}
	for name, d := range s.drivers {
		seat := "{" + name + ":out}:1"
		fate := d.call("cancel %s %s", id[name], seat)
		same(t, d.call("hold %s ann 600000 %s", id[name], seat), fate)
		same(t, fate, map[string]string{"ann": "won 1", "": "not-applied cancelled"}[s.valueOf(t, seat)])
		for owner := range s.drivers {
			expectStory(t, owner, d, "cart @-out {@:out}:2 -> sold\ncart @-out {@:out}:3 -> refused")
		}
	}
}
