package faultbench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/netns"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A scenario is the definition of a kind of fault.
type scenario struct {
	name   string
	class  impact.Class
	length time.Duration // by default
	help   string

	inject  injection
	measure func(context.Context, *Config, Kind) (*impact.Row, error) // by default, measureFaults
	load    func(t *trial, script func() error) (*load.Result, error) // by default, a sale

	harm     harm // for measureOverload
	harmKind history.FaultKind

	once         bool // whatever Config.Count says
	byName       bool // no set includes it
	slowDisks    bool
	loopback     bool // it needs no namespaces
	forwarded    bool // its client cannot reach the leader
	inSale       bool // the burst comes during a sale
	burstClients int  // that share it; 0 for one
	zoned        bool
	zoneDelay    time.Duration
}

// An injection does a fault, undoes it, and fills in its times.
type injection func(t *trial, victim *local.Node, f *impact.Fault) error

// A harm begins a fault, and returns what ends it.
type harm func(t *trial, victim *local.Node) (undo func() error, err error)

const (
	lossLength = 2 * time.Second
	slowLength = 4 * time.Second
)

var scenarios = []*scenario{
	{name: "capacity", length: 5 * time.Second, measure: findCapacity, byName: true, help: "the best rate with everything served; later kinds run at half of it"},
	{name: "closed", length: 5 * time.Second, measure: findClosedRate, byName: true, help: "the rate of a closed loop, which becomes the capacity if it is higher"},
	{name: "open", length: 5 * time.Second, measure: findOpenRate, byName: true, help: "the most that is served in an open loop, whatever is refused; it raises the capacity too"},

	{name: "kill", class: impact.Loss, length: lossLength, inject: hold(history.Down, kill), help: "SIGKILL"},
	{name: "freeze", class: impact.Loss, length: lossLength, inject: hold(history.Paused, freeze), help: "SIGSTOP; its kernel still acknowledges packets"},
	{name: "power-off", class: impact.Loss, length: lossLength, inject: hold(history.Down, powerOff), help: "cut, then SIGKILL, so that nobody sees a reset"},
	{name: "cut", class: impact.Loss, length: lossLength, inject: hold(history.Cut, cut(everyLink)), help: "all of its packets are dropped, to and from peers and clients"},
	{name: "cut-out", class: impact.Loss, length: lossLength, inject: hold(history.Cut, cut(outgoing)), help: "only those that it sends"},
	{name: "cut-in", class: impact.Loss, length: lossLength, inject: hold(history.Cut, cut(incoming)), help: "only those sent to it"},
	{name: "cut-peers", class: impact.Loss, length: lossLength, inject: hold(history.Cut, cut(peerLinks)), help: "only those to and from peers"},
	{name: "cut-clients", class: impact.Loss, length: lossLength, inject: hold(history.Hidden, cut(clientLinks)), help: "only those to and from clients"},
	{name: "second", class: impact.Loss, length: lossLength, inject: secondLeader, help: "a leader is killed; 2s later the next one freezes"},
	{name: "cut-zone", class: impact.ZoneLoss, length: lossLength, inject: cutZone, zoned: true, help: "all nodes in its zone, one of three, are cut off"},

	{name: "busy", class: impact.Busy, length: 5 * time.Second, inject: noFault, once: true, load: sellBusily(), help: "--busy times capacity, and refusals are not retried"},
	{name: "busy-kill", class: impact.Busy, length: lossLength, inject: hold(history.Down, kill), load: sellBusily(), help: "the same, with kill"},
	{name: "busy-freeze", class: impact.Busy, length: lossLength, inject: hold(history.Paused, freeze), load: sellBusily(), help: "with freeze"},
	{name: "busy-cut", class: impact.Busy, length: lossLength, inject: hold(history.Cut, cut(everyLink)), load: sellBusily(), help: "with cut"},
	{name: "busy-pause", class: impact.Busy, length: 500 * time.Millisecond, inject: pauseAll, load: sellBusily(), help: "all nodes are stopped together"},
	{name: "busy-moving", class: impact.Busy, length: 5 * time.Second, inject: noFault, once: true, load: sellBusily("--move-every=1s"), help: "other sections become the popular ones every second"},
	{name: "busy-jitter", class: impact.Busy, length: slowLength, inject: everywhere(jitter, noFault), load: sellBusily(), help: "all that clients are sent is suddenly up to 300 ms late"},
	{name: "hot-link", class: impact.Busy, length: 10 * time.Second, inject: everywhere(fitLink(5), noFault), once: true, load: (*trial).sellUnevenly, help: "one group has two fifths of the sale, which no node's link can carry"},
	{name: "hot-link-zone", class: impact.Busy, length: 6 * time.Second, inject: everywhere(fitLink(3.5), cutZone), once: true, zoned: true, load: (*trial).sellUnevenly, help: "the same with cut-zone, on links that are enough for three nodes of five"},
	{name: "flood", class: impact.Flood, length: 5 * time.Second, inject: flood, once: true, load: (*trial).sellCalmly, help: "a calm sale, beside ten connections that write without end"},

	{name: "delay", class: impact.Slow, length: slowLength, inject: hold(history.Delayed, delay(80*time.Millisecond)), help: "all that it sends is 80 ms late"},
	{name: "narrow", class: impact.Slow, length: slowLength, inject: hold(history.Delayed, narrow), help: "100 Mbit/s each way, with a queue of 50 ms"},
	{name: "lossy", class: impact.Slow, length: slowLength, inject: hold(history.Delayed, lossy), help: "5% of its packets are dropped, each way"},
	{name: "slow-disk", class: impact.Slow, length: slowLength, inject: hold(history.Delayed, slowDisk), slowDisks: true, help: "each sync takes 50 ms longer"},
	{name: "throttle", class: impact.Slow, length: slowLength, inject: hold(history.Delayed, throttle), help: "it is stopped for 70 ms of every 100"},
	{name: "half-cpu", class: impact.Slow, length: slowLength, inject: hold(history.Delayed, shareCores), byName: true, help: "a busy loop runs on each of its cores; needs --cores-each, and is in no set"},

	{name: "return", class: impact.CatchUp, length: time.Second, inject: hold(history.Down, kill), help: "it is killed, and started again after the length"},
	{name: "wake", class: impact.CatchUp, length: lossLength, inject: hold(history.Paused, freeze), help: "it is frozen, and woken after the length"},
	{name: "replace", class: impact.CatchUp, length: time.Second, inject: hold(history.Down, wipe), help: "as return, but with an empty folder"},
	{name: "moves", class: impact.CatchUp, inject: moveAll, help: "every group moves a replica; adds a spare node if there is none"},

	{name: "quiet", class: impact.Quiet, length: 20 * time.Second, inject: noFault, once: true, help: "no fault; counts elections"},
	{name: "zones", class: impact.Quiet, length: 20 * time.Second, inject: noFault, once: true, zoneDelay: 20 * time.Millisecond, help: "the same, with a round trip of 20 ms between three zones"},
	{name: "noisy", class: impact.Quiet, length: 20 * time.Second, inject: everywhere(stealTime, noFault), once: true, byName: true, help: "all nodes are stopped at random, for up to 160 ms; counts elections, and is in no set"},
	{name: "idle", length: 10 * time.Second, measure: measureIdle, loopback: true, help: "no fault and no load; counts elections and CPU"},

	overload("overload", "", nil, "a surge to --overload times capacity; refusals are not retried"),
	overload("overload-kill", history.Down, kill, "the same, and a leader is killed two fifths of the way through"),
	overload("overload-freeze", history.Paused, freeze, "or frozen"),
	surge("surge", "", nil, "overload, judged by whether the cluster stays truthful and recovers; these three are in no set"),
	surge("surge-kill", history.Down, kill, "the same with a kill"),
	surge("surge-freeze", history.Paused, freeze, "with a freeze"),
	{name: "backlog", length: 2500 * time.Millisecond, measure: measureBacklog, loopback: true, help: "writes gather during a cold start; timed from the election"},
	{name: "woken", length: 3 * time.Second, measure: measureWoken, loopback: true, byName: true, help: "they gather at a frozen node, which wakes as another is killed; it is in no set"},
	storm("storm", true, "one group at 80% of capacity, a slow failover, and gateways that resend"),
	storm("storm-plain", false, "the same, on ordinary connections"),
	commands("commands-kill", kill, "what 1,000 Go clients send for each call in the 2s after a kill"),
	commands("commands-freeze", freeze, "the same after a freeze"),
	{name: "pending", measure: measurePending, loopback: true, help: "a leader is killed with --pending holds undecided; timed from the election"},
	{name: "forwarded", measure: measurePending, loopback: true, forwarded: true, help: "the same, with the holds sent through its followers"},
	{name: "pending-sale", measure: measurePending, byName: true, inSale: true, burstClients: 48, help: "the same, from 48 clients and in a sale on that group; it is in no set"},
	{name: "seat-maps", class: impact.Slow, length: slowLength, inject: hold(history.Delayed, delay(100*time.Millisecond)), load: (*trial).readSeatMaps, help: "only 500 MGETs of 100 keys a second; the leader is 100 ms late"},
	{name: "cut-off", length: 2 * time.Second, measure: measureCutOff, help: "no load; how soon a node that has been cut off for 3 timeouts says so"},
	{name: "hour", length: time.Hour, measure: measureHour, byName: true, help: "an archive, carts, and each minute a fault and a new show; is all flat? It is in no set"},
}

