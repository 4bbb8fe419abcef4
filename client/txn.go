package client

import (
	"strconv"
	"time"
)

// Txn applies all of the effects if all of the conditions hold, or else none.
// It also loses, and changes nothing, if a [Reserve] or a [Claim] among them would.
func (c *Command) Txn(conditions []Condition, effects []Effect) *Command {
	c.begin("TXN")
	for _, cond := range conditions {
		c.word("IF").key([]byte(cond.key)).word(cond.test)
		if cond.test != "ABSENT" && cond.test != "PRESENT" {
			c.value([]byte(cond.operand))
		}
	}
	c.word("THEN")
	for _, e := range effects {
		c.word(e.verb).key([]byte(e.key))
		switch e.verb {
		case "SET":
			c.value([]byte(e.value)).ttl(e.ttl)
		case "INCRBY":
			c.number(e.n)
		case "PEXPIRE":
			c.millis(e.ttl)
		case "RESERVE":
			c.value([]byte(e.value)).number(e.n).word("PX").millis(e.ttl)
		case "CLAIM", "UNRESERVE":
			c.value([]byte(e.value))
		}
		if e.option != "" {
			c.word(e.option)
		}
		if e.option == "LIMIT" {
			c.number(e.limit)
		}
	}
	return c
}

// A Condition is a test in a transaction.
type Condition struct{ key, test, operand string }

// Absent holds if key does not exist.
func Absent(key string) Condition { return Condition{key, "ABSENT", ""} }

// Present holds if key exists.
func Present(key string) Condition { return Condition{key, "PRESENT", ""} }

// Equal holds if key has value.
func Equal(key, value string) Condition { return Condition{key, "EQ", value} }

// Version holds if key has not been written since [Client.GetV] gave v. If the key was absent
// then, it may also fail because another key has been created: read again, and retry. 0 means [Absent].
func Version(key string, v uint64) Condition {
	return Condition{key, "VERSION", strconv.FormatInt(int64(v), 10)}
}

// AtLeast holds if key has an integer of at least n. An absent key counts as 0.
func AtLeast(key string, n int64) Condition { return Condition{key, "GE", strconv.FormatInt(n, 10)} }

// AtMost holds if key has an integer of at most n. An absent key counts as 0.
func AtMost(key string, n int64) Condition { return Condition{key, "LE", strconv.FormatInt(n, 10)} }

// An Effect is a change in a transaction.
type Effect struct {
	verb, key, value, option string
	n, limit                 int64
	ttl                      time.Duration
}

// Put stores value under key, for ttl if that is not zero.
func Put(key, value string, ttl time.Duration) Effect {
	return Effect{verb: "SET", key: key, value: value, ttl: ttl}
}

// Delete removes key.
func Delete(key string) Effect { return Effect{verb: "DEL", key: key} }

// Replace stores value under key, which keeps its time to live.
func Replace(key, value string) Effect {
	return Effect{verb: "SET", key: key, value: value, option: "KEEPTTL"}
}

// Add adds to the integer under key.
func Add(key string, by int64) Effect { return Effect{verb: "INCRBY", key: key, n: by} }

// Expire gives key, if it is present, a new time to live. Zero or less removes it.
func Expire(key string, ttl time.Duration) Effect { return Effect{verb: "PEXPIRE", key: key, ttl: ttl} }

// Persist takes away key's time to live.
func Persist(key string) Effect { return Effect{verb: "PERSIST", key: key} }

// Reserve is [Command.Reserve] as an effect.
func Reserve(pool, token string, n int64, ttl time.Duration) Effect {
	return Effect{verb: "RESERVE", key: pool, value: token, n: n, ttl: ttl}
}

// ReserveWithin is [Command.ReserveWithin] as an effect.
func ReserveWithin(pool, token string, n int64, ttl time.Duration, limit int64) Effect {
	e := Reserve(pool, token, n, ttl)
	e.option, e.limit = "LIMIT", limit
	return e
}

// Claim is [Command.Claim] as an effect.
func Claim(pool, token string) Effect { return Effect{verb: "CLAIM", key: pool, value: token} }

// Unreserve is [Command.Unreserve] as an effect. It does not make the transaction lose.
func Unreserve(pool, token string) Effect { return Effect{verb: "UNRESERVE", key: pool, value: token} }
