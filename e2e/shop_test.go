package e2e

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"html"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	cartkeys "github.com/tallyhoe/verdict/internal/model/cart"
)

var shopKills = flag.Int("shop-kills", 3, "how many times to kill a leader, the shop's gateway and its worker")

// A shopper is a browser. It repeats a request that gets no answer, or a 503.
type shopper struct {
	t    *testing.T
	site string
	http http.Client
	page string
}

func enterShop(t *testing.T, site, name string) *shopper {
	jar, _ := cookiejar.New(nil)
	s := &shopper{t: t, site: site, http: http.Client{Jar: jar}}
	s.send("/enter", "name", name)
	return s
}

// send posts a form, or gets a page if there are no fields. It returns the page that follows.
func (s *shopper) send(path string, fields ...string) string {
	form, method := url.Values{}, http.MethodGet
	for i := 0; i < len(fields); i += 2 {
		form.Set(fields[i], fields[i+1])
		method = http.MethodPost
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), testTimeout)
	defer cancel()
	for s.page = ""; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		request, _ := http.NewRequestWithContext(ctx, method, s.site+path, strings.NewReader(form.Encode()))
		if reply, err := s.http.Do(request); err == nil {
			body, err := io.ReadAll(reply.Body)
			reply.Body.Close()
			if err == nil && reply.StatusCode != http.StatusServiceUnavailable && strings.HasSuffix(string(body), "</html>") {
				s.page = string(body)
				return s.page
			}
		}
	}
	s.t.Errorf("the shop has not answered %s", path)
	return ""
}

func (s *shopper) find(pattern string) string { return joinMatches(pattern, s.page) }

// place is empty once she is inside.
func (s *shopper) place() string {
	s.send("/")
	return s.find(`id="place">(\d+)`)
}

// choose returns the cart, or nothing if she has not got the tickets.
func (s *shopper) choose(formID string, stalls, balcony, standing int) (cart string) {
	s.send("/choose", "form_id", formID, "stalls", fmt.Sprint(stalls), "balcony", fmt.Sprint(balcony), "standing", fmt.Sprint(standing))
	return s.find(`<tr id="(\w+-` + formID + `)"`)
}

func (s *shopper) state(cart string) string { return s.find(`<tr id="` + cart + `" class="(\w+)"`) }

func (s *shopper) expect(texts ...string) {
	s.t.Helper()
	for _, text := range texts {
		if !strings.Contains(s.page, text) {
			s.t.Fatalf("want %q in %s", text, regexp.MustCompile(`(?s)<style>.*</style>|<i .*?</i>`).ReplaceAllString(s.page, ""))
		}
	}
}

func (s *shopper) await(path, text string) {
	s.t.Helper()
	eventually(s.t, path+" says "+text, func() bool { return strings.Contains(s.send(path), text) || s.t.Failed() })
}

func newFormID() string { return fmt.Sprintf("%016x", rand.Uint64()) }

func shopCommand(t *testing.T, path string, args ...string) *exec.Cmd {
	argv := append(inPython(t, filepath.Join("../examples/shop", path)), args...)
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Stderr, cmd.Env = t.Output(), append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")
	return cmd
}

