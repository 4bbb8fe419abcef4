package host

import (
	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/finisher"
	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A cartList is one whose records are in a group of this host.
type cartList struct {
	group    *group
	finisher *finisher.Finisher
}

// FinishCarts has the host finish the carts of the groups that it leads. It is called once, after the first map.
// submit is as for [finisher.New], and takes a request for any group of the cluster.
func (h *Host) FinishCarts(submit func(*request.Request)) {
	e := new(eval.Evaluator)
	for _, list := range cart.Lists {
		if g := h.group(cluster.GroupOf(cluster.Slot([]byte(list)), h.w.Groups)); g != nil {
			h.carts = append(h.carts, cartList{g, finisher.New(h.w, list, e, submit)})
		}
	}
}

func (h *Host) flushCarts() (more bool) {
	for _, l := range h.carts {
		if g := l.group; g.replica != nil && g.told.leader == h.w.Self && g.state() != nil {
			more = l.finisher.Lead(g.told.term, g.state()) || more
		} else {
			l.finisher.Follow()
		}
	}
	return more
}
