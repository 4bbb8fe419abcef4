// Package refusal lists the codes with which an error reply can begin, and what each says of its command.
// The table of errors in docs/protocol.md is made from it, and tests judge replies by it.
package refusal

import "strings"

// A Refusal is one code.
type Refusal struct {
	Code   string
	Cause  string // in Markdown, for the manual
	Effect Effect
	Resend Resend
}

// An Effect says whether a command has run.
type Effect string

// The effects.
const (
	None        Effect = "no"            // and it never will
	NotThisCopy Effect = "not this copy" // but an earlier one may have, under the same ID or from a library that resends
	Perhaps     Effect = "perhaps"
	Done        Effect = "yes"
)

// A Resend says whether to send a command again.
type Resend string

// The advice.
const (
	Again  Resend = "yes"
	NewID  Resend = "yes, under a new ID if it has one"
	SameID Resend = "only under the same ID"
	Mended Resend = "once that is put right"
	Never  Resend = "no"
)

// All has every code that a node or a proxy sends of its own accord.
var All = []Refusal{
	{"ERR", "Bad syntax, an unknown command, something too large, or a write's own failure, such as `INCR` on text", None, Mended},
	{"CROSSSLOT", "The keys are in different slots", None, Mended},
	{"WRONGTYPE", "The key has another type", None, Mended},
	{"OOM", "The group is [out of memory or disk](operations.md#running-out-of-room), or the node has no room for [a large reply](connections.md#memory-for-a-connection)", None, NewID},
	{"NOTAPPLIED", "A plain write at [the proxy](proxy.md#answers), or one with [`ONCE`](#once), was refused for the reason given", None, NewID},
	{"SEALED", "The cluster is being salvaged; connect to its successor", None, Mended},
	{"IDREUSED", "The ID belongs to a different command", None, NewID},
	{"REFUSED", "The node cannot confirm that a read is current, or is [overloaded](connections.md#back-pressure)", None, Again},
	{"TRIMMED", "The [changes after a cursor](#listing-a-tag-and-following-changes) are no longer kept; list again", None, Never},
	{"BADCART", "The [cart](#carts) is malformed or absent, or its name has other contents", None, Mended},
	{"TORN", "A part of the cart [was lost](lost-majority.md#carts) or deleted", None, Mended},
	{"NOPROTO", "`HELLO` named another version than 2 or 3", None, Mended},
	{"NOTBUSY", "`SCRIPT KILL` has nothing to kill", None, Never},
	{"NOAUTH", "The connection has not logged in", NotThisCopy, Mended},
	{"WRONGPASS", "The name or the secret is wrong", NotThisCopy, Mended},
	{"NOPERM", "The user's [role](security.md#who-may-do-what) is too low", NotThisCopy, Mended},
	{"NOSCRIPT", "This node or proxy does not know that [script](#scripts)", NotThisCopy, Mended},
	{"EXECABORT", "The [transaction](#transactions) was discarded", NotThisCopy, Mended},
	{"IDAHEAD", "The ID is dated too far ahead of the group's clock: by default, over a minute", NotThisCopy, Mended},
	{"NOTREADY", "The node or proxy is starting, stopping, [full](connections.md#back-pressure) or without a leader; or a plain write at a node was [late](#late-writes) or [cancelled](#a-backlog-after-an-election)", NotThisCopy, Again},
	{"COPYREFUSED", "A write with [`ONCE`](#once) or `REQ` could not be begun, or a plain one [repeats an abandoned pipeline](#late-writes)", NotThisCopy, SameID},
	{"UNKNOWN", "The node or proxy is cut off; the write may still take effect later", Perhaps, SameID},
	{"UNFINISHED", "A [`FLUSHDB`](proxy.md#a-program-written-for-one-redis) may have deleted only some keys", Perhaps, Again},
	{"EXPIRED", "The ID is older than the group remembers, or its outcome may have been lost in a restore or a lossy recovery; it never runs later", Perhaps, Never},
	{"COMMITTED", "The write took effect, but [its reply is lost](#limits-of-a-transaction)", Done, Never},
}

// Of returns the row for the text of an error reply. A script's own error has none.
func Of(text string) (r Refusal, listed bool) {
	code, _, _ := strings.Cut(text, " ")
	for _, r := range All {
		if r.Code == code {
			return r, true
		}
	}
	return r, false
}

// Passing reports whether r comes of a fault or a load, and not of its command, so that the same command may succeed later.
func (r Refusal) Passing() bool {
	return r.Resend == Again || r.Resend == SameID || r.Code == "NOTAPPLIED"
}

// Unrun reports whether the copy that got r has changed nothing, and never will.
func (r Refusal) Unrun() bool { return r.Effect == None || r.Effect == NotThisCopy }
