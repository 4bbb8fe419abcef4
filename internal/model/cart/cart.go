// Package cart has the keys of a cart, and what they say. A cart sells seats and units of several {tag}s, all or none.
// Package eval has the steps that change these keys, and package finisher their order. journal/284 argues why a cart stays whole.
//
// A part is a cart's items of one tag. The carts' records are spread over 16 further tags, called lists.
//
//	{carts:N}:order:NAME     the record: its state, a space, and the parts as JSON
//	{carts:N}:open:NAME      there while the record is open; its value is RefundWanted, or empty
//	{carts:N}:data:NAME      the seller's data, if there is any
//	{carts:N}:refund:NAME    there from a refund that has found no cart, until a cart of that name is opened
//	{carts:N}:unfinished     a sorted set of the carts that are open or refunding, in the order in which they became so
//	{carts:N}:outbox         a stream of results
//	{tag}/cart:NAME          a part's mark: lock, sold, void or refunded
//	{tag}/cart:NAME:pools    the origins of the pools whose units the part has, in decimal, from its lock until it is released
//	verdict/cart:NAME:{tag}  a note, which expires. It names the other parts, and tells a key that was deleted from one that was lost
//
// Gateways of 1b9dac7c change the record, the open key, marks and notes with a script of their own, so those keep its forms.
package cart

import (
	"strconv"
	"strings"
)

// Limits on a cart.
const (
	MaxName  = 128
	MaxItems = 200
	MaxKey   = 800
	MaxParts = 32 << 10 // bytes of JSON
	MaxData  = 16 << 10
)

// A State is that of a record or of a mark, or an answer. That of an absent key is empty.
type State string

// The states. A record goes from Open to Sold or Void, and from Sold through Refunding to Refunded.
// A mark goes from absent to Void, or to Locked and then to Sold or Void; and from Sold to Refunded.
const (
	Open      State = "open"
	Locked    State = "lock"
	Sold      State = "sold"
	Void      State = "void"
	Refunding State = "refunding"
	Refunded  State = "refunded"

	Pending State = "pending" // only an answer
	Torn    State = "torn"    // only an answer or a result: a loss of writes has left the parts at odds with the record
)

// RefundWanted is the value of the open key of a cart that is to be refunded as soon as it is sold.
const RefundWanted = "refund"

// A List is the tag of some carts' records, with its braces.
type List string

// Lists has them all.
var Lists = func() (lists [16]List) {
	for i := range lists {
		lists[i] = List(ListPrefix + strconv.Itoa(i) + "}")
	}
	return lists
}()

// ListPrefix begins every List.
const ListPrefix = "{carts:"

// ListOf returns the list of the cart with that name.
func ListOf(name string) List {
	sum := 0
	for _, b := range []byte(name) {
		sum += int(b)
	}
	return Lists[sum%len(Lists)]
}

// Record returns the key of a cart's record.
func (l List) Record(name string) string { return string(l) + ":order:" + name }

// Open returns a cart's open key.
func (l List) Open(name string) string { return string(l) + ":open:" + name }

// Data returns the key of a cart's data.
func (l List) Data(name string) string { return string(l) + ":data:" + name }

// EarlyRefund returns the key that says that a cart is to be refunded, should it begin.
func (l List) EarlyRefund(name string) string { return string(l) + ":refund:" + name }

// Unfinished returns the key of the sorted set.
func (l List) Unfinished() string { return string(l) + ":unfinished" }

// Outbox returns the key of the stream.
func (l List) Outbox() string { return string(l) + ":outbox" }

// Mark returns the key of a part's mark.
func Mark(tag, name string) string { return tag + "/cart:" + name }

// Pools returns the key that names a part's pools.
func Pools(tag, name string) string { return Mark(tag, name) + ":pools" }

// Note returns the key of the note beside a mark or a record.
func Note(tag, name string) string { return "verdict/cart:" + name + ":" + tag }

// CutRecord returns the state and the parts in a record's value.
func CutRecord(value string) (State, string) {
	state, parts, _ := strings.Cut(value, " ")
	return State(state), parts
}

// ValidName reports whether a cart may have that name. It has no colon, so it is never the value of a locked or sold seat.
func ValidName(name string) bool {
	const allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_.-"
	return name != "" && len(name) <= MaxName && strings.Trim(name, allowed) == ""
}

// A Step is a write to one part of a begun cart. Any may be repeated, or come late.
type Step string

// The steps. Logs hold these words.
const (
	Look   Step = "look" // changes nothing
	Lock   Step = "lock"
	Sell   Step = "sell"
	Drop   Step = "void"
	Refund Step = "refund"
)

// A Finding is a step's reply: how it has left its part. Logs hold these numbers.
type Finding int64

// The findings.
const (
	FoundNothing Finding = iota + 1 // it has no mark
	FoundLocked
	FoundSold
	FoundVoid
	FoundRefunded
	FoundFreed   // of a Look: it was sold, and some seat has since been given back or changed
	FoundDeleted // of a Sell: the seller has deleted it
	FoundLost    // of a Sell: a loss of writes has taken its lock
)
