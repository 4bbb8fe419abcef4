package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cart"
)

// A boxOffice has a show in which ann had bought a seat and four units of ten when the backup was taken.
type boxOffice struct {
	operator
	c       *conn
	extract string
}

func newBoxOffice(t *testing.T) *boxOffice {
	t.Parallel()
	untimed(t)
	b := &boxOffice{operator: operate(t, local.Config{Nodes: 1, Groups: 2})}
	b.c = dial(t, b.Addrs()[0])
	b.c.served("POOLLIMIT", "{gig:1}:floor", 10)
	b.buy("ann", "{gig:1}:A1", 4)
	b.extract = b.extractNow(t, "gig:*")
	return b
}

func (b *boxOffice) backUp(t *testing.T) string {
	file := filepath.Join(t.TempDir(), "backup")
	b.run("backup", file)
	return file
}

func (b *boxOffice) extractNow(t *testing.T, tags string) string {
	return saved(t, string(b.run("restore", b.backUp(t), "--tag", tags)))
}

func (b *boxOffice) buy(name, seat string, units int) {
	b.c.served("SET", seat, name, "PX", 3600000)
	confirm := []any{"CART", "CONFIRM", name, seat, "seat"}
	if units > 0 {
		b.c.served("RESERVE", "{gig:1}:floor", name, units, "PX", 3600000)
		confirm = append(confirm, "{gig:1}:floor", units)
	}
	b.c.served(confirm...)
	b.awaitRecord(name, "sold")
}

func (b *boxOffice) refund(name string) {
	b.c.served("CART", "REFUND", name)
	b.awaitRecord(name, "refunded")
}

func (b *boxOffice) awaitRecord(name, state string) {
	eventually(b.t, name+" is "+state, func() bool {
		return strings.HasPrefix(fmt.Sprint(b.c.served("GET", cart.ListOf(name).Record(name))), state+" ")
	})
}

func (b *boxOffice) expectSold(seat any, units int64) {
	b.t.Helper()
	same(b.t, b.c.served("GET", "{gig:1}:A1"), seat)
	same(b.t, b.c.served("POOL", "{gig:1}:floor").([]any)[1], any(units))
}

func TestAnUndoNamesTheCartsWhoseSalesItTakesBack(t *testing.T) {
	b := newBoxOffice(t)
	b.buy("bob", "{gig:1}:A2", 2)
	b.buy("cy", "{gig:2}:A1", 0) // in a tag of which the backup has no key
	b.run("delete", "--match", "{gig:*", "--yes")
	b.load(b.extract)
	b.refuses("2 of the carts may be half sold", "repair-carts")
	for name, want := range map[string]string{"ann": "sold", "bob": "TORN", "cy": "TORN"} {
		same(t, strings.Fields(fmt.Sprint(b.c.served("CART", "WAIT", name, 0)))[0], want)
	}
}

func TestARefundWhileAShowIsDeletedOutlastsTheUndo(t *testing.T) {
	b := newBoxOffice(t)
	b.run("delete", "--match", "{gig:*", "--yes")
	b.refund("ann")
	b.load(b.extract)
	b.run("repair-carts")
	b.expectSold(nil, 0)
}

func TestAnUndoRefundsNoCartTwice(t *testing.T) {
	b := newBoxOffice(t)
	b.buy("bob", "{gig:1}:A2", 6)
	b.refund("ann")
	b.load(b.extract) // the tag has lost nothing
	b.run("repair-carts")
	b.expectSold(nil, 6)

	b.c.served("DEL", "{gig:1}/cart:ann", "{gig:1}:A2")
	b.refuses("do not make them whole: ann bob.", "load", b.extract, "--again")
	b.run("repair-carts")
	b.expectSold(nil, 6)
}

func TestACartIsRefundedToAPoolThatAnUndoHasBroughtBack(t *testing.T) {
	b := newBoxOffice(t)
	b.c.served("DEL", "{gig:1}:floor")
	b.load(b.extract)
	b.expectSold("sold:ann", 4)
	b.refund("ann")
	b.expectSold(nil, 0)
}

func TestAnUndoKeepsAPoolApartFromAnEarlierOne(t *testing.T) {
	b := newBoxOffice(t)
	b.c.served("DEL", "{gig:1}:floor")
	b.c.served("POOLLIMIT", "{gig:1}:floor", 10)
	b.buy("bob", "{gig:1}:A2", 6)
	file := filepath.Join(t.TempDir(), "later")
	b.run("backup", file)
	b.run("delete", "--match", "{gig:*", "--yes")
	b.load(saved(t, string(b.run("restore", file, "--tag", "gig:*"))))
	b.refund("ann")
	b.expectSold(nil, 6)
	b.refund("bob")
	b.expectSold(nil, 0)
}