func TestOneCommandOpensTheShop(t *testing.T) {
	t.Parallel()
	untimed(t)
	cmd := shopCommand(t, "", "--verdict", binary(t), "--port", "0", "--room", "1", "--patience", "600")
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	var site string
	for lines := bufio.NewScanner(out); site == "" && lines.Scan(); {
		site = joinMatches("open: (http.*)/", lines.Text())
	}
	if site == "" {
		t.Fatal("the shop has not opened")
	}

	const name = `<script>alert("ann")</script> {é}; ` + "\r\nX: y"
	ann, bob, cy := enterShop(t, site, name), enterShop(t, site, "bob"), enterShop(t, site, "cy")
	same(t, html.UnescapeString(ann.find(`Hello, <b>([^<]*)</b>`)), name)
	same(t, ann.place()+","+bob.place()+","+cy.place(), ",1,2")
	same(t, cy.choose(newFormID(), 1, 0, 0), "")
	cy.expect("It is not your turn.")
	bob.send("/leave", "", "")
	same(t, cy.place(), "1")

	// A request whose response was lost is sent again, and changes nothing more.
	form := newFormID()
	cart := ann.choose(form, 2, 1, 1)
	same(t, ann.choose(form, 2, 1, 1), cart)
	ann.expect("A9, A10, K11, 1 standing", "€240", "Stalls: 318 free", "Balcony: 239 free", "room for 499 more", `<i title="A:9" class="own">`)
	same(t, ann.choose(newFormID(), 0, 0, 3), "")
	ann.expect("Each buyer may have 6 tickets.")
	cy.send("/pay", "cart", cart)
	cy.expect("You have no such order.")
	cy.send("/drop", "cart", strings.Repeat("x", 2000))
	cy.expect("You have no such order.")
	for _, path := range []string{"/pay", "/pay", "/drop"} {
		ann.send(path, "cart", cart, "card", "good")
		same(t, ann.state(cart), "sold")
	}
	ann.await("/office", "Takings: €240")
	same(t, html.UnescapeString(ann.find(`<td>([^<]*)</td><td>€`)), name)

	dropped := ann.choose(newFormID(), 2, 0, 0)
	ann.send("/drop", "cart", dropped)
	same(t, ann.state(dropped), "void")
	ann.send("/pay", "cart", ann.choose(newFormID(), 2, 0, 0), "card", "declined")
	ann.await("/", "Given back, card declined")
	ann.send("/refund", "cart", cart)
	ann.await("/", "Given back, card refunded")
	ann.expect("Stalls: 320 free", "Balcony: 240 free", "room for 500 more")
	ann.await("/office", "Takings: €0")
	ann.send("/leave", "", "")
	same(t, cy.place(), "")

	must(t, cmd.Cancel())
	_, err = io.Copy(io.Discard, out) // which ends when the proxy, the worker and the gateway have
	must(t, err)
	must(t, cmd.Wait())
}

// startShopPart returns a function that kills the program.
func startShopPart(t *testing.T, file string, args ...string) (kill func()) {
	cmd := shopCommand(t, file, args...)
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	return func() {
		cmd.Process.Kill()
		same(t, cmd.Wait(), "signal: killed")
	}
}

func TestAVisitorWhoHasGoneLosesHerPlaceInTheShop(t *testing.T) {
	t.Parallel()
	untimed(t)
	proxy, bank := startSidecar(t, startCluster(t, local.Config{Nodes: 1, Groups: 1})), filepath.Join(t.TempDir(), "bank")
	open := func(patience string) (site string) {
		addr := newSidecar(t).addr
		startShopPart(t, "gateway.py", proxy.url(), bank, "--port", strings.Split(addr, ":")[1], "--room", "1", "--patience", patience)
		return "http://" + addr
	}
	patient, hasty := open("600"), open("1")
	enterShop(t, patient, "ann")
	enterShop(t, hasty, "bob").expect(`id="place">1<`)
	enterShop(t, patient, "cy").await("/", `id="place">1<`)
}

func TestTheShopsWorkerPassesOverCartsOfOtherPrograms(t *testing.T) {
	t.Parallel()
	untimed(t)
	cluster := startCluster(t, local.Config{Nodes: 1, Groups: 1})
	c := dial(t, cluster.Addrs()[0])
	for i, data := range []string{"", "ann pays 250", "250", `{"buyer": "ann"}`} {
		cart, seat := fmt.Sprint("cart-", i), fmt.Sprint("{other}:", i)
		c.expect("OK", "SET", seat, cart)
		c.expect("OK", "CART", "CONFIRM", cart, "DATA", data, seat, "seat")
	}
	startShopPart(t, "worker.py", startSidecar(t, cluster).url(), filepath.Join(t.TempDir(), "bank"))
	awaitEmptyOutboxes(c)
}