// matches reports whether name is that of the scenario, or of a set that it is in.
func (s *scenario) matches(name string) bool {
	return name == s.name || !s.byName && (name == "all" || name == "all-"+string(s.class))
}

// Help lists the kinds, with their default lengths.
func Help() string {
	var b strings.Builder
	for _, s := range scenarios {
		name := s.name
		if s.length > 0 {
			name += "=" + s.length.String()
		}
		fmt.Fprintf(&b, "  %-18s %s\n", name, s.help)
	}
	return b.String()
}

// ClassOf returns the class of a kind of fault, which may be followed by =LENGTH.
func ClassOf(kind string) (impact.Class, error) {
	name, _, _ := strings.Cut(kind, "=")
	for _, s := range scenarios {
		if s.name == name && s.class != "" {
			return s.class, nil
		}
	}
	return "", fmt.Errorf("no kind of fault is called %q; 'verdict bench faults --help' lists them", name)
}

// hold returns an injection that does harm for the trial's length, and waits for the victim to be ready.
func hold(kind history.FaultKind, do harm) injection {
	return func(t *trial, victim *local.Node, f *impact.Fault) error {
		f.Start = time.Now()
		defer t.recordFault(kind, victim)()
		undo, err := do(t, victim)
		if err != nil {
			return err
		}
		sleep.For(t.ctx, t.kind.length)
		f.End = time.Now()
		if err := errors.Join(undo(), t.waitReady(victim)); err != nil {
			return err
		}
		if kind == history.Down { // any other node is ready even while it is behind
			f.CaughtUp = time.Now()
		}
		return nil
	}
}

