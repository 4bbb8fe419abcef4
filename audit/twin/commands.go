package twin

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

// In these forms, ~ is the tag, # is 0 or 1, ? is a small number, @ is one of 400 members and ! is a new token.
// A word that ends with ... is repeated, so that a collection passes the size at which its encoding changes.
var (
	writeForms = lines(`
		HSET ~h# @ !; HSET ~h# @,!...; HSETNX ~h# @ !; HDEL ~h# @ @ @; HDEL ~h# @...; HINCRBY ~h# n? ?; HINCRBY ~h# @ 1
		SADD ~s# @ @; SADD ~s# @...; SREM ~s# @ @ @; SPOP ~s#; SPOP ~s# ?; SMOVE ~s# ~s# @; SUNIONSTORE ~s# ~s0 ~s1; SDIFFSTORE ~s# ~s0 ~s1
		ZADD ~z# ? @; ZADD ~z# ?,@...; ZADD ~z# GT CH ? @; ZINCRBY ~z# ? @; ZREM ~z# @ @; ZPOPMIN ~z# ?; ZPOPMAX ~z#
		ZREMRANGEBYSCORE ~z# ? ?; ZRANGESTORE ~z# ~z# ? -?; ZINTERSTORE ~z# 2 ~z0 ~s# AGGREGATE MAX
		RPUSH ~l# ! @; LPUSH ~l# @...; LPOP ~l# ?; RPOP ~l#; LMOVE ~l# ~l# LEFT RIGHT; LSET ~l# ? !; LREM ~l# 0 @
		LINSERT ~l# BEFORE @ !; LTRIM ~l# ? 200
		RPUSH ~queue !; RPUSH ~queue !; RPUSH ~queue ! !; ZADD ~line ? !
		XADD ~x * k !; XADD ~x * k ! j @; XADD ~x MAXLEN 150 * k !; XGROUP CREATE ~x g# 0 MKSTREAM
		XREADGROUP GROUP g# c? COUNT 3 STREAMS ~x >; XACK ~x g# ^ ^ ^ ^; XDEL ~x ^; XAUTOCLAIM ~x g# c? 0 0 COUNT 4
		PUBLISH ~news !; PUBLISH ~news !; PUBLISH ~news !; PUBLISH ~news !; PUBLISH ~news !; INCR ~count; INCR ~count
		DEL ~A:? ~A:? ~A:?; SET ~A:? ! NX; SETBIT ~bits ?? #`)
	rareForms = lines(`
		DEL ~h#; DEL ~s#; DEL ~z#; DEL ~l#; RENAME ~h0 ~h1; RENAME ~z1 ~z0; COPY ~s0 ~s1 REPLACE; COPY ~l1 ~l0 REPLACE; COPY ~h1 ~h0 REPLACE
		LPUSH ~h# !; PEXPIRE ~z# 86400000; XGROUP DELCONSUMER ~x g# c?; XGROUP DESTROY ~x g#`)
	blockingForms = lines(`
		BLPOP ~queue 0.2; BRPOP ~queue 0.05; BLMOVE ~queue ~l# LEFT LEFT 0.3; BLMPOP 0.1 1 ~queue LEFT COUNT 3; BZPOPMIN ~line 0.1
		XREADGROUP GROUP g# c? COUNT 9 BLOCK 100 STREAMS ~x >`)
	readForms = lines(`
		HGETALL ~h#; HMGET ~h# @ @ n?; HLEN ~h#; SMEMBERS ~s#; SCARD ~s#; SINTERCARD 2 ~s0 ~s1; SMISMEMBER ~s# @ @
		ZRANGE ~z# 0 ? WITHSCORES; ZRANK ~z# @; ZCARD ~z#; ZCOUNT ~z# ? ?; LRANGE ~l# 0 ?; LLEN ~l#; LRANGE ~queue 0 -1; LPOS ~l# @
		XLEN ~x; XREVRANGE ~x + - COUNT 3; XPENDING ~x g#; XREAD COUNT 2 BLOCK 30 STREAMS ~x ^; GET ~count; GET ~count; BITCOUNT ~bits`)
	seatWrite = words("HOLDBEST ~ ! 2 PX 86400000 A:1-9")
	seatReads = lines("SEATMAP ~ A:1-9; SEATSLEFT ~ A:1-9")

	// dumpForms read all that a tag has.
	dumpForms = lines(`
		GET ~count; HGETALL ~h0; HGETALL ~h1; SMEMBERS ~s0; SMEMBERS ~s1; ZRANGE ~z0 0 -1 WITHSCORES; ZRANGE ~z1 0 -1 WITHSCORES
		LRANGE ~l0 0 -1; LRANGE ~l1 0 -1; LRANGE ~queue 0 -1; ZRANGE ~line 0 -1 WITHSCORES; XRANGE ~x - +; XPENDING ~x g0; XPENDING ~x g1
		GET ~bits; MGET ~A:1 ~A:2 ~A:3 ~A:4 ~A:5 ~A:6 ~A:7 ~A:8 ~A:9`)
)