// Its first try to create the group can fail, as when memory is full. Here the key has another type.
func TestTheShopsWorkerCreatesItsGroupOnceItCan(t *testing.T) {
	t.Parallel()
	untimed(t)
	cluster := startCluster(t, local.Config{Nodes: 1, Groups: 1})
	c, blocked := dial(t, cluster.Addrs()[0]), cartkeys.Lists[0].Outbox()
	hasGroup := func(outbox string) func() bool {
		return func() bool { return strings.Contains(fmt.Sprint(c.do("XINFO", "GROUPS", outbox)), "payments") }
	}
	c.expect("OK", "SET", blocked, "x")
	startShopPart(t, "worker.py", startSidecar(t, cluster).url(), filepath.Join(t.TempDir(), "bank"))
	for _, list := range cartkeys.Lists[1:] {
		eventually(t, "the worker has begun", hasGroup(list.Outbox()))
	}
	c.expect("1", "DEL", blocked)
	eventually(t, "it has tried again", hasGroup(blocked))
}

// The second click finds no seats, while the first has yet to store its order.
func TestADoubleClickOnTheShopsLastSeatsKeepsTheOrder(t *testing.T) {
	t.Parallel()
	untimed(t)
	argv := inPython(t, tempFile(t, "clicks.py", `
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, sys.argv[2])
from orders import Buyer, Sorry
from verdict import Verdict
v, wanted = Verdict(sys.argv[1], timeout=60), {"stalls": 0, "balcony": 2, "standing": 0}
v.write("MSET", *[word for row in "KLMNOP" for n in range(1, 41) for word in (f"{{gig:balcony}}:{row}:{n}", "sold")][4:])
def fails(name):
    try:
        Buyer(v, name).choose("f", wanted, 600_000)
    except Sorry:
        return True
class Overtaken(Buyer):
    def _hold(self, *args):
        super()._hold(*args)
        assert fails("ann")
ann, bob = Overtaken(v, "ann"), Buyer(v, "bob")
ann.choose("f", wanted, 600_000)
ann.pay(ann.id + "-f", "good")
print(ann.orders()[0][1], fails("bob"), v.pool(bob._allowance).held)
`))
	shop, err := filepath.Abs("../examples/shop")
	must(t, err)
	textOf(t, shop+"/orders.py") // for the test cache
	proxy := startSidecar(t, startCluster(t, local.Config{Nodes: 1, Groups: 1}))
	same(t, output(t, "", argv[0], append(argv[1:], proxy.url(), shop)...), "sold True 0\n")
}

// A shopSale is what buyers were last told of their carts.
type shopSale struct {
	t          *testing.T
	site       string
	paid, kept atomic.Int64
	told       sync.Map
}

// buy makes one visit. Most give their tickets back, so that the show does not sell out.
func (sale *shopSale) buy() {
	s := enterShop(sale.t, sale.site, "<b>"+newFormID())
	defer s.send("/leave", "", "")
	for s.place() != "" {
		time.Sleep(50 * time.Millisecond)
	}
	cart := s.choose(newFormID(), 1+rand.N(2), rand.N(3), rand.N(3))
	if cart == "" {
		return
	}
	path, card := "/pay", "good"
	switch rand.N(10) {
	case 0:
		path = "/drop"
	case 1:
		card = "declined"
	}
	s.send(path, "cart", cart, "card", card)
	if s.state(cart) == "sold" {
		sale.paid.Add(1)
		if card == "good" && (rand.N(2) == 0 || sale.kept.Add(1) > 60) {
			s.send("/refund", "cart", cart)
		}
	}
	state := s.state(cart)
	if card == "declined" && (state == "sold" || state == "pending") {
		state = "refunded" // the worker has yet to finish that
	}
	sale.told.Store(cart, state)
}

