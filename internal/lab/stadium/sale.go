package stadium

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/load"
)

const (
	arrivalGap   = 2500 * time.Microsecond
	holdTime     = 4 * time.Second
	longestPay   = 2500 * time.Millisecond
	leaverShare  = 0.15
	betweenShows = 8 * time.Second
)

// A sale is the buyers, and what they have been told.
type sale struct {
	client *client.Client
	seats  *seatMap
	tell   func(answer)

	mu     sync.Mutex
	totals totals
	sales  []purchase // of this show
}

type totals struct {
	Committed  int    `json:"committed"`
	NotApplied int    `json:"notApplied"` // attempts
	Unknown    int    `json:"unknown"`
	Audit      string `json:"audit"` // once the show is sold out
}

type purchase struct{ key, value string }

// An answer is what one write was told.
type answer struct {
	Buyer    int     `json:"buyer"`
	Action   string  `json:"action"`
	Section  int     `json:"section"`
	Seat     int     `json:"seat"`
	Status   string  `json:"status"`
	Won      bool    `json:"won"`
	Refusals int     `json:"refusals"`
	Millis   float64 `json:"ms"`

	began time.Time
	group int
}

// sellShow sells every seat, checks who has each, and empties the stadium again.
func (s *sale) sellShow(ctx context.Context) error {
	var buyers sync.WaitGroup
	for buyer := 1; !s.seats.allAre(sold) && sleep(ctx, arrivalGap); buyer++ {
		buyers.Go(func() { s.buy(ctx, buyer) })
	}
	buyers.Wait()
	if err := s.audit(ctx); err != nil {
		return err
	}
	s.setAudit(fmt.Sprintf("Sold out, and read back: each of %s confirmed seats belongs to its buyer.", load.Commas(int64(len(s.sales)))))
	sleep(ctx, betweenShows)
	for !s.seats.allAre(free) && ctx.Err() == nil {
		s.empty(ctx)
	}
	s.sales = nil
	s.setAudit("")
	return ctx.Err()
}

func (s *sale) buy(ctx context.Context, buyer int) {
	section := rand.IntN(sections)
	seat, found := chooseSeat(s.seats.all()[section])
	if !found {
		return
	}
	key, token, owner := keyOf(section, seat), fmt.Sprint("held:", buyer), fmt.Sprint("sold:", buyer)
	a := answer{Buyer: buyer, Action: "hold", Section: section, Seat: seat, group: s.client.Group([]byte(key)), began: time.Now()}
	holds := s.record(a, s.client.Hold(ctx, key, token, holdTime))
	if !holds || rand.Float64() < leaverShare {
		return
	}
	sleep(ctx, rand.N(longestPay))
	a.Action, a.began = "confirm", time.Now()
	if s.record(a, s.client.Confirm(ctx, key, token, owner)) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.sales = append(s.sales, purchase{key, owner})
	}
}

// chooseSeat returns one that looks free, and most likely one near the front.
func chooseSeat(letters string) (seat int, found bool) {
	from := min(strings.IndexByte(letters, free)+int(rand.ExpFloat64()*2*rowSeats), strings.LastIndexByte(letters, free))
	if from < 0 {
		return 0, false
	}
	return from + strings.IndexByte(letters[from:], free), true
}

func (s *sale) record(a answer, o client.Outcome) (won bool) {
	a.Status, a.Won, a.Refusals, a.Millis = o.Status.String(), o.Won(), o.Refusals, time.Since(a.began).Seconds()*1000
	s.tell(a)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.totals.NotApplied += o.Refusals
	switch o.Status {
	case client.Committed:
		s.totals.Committed++
	case client.Unknown:
		s.totals.Unknown++
	}
	return a.Won
}

func (s *sale) audit(ctx context.Context) error {
	stored := map[string]string{}
	for section := range sections {
		for values := range s.client.Follow(ctx, prefixOf(section)) { // the first map is a new listing
			for key, value := range values {
				stored[key] = string(value)
			}
			break
		}
	}
	for _, p := range s.sales {
		if stored[p.key] != p.value {
			return fmt.Errorf("the audit failed: %s was confirmed as %s, and is %q", p.key, p.value, stored[p.key])
		}
	}
	return nil
}

func (s *sale) empty(ctx context.Context) {
	for section := range sections {
		var deletes []client.Effect
		for seat := range sectionSize {
			deletes = append(deletes, client.Delete(keyOf(section, seat)))
		}
		s.client.Txn(ctx, nil, deletes)
		sleep(ctx, 40*time.Millisecond)
	}
}

func (s *sale) setAudit(text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.totals.Audit = text
}

func (s *sale) snapshot() totals {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.totals
}

// sleep reports whether d has passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
