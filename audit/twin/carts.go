package twin

import (
	"fmt"
	"slices"
)

// A Sale is the carts, what the outbox said of them, and what the cluster had at the end.
type Sale struct {
	Carts  []*Cart
	Outbox map[string][]string // the results that workers read, by cart
	Stock  Stock
}

// A Cart is one purchase.
type Cart struct {
	Name          string
	Seats         []string
	Units         map[string]int64
	Held, Lacking bool   // every hold won and outlasts the run; one did not win
	Sent          int64  // its first confirm
	Begun         bool   // a confirm gave OK
	Refunds       int    // that gave 1
	Told          []Told // by CART WAIT, in turn
}

// Told is a result that a buyer got. For "sold", Seats has what she then read.
type Told struct {
	Result string
	At     int64
	Seats  []any
}

// A Stock is the state of all carts, once none is under way.
type Stock struct {
	Results, Data, Seats map[string]string // by cart, by cart, and by key
	Sold                 map[string]int64  // by pool
}

func (c *Cart) String() string { return fmt.Sprintf("%+v", *c) }

func (s Sale) check(expect Expect) {
	for _, c := range s.Carts {
		result := s.Stock.Results[c.Name]
		allowed := []string{"sold", "void"}
		switch {
		case !c.Begun:
			allowed = []string{""}
		case c.Lacking:
			allowed = []string{"void"}
		case c.Refunds > 0:
			allowed[0] = "refunded"
		}
		held := slices.Contains(allowed, result) && !(c.Held && result == "void") && c.Refunds <= 1
		expect("cart-ends", held, "a cart ended as %q: %v", result, c)
		for i, told := range c.Told {
			before := told.Result == "sold" && result == "refunded" && (i == 0 || c.Told[i-1].Result == "sold")
			expect("cart-told", told.Result == result || before, "a cart ended as %q: %v", result, c)
			for _, seat := range told.Seats {
				expect("cart-told", seat == "sold:"+c.Name, "a seat of a sold cart was %v: %v", seat, c)
			}
		}
		read := slices.Compact(slices.Sorted(slices.Values(s.Outbox[c.Name])))
		expect("outbox", tells(read, result), "workers read %q of a cart that is %q: %v", read, result, c)
	}
	s.checkWhole(s.Stock, "cart-stock", expect)
}

// tells reports whether an outbox's results for a cart, in order and without repeats, suit its last one.
func tells(results []string, last string) bool {
	if last == "refunded" && len(results) == 2 {
		return slices.Equal(results, []string{"refunded", "sold"})
	}
	return last == "" && len(results) == 0 || slices.Equal(results, []string{last})
}

// checkWhole checks that the sold carts have all their seats and units, and the others none.
func (s Sale) checkWhole(stock Stock, check string, expect Expect) {
	units := map[string]int64{}
	for _, c := range s.Carts {
		result := stock.Results[c.Name]
		expect(check, result == "" || stock.Data[c.Name] == "data-"+c.Name, "the data is %q: %v", stock.Data[c.Name], c)
		for _, seat := range c.Seats {
			value := stock.Seats[seat]
			held := (value == "sold:"+c.Name) == (result == "sold") && value != "lock:"+c.Name && (value != c.Name || result == "")
			expect(check, held, "%s is %q, and its cart %q: %v", seat, value, result, c)
		}
		for pool, n := range c.Units {
			if result == "sold" {
				units[pool] += n
			}
		}
	}
	for pool, sold := range stock.Sold {
		expect(check, sold == units[pool], "%s has sold %d units, and its sold carts have %d", pool, sold, units[pool])
	}
}

// checkRestored checks that a restore has torn no cart, has kept what buyers were told before it, and has no later cart.
func (s Sale) checkRestored(r *Restore, expect Expect) {
	s.checkWhole(*r.Sale, "archive-carts", expect)
	for _, c := range s.Carts {
		result := r.Sale.Results[c.Name]
		held := result == "" || c.Sent <= r.Until && slices.Contains([]string{"sold", "void", "refunded"}, result)
		for _, told := range c.Told {
			held = held && (told.At >= r.From || result == told.Result || told.Result == "sold" && result == "refunded" && c.Refunds > 0)
		}
		expect("archive-carts", held, "after a restore to %d, a cart is %q: %v", r.Until, result, c)
	}
}
