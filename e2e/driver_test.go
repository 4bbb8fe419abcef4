package e2e

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
)

// A driver makes one call of a language's client, and describes the answer. An ID of "-" leaves it to the client.
// That of incr or cancel may be ID/term, for SINCE.
//
//	hold ID token ms seat…     limit ID pool n                     incr ID key     cart name (seat | pool=n)…
//	extend ID token ms seat    reserve ID pool token n ms limit    cancel ID key   refund-cart name
//	confirm ID token sold seat claim | unreserve ID pool token     id              follow prefix
//	release ID token seat      refund ID pool n                    pool pool       map
//	try token ms seat…         best ID token n ms prefix row…      bits | left prefix row…
//	write ID command key word…  read command key word…             get key…        ttl key
//	order name data seat…      data | wait name, of a cart
//	wins ID command key word…, which gives only whether the write has won
//	holds token seat…, which holds each by itself, all at once, and gives the first letter of each outcome
//	fail key code, which gives the error of a script that fails with that code
//
// An outcome is "won N", "lost", "failed", "not-applied REASON" or "unknown ID". A wrong call is "refused".
type driver func(line string) string

func (d driver) call(format string, args ...any) string { return d(fmt.Sprintf(format, args...)) }

const pythonDriver = "testdata/conformance/driver.py"

var driverPrograms = map[string]func(*testing.T) []string{
	"python":  func(t *testing.T) []string { return append(inPython(t, pythonDriver), "blocking") },
	"batch":   func(t *testing.T) []string { return append(inPython(t, pythonDriver), "batch") },
	"asyncio": func(t *testing.T) []string { return append(inPython(t, pythonDriver), "asyncio") },
	"node":    func(t *testing.T) []string { return inNode(t, "testdata/conformance/driver.mjs") },
	"java":    func(t *testing.T) []string { return inJava(t, "Driver") },
}

// startDrivers starts one for each language that is installed.
func startDrivers(t *testing.T, s *proxySite, timeout time.Duration) map[string]driver {
	inGo := &goDriver{t: t, c: dialLibrary(t, s.Cluster, client.Options{Timeout: timeout, Patient: true})}
	drivers := map[string]driver{"go": inGo.call}
	for name, program := range driverPrograms {
		t.Run("start "+name, func(needs *testing.T) {
			drivers[name] = startDriver(t, append(program(needs), s.proxy.url(), fmt.Sprint(timeout.Milliseconds())))
		})
	}
	return drivers
}

func startDriver(t *testing.T, argv []string) driver {
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Stderr = t.Output()
	in, err := cmd.StdinPipe()
	must(t, err)
	out, err := cmd.StdoutPipe()
	must(t, errors.Join(err, cmd.Start()))
	t.Cleanup(func() { cmd.Wait() })
	answers := bufio.NewReader(out)
	return func(line string) string {
		fmt.Fprintln(in, line)
		answer, err := answers.ReadString('\n')
		if err != nil {
			return "the driver has ended"
		}
		return strings.TrimSpace(answer)
	}
}

type goDriver struct {
	t     *testing.T
	c     *client.Client
	shown atomic.Value
}

func (d *goDriver) call(line string) string {
	switch ctx, w := d.t.Context(), strings.Fields(line); w[0] {
	case "id":
		return client.NewID().String()
	case "pool":
		p, _ := d.c.Pool(ctx, w[1])
		return fmt.Sprint(p.Limit, p.Sold, p.Held)
	case "try", "best", "bits", "left":
		return d.seats(w)
	case "get", "ttl", "read", "data":
		return d.read(w)
	case "holds":
		return d.holds(w[1], w[2:])
	case "order":
		return describeCart(d.c.ConfirmCart(ctx, client.Cart{Name: w[1], Data: w[2], Seats: w[3:]}))
	case "wait":
		return describeCart(d.c.WaitCart(ctx, w[1]))
	case "cart":
		return d.cart(w[1], w[2:])
	case "fail":
		return fmt.Sprint(d.c.Eval(ctx, "return {err=ARGV[1] .. ' to row B'}", w[1:2], w[2:]).Err)
	case "refund-cart":
		return describeCart(d.c.RefundCart(ctx, w[1]))
	case "follow":
		go d.follow(w[1])
		return "ok"
	case "wins":
		return fmt.Sprint(d.write(w).Won())
	case "map":
		return fmt.Sprint(d.shown.Load())
	default:
		return describeOutcome(d.write(w))
	}
}

