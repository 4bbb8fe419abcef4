package command

import (
	"encoding/binary"
)

// MaxToken bounds the token of a pool's hold, which becomes a part of a key.
const MaxToken = 1000

// NoLimit is the Limit of a Reservation that creates no pool.
const NoLimit = -1

// A Reservation is the Value of a Reserve step.
//
//	varint ttl | varint limit | token
type Reservation struct {
	Token []byte
	TTL   int64 // in milliseconds
	Limit int64 // of the pool, if that is absent; or NoLimit
}

// Append appends r's encoding.
func (r Reservation) Append(dst []byte) []byte {
	return append(binary.AppendVarint(binary.AppendVarint(dst, r.TTL), r.Limit), r.Token...)
}

// Reservation decodes the Value of a Reserve step. If that is malformed, its TTL is 0.
func (s Step) Reservation() Reservation {
	ttl, n := binary.Varint(s.Value)
	if n <= 0 {
		return Reservation{}
	}
	limit, m := binary.Varint(s.Value[n:])
	if m <= 0 {
		return Reservation{}
	}
	return Reservation{Token: s.Value[n+m:], TTL: ttl, Limit: limit}
}

// validOperands checks what only the steps on pools have.
func (s Step) validOperands() bool {
	switch s.Op {
	case Reserve:
		r := s.Reservation()
		return s.N > 0 && 0 < r.TTL && r.TTL <= MaxTTL && r.Limit >= NoLimit && len(r.Token) <= MaxToken
	case Claim, Unreserve:
		return len(s.Value) <= MaxToken
	}
	return true
}
