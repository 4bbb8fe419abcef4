package front

import (
	"strings"

	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// The errors with which a pipeline answers by itself. Package refusal has their codes.
const (
	ErrReplyTooLarge syntax.Failure = "ERR reply too large: the limit is 64 MiB; ask for fewer keys"
	ErrOutcomesFull  syntax.Failure = "OOM the group has no room to remember more outcomes, so the command was not executed; try again later, shorten the retention or raise the memory limit; 'verdict status' names the node"
	errNoRoom        syntax.Failure = "OOM this node has no room now for so large a reply; ask for less at a time, or try again later"
	ErrStopping      syntax.Failure = "NOTREADY this node is stopping, and did not execute the command; try another node"
	ErrNoRoomToRun   syntax.Failure = "NOTREADY this node has no room now for so large a command, and did not execute it; try another node"
	errLate          syntax.Failure = "NOTREADY late: this write may have waited over 400 ms through a pause, an outage, or a hang-up (which a half-close right behind it looks like), so this node did not execute it; send it again if it is still wanted"
	errCancelled     syntax.Failure = "NOTREADY cancelled: this write could not commit in time, as in the backlog after an election, so this node did not execute it; send it again if it is still wanted"
	errCutOff        syntax.Failure = "NOTREADY no-leader: this node is cut off from the key's group, and did not execute the write; try another node"
	errBehindOpen    syntax.Failure = "NOTREADY an earlier write with ONCE on this slot has no outcome yet, so this command was not executed; send it again, with the same ID"
	ErrRefused       syntax.Failure = "REFUSED this node cannot confirm that it is current; try another node"
	errUnknown       syntax.Failure = "UNKNOWN the write may or may not take effect, most likely because this node is cut off; with REQ you could ask another"
	errSealed        syntax.Failure = "SEALED this cluster is being salvaged and takes no more writes, so the command was not executed; use its successor"
	errExpired       syntax.Failure = "EXPIRED this request ID is older than the group remembers, or the group has just been restored or recovered, so its outcome cannot be told; read the keys to see"
	errReused        syntax.Failure = "IDREUSED this request ID belongs to a different command; make a new ID for each request"
	errAhead         syntax.Failure = "IDAHEAD this request ID is dated further ahead of the group's time than id-lead allows, by default a minute; check the client's clock"
)

// The code tells a proxy or a library, which may have a new secret by now, that it can send the command again.
const ErrRevoked syntax.Failure = "NOTREADY this connection's secret or role has been revoked, so the command was not executed; log in again"

// copyRefused begins an error that speaks of one copy alone.
const copyRefused = "COPYREFUSED this copy was not run; an earlier copy may have been: "

const errResent syntax.Failure = copyRefused + "it repeats a slow pipeline whose connection was just closed; read the keys, or use ONCE"

// OfCopy rewords a refusal for a write that has ONCE.
func OfCopy(err syntax.Failure) syntax.Failure {
	if why, ok := strings.CutPrefix(string(err), "NOTREADY "); ok {
		return copyRefused + syntax.Failure(why)
	}
	if syntax.NeedsFinalize(err) { // another node may already know that the upgrade is finalized
		return copyRefused + err[len("ERR "):]
	}
	return err
}

// OfOneCopy is [OfCopy] for a refusal that another copy might not get. Only a code that asks for a login is kept.
func OfOneCopy(err syntax.Failure) syntax.Failure {
	switch code, why, _ := strings.Cut(string(err), " "); code {
	case "NOAUTH", "NOPERM", "COPYREFUSED":
		return err
	default:
		return copyRefused + syntax.Failure(why)
	}
}

// OfAttempt is [OfOneCopy] for a REQ, whose client knows that every code but these speaks of one attempt.
func OfAttempt(err syntax.Failure) syntax.Failure {
	if code, _, _ := strings.Cut(string(err), " "); code == "ERR" || code == "CROSSSLOT" {
		return OfOneCopy(err)
	}
	return err
}

// worded returns the reply for a call that was not run.
func (k *Call) worded(err syntax.Failure) syntax.Failure {
	if k.once {
		return OfCopy(err)
	}
	return err
}
