package judge

import (
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/audit/record"
)

// checkCarts checks that every gateway was told one result for a cart, and that all of it is sold or none.
func (j *judge) checkCarts(sale record.CartSale) {
	units := map[string]int64{}
	for _, cart := range sale.Carts {
		about := fmt.Sprintf("%+v", *cart)
		sold, void := slices.Contains(cart.Answers, "sold"), slices.Contains(cart.Answers, "void")
		j.expect("cart-result", sold != void && !(sold && cart.Lacking) && !(void && cart.Held), "a cart has no result, two, or the wrong one: "+about)
		for _, seat := range cart.Seats {
			value := sale.Seats[seat]
			whole := sold == (value == "sold:"+cart.Name) && value != "lock:"+cart.Name && value != cart.Name
			j.expect("cart-whole", whole, fmt.Sprintf("%s is %q after %s", seat, value, about))
		}
		for pool, n := range cart.Units {
			if sold {
				units[pool] += n
			}
		}
	}
	for pool, sold := range sale.Sold {
		j.expect("cart-whole", sold == units[pool], fmt.Sprintf("%s has sold %d units, and its sold carts have %d", pool, sold, units[pool]))
	}
}