func TestTheShopChargesForJustTheTicketsThatItSellsThroughKills(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 3, Groups: 6})
	proxy, bank, addr := startSidecar(t, c), filepath.Join(t.TempDir(), "bank"), newSidecar(t).addr
	startGateway := func() func() {
		return startShopPart(t, "gateway.py", proxy.url(), bank, "--port", strings.Split(addr, ":")[1], "--room", "8", "--hold", "30")
	}
	killGateway, killWorker := startGateway(), startShopPart(t, "worker.py", proxy.url(), bank)
	sale := &shopSale{t: t, site: "http://" + addr}
	var buyers sync.WaitGroup
	var ended atomic.Bool
	stop := func() { ended.Store(true); buyers.Wait() }
	defer stop()
	for range 10 {
		buyers.Go(func() {
			for !ended.Load() && !t.Failed() {
				sale.buy()
			}
		})
	}
	progress := func() {
		before := sale.paid.Load()
		eventually(t, "more carts are sold", func() bool { return sale.paid.Load() > before+8 || t.Failed() })
	}
	for turn := range *shopKills {
		progress()
		leader, _ := roles(t, c, []string{"{gig:room}", "{gig:stalls}", string(cartkeys.Lists[turn%16])}[turn%3])
		leader.Kill()
		killGateway()
		killGateway = startGateway()
		progress()
		killWorker()
		killWorker = startShopPart(t, "worker.py", proxy.url(), bank)
		must(t, leader.Start())
		must(t, c.WaitReady(bounded(t)))
	}
	stop()
	awaitEmptyOutboxes(dial(t, c.Addrs()[0]))
	sale.check(dialClient(t, c, client.Options{}))
}

// awaitEmptyOutboxes waits until the worker has dealt with every result, also of the refunds that it has ordered itself.
func awaitEmptyOutboxes(c *conn) {
	look := func() (groups string) {
		for _, list := range cartkeys.Lists {
			groups += fmt.Sprintln(c.served("XINFO", "GROUPS", list.Outbox()))
		}
		return groups
	}
	done := regexp.MustCompile(`pending 0 .* lag 0\]`)
	eventually(c.t, "the worker is done", func() bool {
		before := look()
		awaitNoOpenCart(c)
		return len(done.FindAllString(before, -1)) == len(cartkeys.Lists) && look() == before
	})
}

func (sale *shopSale) check(c *client.Client) {
	t, owed := sale.t, map[string]int{} // for seats, by cart
	for section, price := range map[string]int{"gig:stalls": 80, "gig:balcony": 50} {
		for page, err := range c.List(bounded(t), client.Tag(section)) {
			must(t, err)
			for _, seat := range page.Changes {
				if cart, sold := strings.CutPrefix(string(seat.Value), "sold:"); sold && strings.HasPrefix(seat.Key, "{"+section+"}:") {
					owed[cart] += price
				}
			}
		}
	}
	office, standing, ends := &shopper{t: t, site: sale.site}, 0, map[string]int{}
	payments := map[string]string{}
	for _, row := range regexp.MustCompile(`<tr id="(.*?)"><td>&lt;b&gt;\w+</td><td>€(\d+)</td><td>(\w+)`).FindAllStringSubmatch(office.send("/office"), -1) {
		cart, state := row[1], row[3]
		price, _ := strconv.Atoi(row[2])
		payments[cart] = state
		ends[state]++
		if state == "charged" {
			if rest := price - owed[cart]; owed[cart] == 0 || rest != 0 && rest != 30 && rest != 60 {
				t.Errorf("%s was charged %d, and has seats for %d", cart, price, owed[cart])
			}
			standing += (price - owed[cart]) / 30
			delete(owed, cart)
		}
	}
	t.Log(ends)
	if len(owed) > 0 {
		t.Error("these have seats, and were not charged:", owed)
	}
	floor, err := c.Pool(bounded(t), "{gig:floor}")
	must(t, err)
	same(t, floor.Sold, standing)
	for cart, state := range sale.told.Range {
		wanted := map[any]string{"sold": "^charged$", "refunded": "^(refunded|declined)$", "void": "^$", "expired": "^$"}[state]
		if payment := payments[cart.(string)]; wanted == "" || !regexp.MustCompile(wanted).MatchString(payment) {
			t.Errorf("the buyer of %s was told %q, and the bank says %q", cart, state, payment)
		}
	}
	same(t, ends["charged"] > 0 && ends["refunded"] > 0, true)
}