// runAll is the script that runs a call's commands. Its arguments are the call's wrap, and each command after its length.
const runAll = `local out, i = {}, 2
while i <= #ARGV do local n = tonumber(ARGV[i]) out[#out+1] = redis.pcall(unpack(ARGV, i+1, i+n)) i = i+n+1 end
if ARGV[1] == 'failing' then return redis.error_reply('ERR on purpose') end
return out`

func lines(text string) (forms [][]string) {
	for form := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ';' || r == '\n' }) {
		forms = append(forms, strings.Fields(form))
	}
	return forms
}

// A shelf is a tag, with what is needed to draw commands for it.
type shelf struct {
	tag    string
	hidden bool // a proxy with --tag adds the tag, so the commands lack it
	tokens atomic.Int64
	lastID atomic.Pointer[string] // of an entry that was added to its stream
}

func (s *shelf) prefix() string {
	if s.hidden {
		return ""
	}
	return s.tag
}

// fill turns a form into a command. ^ is the ID of a recent entry.
func (s *shelf) fill(form []string) (command []string) {
	for _, word := range form {
		if word, repeated := strings.CutSuffix(word, "..."); repeated {
			command = append(command, s.fill(slices.Repeat(strings.Split(word, ","), 90))...)
			continue
		}
		var out []byte
		for _, letter := range []byte(word) {
			switch letter {
			case '~':
				out = append(out, s.prefix()...)
			case '#':
				out = fmt.Append(out, rand.N(2))
			case '?':
				out = fmt.Append(out, 1+rand.N(9))
			case '@':
				out = fmt.Append(out, "m", rand.N(400))
			case '!':
				out = fmt.Append(out, "t", s.tokens.Add(1))
			case '^':
				out = append(out, *s.lastID.Load()...)
			default:
				out = append(out, letter)
			}
		}
		command = append(command, string(out))
	}
	return command
}

func (s *shelf) read() *Call {
	form := pick(readForms...)
	if !s.hidden && rand.N(12) == 0 {
		form = pick(seatReads...)
	}
	return &Call{Tag: s.tag, Commands: [][]string{s.fill(form)}}
}

func (s *shelf) write() *Call {
	c := &Call{Tag: s.tag, ID: newID(), Once: rand.N(3) == 0}
	draw := func() []string {
		switch n := rand.N(30); {
		case n == 0:
			return s.fill(pick(rareForms...))
		case n == 1 && !s.hidden:
			return s.fill(seatWrite)
		}
		return s.fill(pick(writeForms...))
	}
	switch n := rand.N(20); {
	case n < 2:
		c.Commands = [][]string{s.fill(pick(blockingForms...))}
	case n < 8:
		c.Wrap, c.Commands = pick(multi, multi, script, script, failing), [][]string{draw(), s.read().Commands[0], draw(), draw()}
	default:
		c.Commands = [][]string{draw()}
	}
	return c
}

// dump returns a read of all the tag's keys, by their stored names. It is of one instant only if nobody writes.
func dump(tag string) *Call {
	c, s := &Call{Tag: tag, Wrap: multi}, shelf{tag: tag}
	for _, form := range dumpForms {
		c.Commands = append(c.Commands, s.fill(form))
	}
	return c
}

// wire returns what is sent for a call. The last reply is its answer.
func (c *Call) wire(key string) [][]string {
	prefix := []string{"REQ", c.ID}
	if c.isRead() {
		prefix = nil
	} else if c.Once {
		prefix[0] = "ONCE"
	}
	switch c.Wrap {
	case alone:
		return [][]string{slices.Concat(prefix, c.Commands[0])}
	case multi:
		return slices.Concat([][]string{{"MULTI"}}, c.Commands, [][]string{append(prefix, "EXEC")})
	}
	eval := append(prefix, "EVAL", runAll, "1", key, c.Wrap)
	for _, command := range c.Commands {
		eval = append(append(eval, strconv.Itoa(len(command))), command...)
	}
	return [][]string{eval}
}

// answerTo interprets a reply: to a read, to a write with ONCE, or else one that should be a verdict.
func answerTo(c *Call, once bool, door string, reply any) Answer {
	a := Answer{Door: door, Done: now(), Status: open, Result: reply}
	e, failed := reply.(Error)
	verdict := elements(reply)
	switch code := e.code(); {
	case code == "EXPIRED":
		a.Status = expired
	case once && (code == "NOTAPPLIED" || code == "OOM"):
		a.Status = notApplied
	case c.isRead():
		if !failed || code == "WRONGTYPE" || code == "NOGROUP" {
			a.Status = replied
		}
	case once:
		if !failed || slices.Contains([]string{"ERR", "WRONGTYPE", "NOGROUP", "BUSYGROUP"}, code) {
			a.Status = replied
		}
	case len(verdict) == 6 && verdict[0] == committed:
		if e, _ := verdict[5].(Error); e.code() == "COMMITTED" {
			break // another node has the result
		}
		a.Status, a.Result = committed, verdict[5]
		for i := range a.Position {
			a.Position[i], _ = verdict[1+i].(int64)
		}
	case len(verdict) > 0 && verdict[0] == notApplied:
		a.Status = notApplied
	}
	return a
}
