package syntax

import "fmt"

// A Failure is an error reply: a code, then words for a person. Where Redis
// has the same error the words are its own, since clients match on them.
//
// No code is TRYAGAIN, CLUSTERDOWN, LOADING, READONLY, MOVED or ASK, each of
// which makes stock clients send writes again.
type Failure string

func (f Failure) Error() string { return string(f) }

// Errors in a command's words.
const (
	ErrSyntax        Failure = "ERR syntax error"
	ErrNotInteger    Failure = "ERR value is not an integer or out of range"
	ErrCrossSlot     Failure = "CROSSSLOT Keys in request don't hash to the same slot"
	ErrTooLarge      Failure = "ERR command too large: the limits are 4 MiB and 1024 keys"
	ErrKeyTooLarge   Failure = "ERR key too large: the limit is 1 KiB"
	ErrValueTooLarge Failure = "ERR value too large: the limit is 1 MiB"
)

// Unfetched begins the error of a CHANGES that has waited in vain for a replica. Unlike other refusals, it is not the node's fault.
const Unfetched = "REFUSED the changes after this cursor"

// Failf formats a Failure.
func Failf(format string, args ...any) error { return Failure(fmt.Sprintf(format, args...)) }

// ErrArity is the error for a wrong number of words.
func ErrArity(name string) error {
	return Failf("ERR wrong number of arguments for '%s' command", name)
}

// Quote shows a client's word in an error.
func Quote(word []byte) string { return fmt.Sprintf("'%.64s'", word) }