func (d *goDriver) write(w []string) client.Outcome {
	number := func(i int) int64 { n, _ := strconv.ParseInt(w[i], 10, 64); return n }
	millis := func(i int) time.Duration { return time.Duration(number(i)) * time.Millisecond }
	var with []client.WriteOption
	text, term, _ := strings.Cut(w[1], "/")
	since, _ := strconv.ParseUint(term, 10, 64)
	id, err := client.ParseID(text)
	if err == nil {
		with = append(with, client.WithID(id), client.Since(since))
	}
	switch ctx := d.t.Context(); w[0] {
	case "hold":
		return d.c.HoldAll(ctx, w[4:], w[2], millis(3), with...)
	case "extend":
		return d.c.Txn(ctx, []client.Condition{client.Equal(w[4], w[2])}, []client.Effect{client.Expire(w[4], millis(3))}, with...)
	case "confirm":
		return d.c.Confirm(ctx, w[4], w[2], w[3], with...)
	case "release":
		return d.c.Release(ctx, w[3], w[2], with...)
	case "limit":
		return d.c.SetPoolLimit(ctx, w[2], number(3), with...)
	case "reserve":
		return d.c.ReserveWithin(ctx, w[2], w[3], number(4), millis(5), number(6), with...)
	case "claim":
		return d.c.Claim(ctx, w[2], w[3], with...)
	case "unreserve":
		return d.c.Unreserve(ctx, w[2], w[3], with...)
	case "refund":
		return d.c.Refund(ctx, w[2], number(3), with...)
	case "write", "wins":
		return d.c.Do(ctx, new(client.Command).Raw(w[2], []byte(w[3]), bytes.Fields([]byte(strings.Join(w[4:], " ")))...), with...)
	case "incr":
		return d.c.Incr(ctx, w[2], 1, with...)
	default:
		return d.c.Cancel(ctx, w[2], id, with...)
	}
}

func (d *goDriver) read(w []string) string {
	switch ctx := d.t.Context(); w[0] {
	case "get":
		items, _ := d.c.MGet(ctx, w[1:]...)
		var values []string
		for _, item := range items {
			values = append(values, cmp.Or(string(item.Value), "null"))
		}
		return strings.Join(values, " ")
	case "data":
		data, _ := d.c.CartData(ctx, w[1])
		return data
	case "ttl":
		w = []string{"read", "PTTL", w[1]}
	}
	reply, err := d.c.Read(d.t.Context(), w[1], w[2], w[3:]...)
	if _, refused := errors.AsType[client.ServerError](err); refused && !errors.Is(err, client.ErrTimeout) {
		return "refused"
	} else if err != nil {
		return err.Error()
	}
	return fmt.Sprint(reply.N)
}

func (d *goDriver) holds(token string, seats []string) string {
	letters := make([]byte, len(seats))
	var all sync.WaitGroup
	for i, seat := range seats {
		all.Go(func() { letters[i] = describeOutcome(d.c.Hold(d.t.Context(), seat, token, 10*time.Minute))[0] })
	}
	all.Wait()
	return string(letters)
}

func (d *goDriver) seats(w []string) string {
	ctx := d.t.Context()
	number := func(i int) int { n, _ := strconv.Atoi(w[i]); return n }
	orRefused := func(answer string, err error) string {
		if err != nil {
			return "refused"
		}
		return answer
	}
	switch section := (client.Section{Prefix: w[1], Rows: w[2:]}); w[0] {
	case "try":
		return describeOutcome(d.c.TryHold(ctx, w[3:], w[1], time.Duration(number(2))*time.Millisecond))
	case "bits":
		bits, err := d.c.SeatMap(ctx, section)
		return orRefused(fmt.Sprintf("%x", bits), err)
	case "left":
		left, err := d.c.SeatsLeft(ctx, section)
		return orRefused(fmt.Sprint(left), err)
	}
	var with []client.WriteOption
	if id, err := client.ParseID(w[1]); err == nil {
		with = append(with, client.WithID(id))
	}
	o := d.c.HoldBest(ctx, client.Section{Prefix: w[5], Rows: w[6:]}, w[2], number(3), time.Duration(number(4))*time.Millisecond, with...)
	return cmp.Or(strings.Join(o.Seats(), " "), describeOutcome(o))
}

func (d *goDriver) cart(name string, items []string) string {
	cart := client.Cart{Name: name, Units: map[string]int64{}}
	for _, item := range items {
		if pool, n, isPool := strings.Cut(item, "="); isPool {
			cart.Units[pool], _ = strconv.ParseInt(n, 10, 64)
		} else {
			cart.Seats = append(cart.Seats, item)
		}
	}
	return describeCart(d.c.ConfirmCart(d.t.Context(), cart))
}

func describeCart(state client.CartState, err error) string {
	if errors.Is(err, client.ErrBadCart) {
		return "refused"
	}
	return string(state)
}

func (d *goDriver) follow(prefix string) {
	for values := range d.c.Follow(d.t.Context(), prefix) {
		d.shown.Store(describeMap(values))
	}
}

func describeMap[V string | []byte](values map[string]V) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(values)) {
		pairs = append(pairs, key+"="+string(values[key]))
	}
	return strings.Join(pairs, " ")
}

func describeOutcome(o client.Outcome) string {
	switch {
	case errors.Is(o.Err, client.ErrIDReused), errors.Is(o.Err, client.ErrCrossSlot):
		return "refused"
	case o.Won():
		return fmt.Sprint("won ", max(o.Result.N, 1))
	case o.Status == client.Committed && o.Err != nil:
		return "failed"
	case o.Status == client.Committed:
		return "lost"
	case o.Status == client.NotApplied:
		return fmt.Sprint("not-applied ", o.Reason)
	}
	return "unknown " + o.ID.String()
}
