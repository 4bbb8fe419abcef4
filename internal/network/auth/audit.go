package auth

import (
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/logging"
)

// maxLogged is how much of an action's argument goes into the log.
const maxLogged = 1 << 10

// A Caller is a user at an address.
type Caller struct{ User, Addr string }

// LogAction records what an admin is about to do. No limit on the log's rate applies.
func (c Caller) LogAction(log *slog.Logger, action string, arg []byte) {
	log.InfoContext(logging.Unlimited, "admin action", "action", action, "arg", string(arg[:min(len(arg), maxLogged)]), "user", c.User, "from", c.Addr)
}

// LogFailure records that such an action has ended in an error.
func (c Caller) LogFailure(log *slog.Logger, action string, err error) {
	log.InfoContext(logging.Unlimited, "admin action failed", "action", action, "user", c.User, "from", c.Addr, "err", err)
}

// Refusals logs and counts one kind of refusal. A source is a user at a host. Its first refusal in a minute
// and its repeats are different messages, so one that floods the port uses up nothing of the others' share of the log.
type Refusals struct {
	total   atomic.Int64
	repeats logging.Repeats
}

// Total returns how many there have been.
func (r *Refusals) Total() int64 { return r.total.Load() }

func (r *Refusals) note(log *slog.Logger, message string, c Caller, what string) {
	r.total.Add(1)
	host, _, _ := net.SplitHostPort(c.Addr)
	times, due := r.repeats.Count(time.Now(), c.User+" "+host)
	if !due || log == nil {
		return
	}
	if times > 1 {
		message += " again"
	}
	log.Warn(message, "user", c.User, "from", c.Addr, "for", what, "times", times)
}

// LogIn is [Users.Role] for what a client at addr has just shown, by the given protocol. It logs a failure.
func (u *Users) LogIn(c Credential, addr, protocol string) Role {
	role := u.Role(c)
	if role == Guest {
		u.FailedLogins.note(u.Log, "login failed", Caller{u.loggable(c.name), addr}, protocol)
	}
	return role
}

// Deny logs that a user has asked for something that is above its role.
func (u *Users) Deny(c Caller, what string) {
	u.Denials.note(u.Log, "permission denied", c, what[:min(len(what), maxLogged)])
}

// loggable hides a name that the file does not list, since it may be a secret in the wrong place.
func (u *Users) loggable(name string) string {
	for c := range *u.current.Load() {
		if c.name == name {
			return name
		}
	}
	return "(unknown)"
}
