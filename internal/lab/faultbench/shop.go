package faultbench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	operationsPerCart = 5000 // of the sale beside the shop
	keysPerShowKey    = 50   // likewise
	showSections      = 16
	admitted          = 100  // visitors at a time
	waiting           = 1000 // in the room at all times
)

// A shop sells one show, and checks every answer. Visitors stand in a
// sorted set, and each buys a cart of a seat and a standing ticket. A worker reads the outbox.
//
// Its calls use the trial's context, so that a show which has begun is also checked and deleted.
type shop struct {
	*hour
	client *client.Client
	show   string
	sold   int             // carts of that show
	unpaid map[string]bool // sold carts that the outbox has not given yet
}

// runShop opens shows until closing ends.
func (h *hour) runShop(closing context.Context) error {
	c, err := client.Dial(h.ctx, h.cluster.Addrs(), client.Options{Dial: h.dialAsClient, Patient: true, Timeout: readyTimeout})
	if err != nil {
		return err
	}
	defer c.Close()
	for _, list := range cart.Lists {
		if _, err := (&shop{hour: h, client: c}).write(list.Outbox(), "XGROUP CREATE", list.Outbox(), "payments 0 MKSTREAM"); err != nil {
			return err
		}
	}
	var removal errgroup.Group // which scans all keys, and so overlaps the next show
	defer removal.Wait()
	for h.shows == 0 || closing.Err() == nil {
		h.shows++
		s := &shop{hour: h, client: c, show: fmt.Sprint("gig", h.shows), unpaid: map[string]bool{}}
		for _, step := range []func() error{s.load, func() error { return s.sell(closing) }, s.audit, removal.Wait} {
			if err := step(); err != nil {
				return fmt.Errorf("during %s: %w", s.show, err)
			}
		}
		h.carts += s.sold
		removal.Go(s.remove)
	}
	return removal.Wait()
}

func (s *shop) room() string         { return fmt.Sprintf("{%s:room}", s.show) }
func (s *shop) tag(i int) string     { return fmt.Sprintf("{%s:%d}", s.show, i%showSections) }
func (s *shop) pool(i int) string    { return s.tag(i+1) + ":standing" }
func (s *shop) seat(i int) string    { return fmt.Sprint(s.tag(i), ":seat:", i) }
func (s *shop) visitor(i int) string { return fmt.Sprint(s.show, "-", i) } // and her cart

func (s *shop) load() error {
	text := []byte("key,value,type\n")
	for i := range showSections {
		text = fmt.Appendf(text, "%s,1000000000,pool\n", s.pool(i))
	}
	for i := range s.Keys / keysPerShowKey {
		text = fmt.Appendf(text, "%s:press:%d,%s,\n", s.tag(i), i, strings.Repeat("x", s.ValueSize))
	}
	path := filepath.Join(s.dir, "show.csv")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return err
	}
	if err := s.command("load", path, "--again"); err != nil {
		return err
	}
	return s.arrive(0, waiting)
}

func (s *shop) arrive(first, n int) error {
	words := []string{"ZADD", s.room()}
	for i := first; i < first+n; i++ {
		words = append(words, fmt.Sprint(i), s.visitor(i))
	}
	added, err := s.write(s.room(), words...)
	if err == nil && added.N != int64(n) {
		return fmt.Errorf("%d visitors arrived, and %d were added", n, added.N)
	}
	return err
}

