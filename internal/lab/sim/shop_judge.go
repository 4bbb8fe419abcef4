package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A shop judges carts by the manual, on the reference logs' states, after each write that names one. It shares no code with the carts.
type shop struct {
	s     *sim
	carts map[string]*purchase
	all   []*purchase
}

// A purchase is what the buyer of a cart knows.
type purchase struct {
	name  string
	items []purchased

	lasting        bool // it has all its holds, and they outlast the run
	mayHaveBegun   int  // confirms that were not told not-applied
	mayBeRefunded  bool
	refundPromised bool

	record        string // when it was last judged
	closedBelow11 bool   // when there was no outbox
}

type purchased struct {
	tag, key string
	units    int64  // 0 for a seat
	mark     string // when it was last judged
}

func (it purchased) word() string {
	if it.units == 0 {
		return "seat"
	}
	return strconv.FormatInt(it.units, 10)
}

func (p *purchase) list() string {
	sum := 0
	for _, r := range p.name {
		sum += int(r)
	}
	return fmt.Sprintf("{carts:%d}", sum%16)
}

func (sh *shop) add(p *purchase) { sh.carts[p.name], sh.all = p, append(sh.all, p) }

func (sh *shop) get(key string) kv.Key { return sh.s.groups[sh.groupOf(key)].state.Get([]byte(key)) }

func (sh *shop) record(p *purchase) string {
	state, _, _ := strings.Cut(string(sh.get(p.list()+":order:"+p.name).Value), " ")
	return state
}

// applied is told of each write that a reference log has executed.
func (sh *shop) applied(w command.Write) {
	if sh == nil || w.Kind() != command.General {
		return
	}
	for _, word := range w.Call().AppendWords(nil) {
		if p := sh.carts[string(word)]; p != nil {
			sh.judge(p)
		}
	}
}

var markMayFollow = map[string][]string{"": {"lock", "void"}, "lock": {"sold", "void"}, "sold": {"refunded"}}

// judge checks what holds of a cart at every instant, and returns how many of its items have each mark.
func (sh *shop) judge(p *purchase) (marks map[string]int) {
	marks, record := map[string]int{}, sh.record(p)
	fail := func(check string) { sh.s.fail("cart: "+check, "%+v, whose record is %q", *p, record) }
	if p.record == "open" && record != "open" {
		p.closedBelow11 = sh.s.groups[sh.groupOf(p.list())].state.Rules().Level < 11
	}
	p.record = record
	for i := range p.items {
		it := &p.items[i]
		mark := string(sh.get(it.tag + "/cart:" + p.name).Value)
		if mark != it.mark && !slices.Contains(markMayFollow[it.mark], mark) {
			fail("a mark went to " + strconv.Quote(mark))
		}
		it.mark = mark
		marks[mark]++
		seat := sh.get(it.key)
		taken := strings.HasSuffix(string(seat.Value), ":"+p.name)
		if has := mark == "lock" || mark == "sold"; it.units == 0 && (has != taken || has && (string(seat.Value) != mark+":"+p.name || seat.Deadline != 0)) {
			fail("a seat is not as its mark says")
		}
	}
	all, sold := len(p.items), marks["sold"]+marks["refunded"]
	switch {
	case sold > 0 && sold+marks["lock"] < all:
		fail("half sold")
	case record == "" && marks[""] < all, record != "" && p.mayHaveBegun == 0:
		fail("begun without a confirm")
	case marks["void"] > 0 && p.lasting:
		fail("void with all its holds")
	case marks["refunded"] > 0 && (!p.mayBeRefunded || !strings.HasPrefix(record, "refund")), record == "refunding" && sold < all:
		fail("refunded out of turn")
	case record != "" && record != "open" && record != "refunding" && marks[record] < all:
		fail("closed too soon")
	}
	sh.s.mark("checked.cart")
	return marks
}

// judgeAnswer checks a result as it reaches a buyer. afterRefund is whether she knew of a refund before she asked.
func (sh *shop) judgeAnswer(p *purchase, answer string, afterRefund bool) {
	sh.s.mark("cart.answer." + answer)
	marks := sh.judge(p)
	agree := marks[answer]
	if answer == "sold" && !afterRefund {
		agree += marks["refunded"]
	}
	if answer != "pending" && (agree < len(p.items) || answer == "sold" && afterRefund) {
		sh.s.fail("cart: answer", "%+v is called %s", *p, answer)
	}
}

// settled reports whether every cart that has begun has ended.
func (sh *shop) settled() bool {
	return !slices.ContainsFunc(sh.all, func(p *purchase) bool { return sh.record(p) == "open" || sh.record(p) == "refunding" })
}

// conclude checks the stock, once all carts have ended.
func (sh *shop) conclude() {
	sold, announced := map[string]int64{}, sh.outboxes()
	for _, p := range sh.all {
		sh.judge(p)
		record := sh.record(p)
		sh.s.mark("cart.end." + record)
		if record == "sold" && p.refundPromised {
			sh.s.fail("cart: refund", "%+v is still sold", *p)
		}
		want := strings.Replace(record, "refunded", "soldrefunded", 1)
		if p.closedBelow11 {
			want = want[len("sold"):]
		}
		if announced[p.name] != want {
			sh.s.fail("cart: outbox", "%+v is %s, and the outbox says %q", *p, record, announced[p.name])
		}
		for _, it := range p.items {
			if record == "sold" {
				sold[it.key] += it.units
			}
		}
	}
	for i := range shopTags {
		pool := fmt.Sprintf("{shop/%d}", i)
		if got := effect.PoolOf(sh.get(pool).Value).Sold; got != sold[pool] {
			sh.s.fail("cart: stock", "pool %s has sold %d units, and the carts have %d", pool, got, sold[pool])
		}
	}
}

// outboxes returns the results of each cart, in order and joined.
func (sh *shop) outboxes() map[string]string {
	results := map[string]string{}
	for i := range 16 {
		key := fmt.Sprintf("{carts:%d}:outbox", i)
		items := new(eval.Evaluator).Read(sh.s.groups[sh.groupOf(key)].state, nil, encode([]string{"XRANGE", key, "-", "+"}).Query, 0)
		entries, _ := value.Cut(items.First().Value)
		for entry := range entries.Elements() {
			fields := slices.Collect(slices.Collect(entry.Elements())[1].Elements())
			results[string(fields[1].Body)] += string(fields[3].Body)
		}
	}
	return results
}
