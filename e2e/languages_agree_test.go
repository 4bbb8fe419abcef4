package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cart"
)

// Gateways in different languages share IDs and carts, so each must understand what another has left.
func TestClientsOfAllLanguagesWorkTogether(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, local.Config{Nodes: 1, Groups: 4})
	site := &proxySite{Cluster: c, proxy: startSidecar(t, c)}
	s := conformance{site, startDrivers(t, site, testTimeout), dialClient(t, c, client.Options{})}
	t.Run("an ID that another began", s.resumedIDs)
	t.Run("a cart whose keys are not text", s.binaryCarts)
	t.Run("a cart of which one show was deleted", s.deletedShow)
	t.Run("a cart that has not begun", s.absentCart)
	t.Run("errors that a script words", s.scriptErrors)
	t.Run("writes whose loss is not null or 0", s.unusualLosses)
}

func (s conformance) resumedIDs(t *testing.T) {
	for first, begin := range s.drivers {
		for _, call := range []string{
			"hold ID ann 600000 {@}:1", "hold ID ann 600000 {@}:2 {@}:3", "extend ID ann 700000 {@}:1", "confirm ID ann sold {@}:1", "release ID ann {@}:2",
			"limit ID {@}:p 5", "reserve ID {@}:p ann 1 600000 5", "claim ID {@}:p ann", "refund ID {@}:p 1", "reserve ID {@}:p bob 1 600000 5", "unreserve ID {@}:p bob",
		} {
			call = strings.NewReplacer("ID", begin("id"), "@", first).Replace(call)
			same(t, begin(call), "won 1")
			for second, resume := range s.drivers {
				expectStory(t, second, resume, call+" -> won 1")
			}
		}
	}
}

func (s conformance) binaryCarts(t *testing.T) {
	var everyByte []byte
	for b := range 256 {
		everyByte = append(everyByte, byte(b))
	}
	for name, d := range s.drivers {
		cart := name + "-bytes"
		step, seats := []string{listOf(cart), "open", cart}, []string{}
		// Latin-1; valid beside invalid; a surrogate, an overlong form and one beyond Unicode; valid, with a pair that ends like an escape.
		for _, tag := range []string{"Balc\xf3n", "ó\xf3\U00010080\xc3", "\xed\xb2\x80\xc0\x80\xf4\x90\x80\x80", "\ufeff\ufffd\U00010080"} {
			seat := "{" + tag + "}" + string(everyByte) + name
			same(t, s.witness.Hold(bounded(t), seat, cart, time.Hour).Won(), true)
			step, seats = append(step, seat, "seat"), append(seats, seat)
		}
		s.takeSteps(t, step, 1)
		same(t, describeCart(s.witness.ConfirmCart(bounded(t), client.Cart{Name: cart, Seats: seats})), "sold")
		expectSeats := func(want string) {
			for _, seat := range seats {
				if got := s.valueOf(t, seat); got != want {
					t.Errorf("%s left %.12q as %q, want %q", name, seat, got, want)
				}
			}
		}
		expectSeats("sold:" + cart)
		same(t, d("refund-cart "+cart), "refunded")
		expectSeats("")
	}
}

func (s conformance) absentCart(t *testing.T) {
	c := dial(t, s.Addrs()[0])
	for language, hasty := range startDrivers(t, s.proxySite, 500*time.Millisecond) { // the first refund waits for its whole timeout
		eventually(t, language+" is connected", func() bool { return hasty("release - ann {absent}:0") == "lost" })
		var name string
		eventually(t, language+" orders a refund within its timeout", func() bool {
			name = "absent-" + client.NewID().String()
			same(t, hasty("refund-cart "+name), "pending")
			return c.served("EXISTS", cart.ListOf(name).EarlyRefund(name)) == int64(1)
		})
		expectStory(t, name, s.drivers[language], "refund-cart @ -> refused")
	}
}

