package syntax

import (
	"strconv"

	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// Cart is the row of CART CONFIRM and CART REFUND. Their words name no key, so each becomes a call of a row below, which has the record's.
var Cart = &Command{Name: "cart", Arity: -3, Keys: Movable, Level: cluster.CartLevel, Txn: cartWrite}

// The rows of a cart's calls, whose numbers are from 215 to 229. Only the cluster itself sends the last two.
var (
	// record-key name parts [data]
	CartConfirm = cartRow("cart|confirm", command.FirstCartCall, -4, checkConfirm)
	// record-key name
	CartRefund = cartRow("cart|refund", command.FirstCartCall+1, 3, checkRecordKey)
	// tag name step list parts index
	CartStep = cartRow("cart|step", command.FirstCartCall+2, 7, nobodyMaySend)
	// list name result
	CartClose = cartRow("cart|close", command.LastCartCall, 4, nobodyMaySend)
)

func cartRow(name string, number uint8, arity int, check func([][]byte) error) *Command {
	return &Command{Name: name, Number: number, Arity: arity, Keys: OneKey, Level: cluster.CartLevel, Check: check}
}

// ErrCartName and errBadCart refuse a malformed cart.
const (
	ErrCartName Failure = "BADCART a cart's name has 1 to 128 letters, digits and _.-"
	errBadCart  Failure = "BADCART a cart needs 1 to 200 different keys, of 800 bytes each and 30 KiB in all, and each with a {tag} and then 'seat' or units above 0"
	errCartData Failure = "BADCART a cart's data has at most 16 KiB"
)

// ErrTorn is the answer for a cart whose parts do not bear out its record.
const ErrTorn Failure = "TORN a part of the cart was lost or deleted; see verdict repair-carts"

// CART CONFIRM name [DATA data] key seat|units…, CART REFUND name
func cartWrite(buf []byte, args [][]byte) (command.Write, error) {
	name := string(args[2])
	call, words := [][]byte{nil, []byte(cart.ListOf(name).Record(name)), args[2]}, args[3:]
	switch {
	case Is(args[1], "refund") && len(words) == 0:
		return CartRefund.Write(buf, call)
	case !Is(args[1], "confirm"):
		return nil, ErrSyntax
	case len(words) > 2*cart.MaxItems+2:
		return nil, errBadCart
	}
	var data [][]byte
	var items []cart.Item
	for ; len(words) >= 2 && len(words[0]) <= cart.MaxKey; words = words[2:] {
		if Is(words[0], "data") && data == nil { // which is no key, since it has no tag
			data = words[1:2]
		} else if Is(words[1], cart.Seat) {
			items = append(items, cart.Item{Key: string(words[0]), Units: cart.Seat})
		} else {
			items = append(items, cart.Item{Key: string(words[0]), Units: string(words[1])})
		}
	}
	parts, ok := cart.Describe(items)
	if !ok || len(words) > 0 {
		return nil, errBadCart
	}
	return CartConfirm.Write(buf, append(append(call, []byte(parts)), data...))
}

func checkRecordKey(args [][]byte) error {
	if name := string(args[2]); !cart.ValidName(name) || string(args[1]) != cart.ListOf(name).Record(name) {
		return ErrCartName
	}
	return nil
}

func checkConfirm(args [][]byte) error {
	if len(args) > 5 || len(args) == 5 && len(args[4]) > cart.MaxData {
		return errCartData
	}
	if again, ok := cart.Describe(cart.Items(cart.Parse(string(args[3])))); !ok || again != string(args[3]) {
		return errBadCart
	}
	return checkRecordKey(args)
}

func nobodyMaySend([][]byte) error { return ErrEncoding }

// NewCartStep returns the write that takes a step in part number i of a cart, which has the given tag.
func NewCartStep(list cart.List, name, parts string, step cart.Step, i int, tag string) command.Write {
	return internalCall(CartStep, tag, name, string(step), string(list), parts, strconv.Itoa(i))
}

// NewCartClose returns the write that closes a cart's record.
func NewCartClose(list cart.List, name string, result cart.State) command.Write {
	return internalCall(CartClose, string(list), name, string(result))
}

func internalCall(c *Command, words ...string) command.Write {
	args := make([][]byte, len(words))
	for i, word := range words {
		args[i] = []byte(word)
	}
	return command.AppendCall(append(make([]byte, 0, 8+encodedSize(args)), byte(command.General)), c.Number, 0, 1, 1, args)
}

func encodedSize(args [][]byte) (size int) {
	for _, word := range args {
		size += len(word) + 3
	}
	return size
}