// sell lasts for one period.
func (s *shop) sell(closing context.Context) error {
	pause := time.Duration(admitted * operationsPerCart / s.rate() * float64(time.Second))
	ctx, cancel := context.WithTimeout(closing, s.period)
	defer cancel()
	for due := time.Now(); s.sold == 0 || sleep.For(ctx, time.Until(due)) && ctx.Err() == nil; due = due.Add(pause) {
		for _, step := range []func() error{s.admit, s.buyAll, s.readOutbox} {
			if err := step(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *shop) admit() error {
	if err := s.arrive(s.sold+waiting, admitted); err != nil {
		return err
	}
	reply, err := s.write(s.room(), "ZPOPMIN", s.room(), fmt.Sprint(admitted))
	got := slices.DeleteFunc(texts(reply), func(text string) bool { return !strings.HasPrefix(text, s.show) })
	if err == nil && (len(got) != admitted || got[0] != s.visitor(s.sold) || got[admitted-1] != s.visitor(s.sold+admitted-1)) {
		return fmt.Errorf("%s was first in line, and %q were admitted", s.visitor(s.sold), got)
	}
	return err
}

func (s *shop) buyAll() error {
	var buyers errgroup.Group
	for range admitted {
		i := s.sold
		s.sold, s.unpaid[s.visitor(i)] = i+1, true
		buyers.Go(func() error { return s.buy(i) })
	}
	return buyers.Wait()
}

func (s *shop) buy(i int) error {
	name, seat, pool := s.visitor(i), s.seat(i), s.pool(i)
	for _, hold := range []*client.Command{
		new(client.Command).Hold([]byte(seat), []byte(name), time.Hour),
		new(client.Command).Reserve([]byte(pool), []byte(name), 1, time.Hour),
	} {
		if o := s.do(hold); !o.Won() {
			return fmt.Errorf("a hold for %s, which has no rival, was %v", name, o)
		}
	}
	var err error
	state := client.Pending
	for deadline := time.Now().Add(readyTimeout); state == client.Pending && s.ctx.Err() == nil && time.Now().Before(deadline); {
		state, err = s.client.ConfirmCart(s.ctx, client.Cart{Name: name, Seats: []string{seat}, Units: map[string]int64{pool: 1}, Data: name})
	}
	if state != client.Sold {
		return fmt.Errorf("the cart %s, which had all its holds, is %q (%v)", name, state, err)
	}
	return nil
}

// readOutbox takes what is there. Each sold cart must come once.
func (s *shop) readOutbox() error {
	lists := map[cart.List]bool{}
	for name := range s.unpaid {
		lists[cart.ListOf(name)] = true
	}
	for list := range lists {
		outbox := list.Outbox()
		reply, err := s.write(outbox, "XREADGROUP GROUP payments worker STREAMS", outbox, ">")
		if err != nil {
			return err
		}
		fields := texts(reply)
		if len(fields) == 0 {
			continue
		}
		done := []string{"XACK", outbox, "payments"}
		for entry := range slices.Chunk(fields[1:], 5) { // ID cart NAME result RESULT
			if len(entry) != 5 || !s.unpaid[entry[2]] || entry[4] != string(client.Sold) {
				return fmt.Errorf("%s gave %q, which is no sale that awaits payment", outbox, entry)
			}
			delete(s.unpaid, entry[2])
			done = append(done, entry[0])
		}
		if _, err := s.write(outbox, done...); err != nil {
			return err
		}
	}
	return nil
}

func (s *shop) audit() error {
	for deadline := time.Now().Add(readyTimeout); len(s.unpaid) > 0; sleep.For(s.ctx, 10*time.Millisecond) {
		if err := s.readOutbox(); err != nil {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%d sold carts never came to the outbox", len(s.unpaid))
		}
	}
	for section := range showSections {
		var seats, want []string
		for i := section; i < s.sold; i += showSections {
			seats, want = append(seats, s.seat(i)), append(want, "sold:"+s.visitor(i))
		}
		if pool, err := s.client.Pool(s.ctx, s.pool(section)); err != nil || pool.Sold != int64(len(seats)) || pool.Held != 0 {
			return fmt.Errorf("%s is %+v after %d sales (%v)", s.pool(section), pool, len(seats), err)
		}
		for i, seat := range seats {
			if item, err := s.client.Get(s.ctx, seat); err != nil || string(item.Value) != want[i] {
				return fmt.Errorf("%s is %q, and not %q (%v)", seat, item.Value, want[i], err)
			}
		}
	}
	return nil
}

// remove deletes the show and its carts' records, as the manual says. Their notes stay, until they expire after a week.
func (s *shop) remove() error {
	if err := s.command("delete", "--match", "{*"+s.show+"[:\\-]*", "--yes"); err != nil {
		return err
	}
	for _, key := range []string{s.seat(0), cart.ListOf(s.visitor(0)).Record(s.visitor(0))} {
		if item, err := s.client.Get(s.ctx, key); err != nil || item.Found {
			return fmt.Errorf("%s is %q after it was deleted (%v)", key, item.Value, err)
		}
	}
	return nil
}

// command names all nodes, since any may be down.
func (s *shop) command(name string, args ...string) error {
	_, err := s.cluster.Run(s.ctx, name, append(args, "--addr", strings.Join(s.cluster.Addrs(), ","), fmt.Sprint("--timeout=", readyTimeout))...)
	return err
}

// write takes a command's words, of which several may be in one string.
func (s *shop) write(key string, words ...string) (client.Value, error) {
	var args [][]byte
	for word := range strings.FieldsSeq(strings.Join(words, " ")) {
		args = append(args, []byte(word))
	}
	o := s.do(new(client.Command).Words([]byte(key), args...))
	if o.Status != client.Committed || o.Err != nil {
		return client.Value{}, fmt.Errorf("%s on %s was %v", words[0], key, o)
	}
	return o.Reply(), nil
}

// do sends a write again while it is not applied.
func (s *shop) do(cmd *client.Command) client.Outcome {
	for deadline := time.Now().Add(readyTimeout); ; {
		o := s.client.Do(s.ctx, cmd)
		if o.Status != client.NotApplied || time.Now().After(deadline) || !sleep.For(s.ctx, 10*time.Millisecond) {
			return o
		}
	}
}

// texts returns the strings in a reply, however they are nested.
func texts(v client.Value) (all []string) {
	if v.Kind == client.KindBytes {
		return []string{string(v.Body)}
	}
	for e := range v.Elements() {
		all = append(all, texts(e)...)
	}
	return all
}