func (s conformance) deletedShow(t *testing.T) {
	for language, d := range s.drivers {
		for _, show := range []string{"earlier", "later"} { // than the one that stays, in the cart's order
			name := language + "-" + show
			expectStory(t, name, d, fmt.Sprintf(`hold - @ 600000 {@:%s}:1 -> won 1
				reserve - {@:floor} @ 2 600000 2 -> won 1
				cart @ {@:%[1]s}:1 {@:floor}=2 -> sold`, show))
			for i := range 16 {
				s.witness.Del(bounded(t), fmt.Sprintf("{carts:%d}:order:%s", i, name))
			}
			note := "verdict/cart:" + name + ":{" + name + ":" + show + "}"
			for page, err := range s.witness.List(bounded(t), client.Tag(name+":"+show)) {
				must(t, err)
				for _, key := range page.Changes {
					same(t, key.Key == note || s.witness.Del(bounded(t), key.Key).Won(), true)
				}
			}
			again := "cart @ {@:" + show + "}:1 {@:floor}=2 -> sold\npool {@:floor} -> 2 2 0\n"
			// The record's note shows that the cart was deleted. Once that has expired, the other notes must do.
			expectStory(t, name, d, strings.ReplaceAll(again, "sold", "refused"))
			same(t, s.witness.Del(bounded(t), "verdict/cart:"+name+":"+listOf(name)).Won(), true)
			expectStory(t, name, d, again+again)
			// Without its note, the part may as well have been lost.
			same(t, s.witness.Del(bounded(t), note).Won(), true)
			expectStory(t, name, d, strings.ReplaceAll(again, "sold", "pending")+"wait @ -> pending")
		}
	}
}

func (s conformance) scriptErrors(t *testing.T) {
	for name, d := range s.drivers {
		for code := range strings.FieldsSeq("NOAUTH LOADING MOVED ASK OOM NOTREADY COMMITTED") {
			expectStory(t, name, d, fmt.Sprintf("fail {@} %s -> ERR script: %[1]s to row B", code))
			if t.Failed() {
				return // some of the others would take a timeout each
			}
		}
		expectStory(t, name, d, "fail {@} SOLDOUT -> SOLDOUT to row B")
	}
}

func (s conformance) unusualLosses(t *testing.T) {
	for name, d := range s.drivers {
		writeAndCancel := func(line string) string {
			id := d("id")
			told := strings.Fields(d("write " + id + " " + line))[0]
			if later := strings.Fields(d("cancel " + id + " " + strings.Fields(line)[1]))[0]; later != told {
				return told + ", but after cancel " + later
			}
			return told
		}
		expectStory(t, name, writeAndCancel, `
			SET @ ann XX GET                 -> lost
			SET @ ann NX PX 600000 GET       -> won
			set @ bob get nx                 -> lost
			SET @ get NX                     -> lost
			SET @ bob IFEQ get               -> lost
			SET @ bob IFEQ bob GET           -> lost
			SET @ nx IFEQ ann GET            -> won
			SET @ bob GET IFNE nx            -> lost
			SET @ bob GET IFEQ nx            -> won
			SET @ cy XX GET                  -> won
			SET @1 ann GET                   -> won
			SET @2 ann IFNE null GET         -> won
			GETSET @3 1                      -> won
			INCREX @3 BYINT -1 LBOUND 0      -> won
			INCREX @3 BYINT -1 LBOUND 0      -> lost
			INCREX @3 BYFLOAT -0.5 LBOUND 0  -> lost
			INCREX @3 BYFLOAT 0.5            -> won
			INCREX @ BYINT 1                 -> failed`)
	}
}

func TestCancelTellsWhetherASetWithGetHasWon(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, path := operate(t, local.Config{Nodes: 1, Groups: 1}), filepath.Join(t.TempDir(), "backup")
	c := dialClient(t, o.Cluster, client.Options{})
	hold := func(buyer string) client.ID {
		held := c.Do(bounded(t), new(client.Command).Raw("SET", []byte("seat"), []byte(buyer), []byte("NX"), []byte("GET")))
		same(t, held.Status, client.Committed)
		return held.ID
	}
	ann, bob := hold("ann"), hold("bob")
	expectWinner := func(c *client.Client) {
		for _, id := range []client.ID{ann, bob} {
			same(t, c.Cancel(bounded(t), "seat", id).Won(), id == ann)
			same(t, c.Fate(bounded(t), "seat", id, 0).Won(), id == ann)
		}
	}
	expectWinner(c)
	same(t, len(dial(t, o.Node("n1").Addr).served("CANCEL", "seat", bob.String()).([]any)) <= 6, true) // as earlier clients expect
	o.run("backup", path)
	o.Close()
	expectWinner(dialClient(t, startCluster(t, local.Config{Nodes: 1, Groups: 1, Backup: path}), client.Options{}))
}