func kill(t *trial, victim *local.Node) (func() error, error) {
	victim.Kill()
	return func() error { return t.restart(victim) }, nil
}

func wipe(_ *trial, victim *local.Node) (func() error, error) { return victim.Start, victim.Wipe() }

func freeze(_ *trial, victim *local.Node) (func() error, error) {
	victim.Pause()
	return withoutError(victim.Resume), nil
}

func powerOff(t *trial, victim *local.Node) (func() error, error) {
	heal, err := cut(everyLink)(t, victim)
	victim.Kill()
	return func() error { return errors.Join(heal(), t.restart(victim)) }, err
}

func cut(choose linkFilter) harm {
	return func(t *trial, victim *local.Node) (func() error, error) {
		return t.network.Cut(t.links(victim, choose))
	}
}

func delay(d time.Duration) harm {
	return func(t *trial, victim *local.Node) (func() error, error) {
		return t.network.Impair(t.links(victim, outgoing), netns.Impairment{Delay: d})
	}
}

func lossy(t *trial, victim *local.Node) (func() error, error) {
	return t.network.Impair(t.links(victim, everyLink), netns.Impairment{Loss: 0.05})
}

func narrow(t *trial, victim *local.Node) (func() error, error) {
	return t.hosts[victim.Name].Limit(100)
}

func slowDisk(_ *trial, victim *local.Node) (func() error, error) {
	return withoutError(victim.SlowDisk(50 * time.Millisecond)), nil
}

func throttle(_ *trial, victim *local.Node) (func() error, error) {
	return withoutError(victim.Throttle(0.3)), nil
}

func withoutError(f func()) func() error {
	return func() error {
		f()
		return nil
	}
}

func cutZone(t *trial, victim *local.Node, f *impact.Fault) error {
	var zone []*local.Node
	var links []netns.Link
	for _, n := range t.cluster.Nodes() {
		if n.Zone == victim.Zone {
			zone = append(zone, n)
			further := slices.DeleteFunc(t.links(n, everyLink), func(l netns.Link) bool { return slices.Contains(links, l) })
			links = append(links, further...)
			defer t.recordFault(history.Cut, n)()
		}
	}
	f.Start = time.Now()
	heal, err := t.network.Cut(links)
	if err != nil {
		return err
	}
	sleep.For(t.ctx, t.kind.length)
	f.End = time.Now()
	return errors.Join(heal(), t.waitReady(zone...))
}

// secondLeader measures only the second of its two faults.
func secondLeader(t *trial, first *local.Node, f *impact.Fault) error {
	defer t.recordFault(history.Down, first)()
	first.Kill()
	sleep.For(t.ctx, lossLength)
	second, err := t.hottestLeader()
	if err != nil {
		return err
	}
	f.Node, f.Led = second.Name, 0
	if err := hold(history.Paused, freeze)(t, second, f); err != nil {
		return err
	}
	return errors.Join(t.restart(first), t.waitReady(first))
}

func moveAll(t *trial, _ *local.Node, f *impact.Fault) error {
	f.Node, f.Led = "", 0
	f.Start = time.Now()
	f.End = f.Start
	ctx, cancel := context.WithTimeout(t.ctx, readyTimeout)
	defer cancel()
	changes, err := t.cluster.Run(ctx, "move", "--all", "--json")
	f.CaughtUp = time.Now()
	moved := 0
	for line := range strings.Lines(string(changes)) {
		if strings.Contains(line, `"remove"`) && strings.Contains(line, `"committed"`) {
			moved++
		}
	}
	t.note = fmt.Sprint(moved, " moved")
	return err
}

func noFault(t *trial, _ *local.Node, f *impact.Fault) error {
	f.Node, f.Led = "", 0
	f.Start = time.Now()
	cores := t.coresDuring(t.kind.length)
	f.End = time.Now()
	t.note = fmt.Sprintf("%.2f cores", cores)
	return nil
}
