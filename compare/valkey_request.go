package main

import (
	"slices"
	"strconv"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// writeScript serves the writes that no single command does: those of several seats, and retries.
// Its arguments are a mode and a TTL, then each key's expected and new value. Empty means absent.
//
// A retry accepts what its own earlier attempt has stored. It always writes something,
// since WAIT waits only for the writes of its own connection.
const writeScript = `
local mode, ttl = ARGV[1], ARGV[2]
if mode == 'retry' then redis.call('SET', KEYS[1] .. ':retried', '', 'PX', 1000) end
if mode ~= 'stock' then
	for i, key in ipairs(KEYS) do
		local has = redis.call('GET', key) or ''
		if has ~= ARGV[2*i+1] and not (mode == 'retry' and has == ARGV[2*i+2]) then return 0 end
	end
end
for i, key in ipairs(KEYS) do
	local value = ARGV[2*i+2]
	if value == '' then redis.call('DEL', key)
	elseif ttl == '0' then redis.call('SET', key, value)
	else redis.call('SET', key, value, 'PX', ttl) end
end
return 1`

// A valkeyRequest is a command, kept for all of its attempts. It stays with its call, so that sending allocates little.
type valkeyRequest struct {
	load.Command
	call     *load.Call
	attempts int
	reply    resp.Reply
}

func newValkeyRequest(cmd *load.Command, call *load.Call) *valkeyRequest {
	if call.Scratch == nil {
		call.Scratch = &valkeyRequest{call: call}
	}
	r := call.Scratch.(*valkeyRequest)
	r.Kind, r.TTL, r.attempts = cmd.Kind, cmd.TTL, 0
	r.Keys, r.Values, r.Expected = copyAll(r.Keys, cmd.Keys), copyAll(r.Values, cmd.Values), copyAll(r.Expected, cmd.Expected)
	return r
}

func copyAll(dst, src [][]byte) [][]byte {
	dst = slices.Grow(dst[:0], len(src))[:len(src)]
	for i := range src {
		dst[i] = append(dst[i][:0], src[i]...)
	}
	return dst
}

// appendAttempt appends the next attempt, as the cheapest command that will do. script is the hash of writeScript.
func (r *valkeyRequest) appendAttempt(dst []byte, script string) []byte {
	r.attempts++
	begin := func(name string, arguments int) []byte {
		return appendWords(appendWords(resp.AppendArray(dst, 1+arguments), name), r.Keys...)
	}
	switch {
	case r.Kind == load.Read && len(r.Keys) == 1:
		return begin("GET", 1)
	case r.Kind == load.Read:
		return begin("MGET", len(r.Keys))
	case r.Kind == load.Stock || len(r.Keys) > 1 || r.attempts > 1:
		return r.appendScript(dst, script)
	case r.Kind == load.Hold:
		return appendWords(appendWords(begin("SET", 5), r.Values[0]), "NX", "PX", r.ttl())
	case r.Kind == load.Confirm:
		return appendWords(begin("SET", 4), r.Values[0], []byte("IFEQ"), r.Expected[0])
	}
	return appendWords(begin("DELIFEQ", 2), r.Expected[0])
}

func (r *valkeyRequest) ttl() string { return strconv.FormatInt(r.TTL.Milliseconds(), 10) }

func (r *valkeyRequest) appendScript(dst []byte, script string) []byte {
	mode := "first"
	if r.Kind == load.Stock {
		mode = "stock"
	} else if r.attempts > 1 {
		mode = "retry"
	}
	dst = appendWords(resp.AppendArray(dst, 5+3*len(r.Keys)), "EVALSHA", script, strconv.Itoa(len(r.Keys)))
	dst = appendWords(appendWords(dst, r.Keys...), mode, r.ttl())
	for i := range r.Keys {
		dst = appendWords(dst, nthOrEmpty(r.Expected, i), nthOrEmpty(r.Values, i))
	}
	return dst
}

func nthOrEmpty(values [][]byte, i int) []byte {
	if len(values) == 0 {
		return nil
	}
	return values[i]
}

// finish ends the call with its reply.
func (r *valkeyRequest) finish() {
	reply := r.reply
	if r.Kind == load.Read {
		if len(r.Keys) > 1 {
			reply.Next() // the array's length
		}
		for range r.Keys {
			r.call.Saw(reply.Next().Text)
		}
		r.call.Finish(load.Answer{Kind: history.Served})
		return
	}
	won := string(reply) == "+OK\r\n" || string(reply) == ":1\r\n"
	// Whichever attempt did it, the seat is no longer this buyer's.
	released := r.Kind == load.Release && r.attempts > 1
	r.call.Finish(load.Answer{Kind: history.Committed, Won: won || released})
}