func TestAnUndoOfAMarkGivesNoUnitsToALaterPool(t *testing.T) {
	b := newBoxOffice(t)
	b.run("delete", "--match", "{gig:*", "--yes")
	b.c.served("POOLLIMIT", "{gig:1}:floor", 10)
	b.buy("bob", "{gig:1}:A2", 6)
	b.refuses("do not make them whole: ann.", "load", b.extract)
	b.expectSold(nil, 6)
	b.refund("ann")
	b.expectSold(nil, 6)
}

func TestASecondUndoBringsBackNoSaleThatItsPoolLacks(t *testing.T) {
	for name, deleted := range map[string]string{"the show": "{gig:*", "the records too": "*"} {
		t.Run(name, func(t *testing.T) {
			b := newBoxOffice(t)
			b.buy("bob", "{gig:1}:A2", 6)
			later := b.extractNow(t, "gig:*")
			b.run("delete", "--match", deleted, "--yes")
			b.load(b.extract)
			b.refuses("do not make them whole: bob.", "load", later, "--again")
			same(t, b.c.served("EXISTS", "{gig:1}:A2", "{gig:1}/cart:bob"), any(int64(0)))

			b.run("delete", "--match", "{gig:*", "--yes") // as the error advises
			b.run("load", later, "--again")
			b.run("repair-carts")
			b.expectSold("sold:ann", 10)
			b.refund("bob")
			b.expectSold("sold:ann", 4)
		})
	}
}

func TestACartThatIsCompletedByHandAfterAnUndoGetsItsUnitsBack(t *testing.T) {
	b := newBoxOffice(t)
	const allowance = "{gig:1}:limit:bob"
	reserve := []any{"RESERVE", allowance, "bob", 2, "PX", 3600000, "LIMIT", 4}
	b.c.served(reserve...)
	b.c.served("CART", "CONFIRM", "bob", allowance, 2)
	b.awaitRecord("bob", "sold")
	b.run("delete", "--match", "{gig:1}:*", "--yes")
	b.load(b.extract)

	b.c.served(reserve...)
	b.c.served("CLAIM", allowance, "bob")
	b.c.served("SET", "{gig:1}/cart:bob", "sold")
	b.run("repair-carts")
	b.refund("bob")
	same(t, b.c.served("POOL", allowance).([]any)[1], any(int64(0)))
}

func TestAnUndoNoticesThatAPoolWasMadeAnewBesideItsCartsMarks(t *testing.T) {
	b := newBoxOffice(t)
	b.run("delete", "--match", "{gig:1}:*", "--yes")
	b.c.served("POOLLIMIT", "{gig:1}:floor", 10)
	b.refuses("do not make them whole: ann.", "load", b.extract)

	b.run("delete", "--match", "{gig:*", "--yes")
	b.load(b.extract, "--again")
	b.expectSold("sold:ann", 4)
}

func TestALoadOfOneLineOfAnExtractKeepsTheCarts(t *testing.T) {
	b := newBoxOffice(t)
	b.c.served("RESERVE", "{gig:2}:floor", "bob", 2, "PX", 3600000, "LIMIT", 10)
	b.c.served("CART", "CONFIRM", "bob", "{gig:2}:floor", 2)
	b.awaitRecord("bob", "sold")
	lines := strings.Split(strings.TrimSpace(string(b.run("restore", b.backUp(t), "--tag", "gig:2"))), "\n")
	pool := slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, `"type":"pool"`) })
	b.c.served("DEL", "{gig:2}:floor")
	for _, cut := range [][]string{lines[pool : pool+1], lines[:len(lines)-1], slices.Concat(lines[:pool], lines[pool+1:])} {
		b.refuses("is not all that", "load", saved(t, cut...))
		same(t, b.c.served("GET", "{gig:2}/cart:bob"), "sold")
	}
	b.load(saved(t, append(lines, strings.TrimSpace(textOf(t, b.extract)))...)) // two whole ones
	same(t, fmt.Sprint(b.c.served("GET", "{gig:2}/cart:bob"), b.c.served("POOL", "{gig:2}:floor")), "sold[10 2 0]")
}

func TestARefundWhileACartsRecordIsDeletedOutlastsTheUndo(t *testing.T) {
	b := newBoxOffice(t)
	everything := b.extractNow(t, "*")
	b.run("delete", "--match", "*", "--yes")
	same(t, b.c.served("CART", "REFUND", "ann"), any(int64(1)))
	same(t, b.c.served("CART", "REFUND", "bob"), any(int64(1))) // which has yet to begin
	b.load(everything)
	b.run("repair-carts")
	b.expectSold(nil, 0)
	b.awaitRecord("ann", "refunded")
	same(t, string(b.run("repair-carts", "--json")), "{}\n")
	same(t, b.c.served("EXISTS", cart.ListOf("bob").EarlyRefund("bob")), any(int64(1)))
}
