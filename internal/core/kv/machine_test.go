package kv_test

import (
	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// The tests of this package write through one Machine, so they do not run in parallel.
func init() {
	var m machine.Machine
	kv.WriteTo = func(s *kv.State, id outcome.ID, w command.Write, offset uint16) (outcome.Outcome, bool) {
		m.KV = s
		return m.Write(id, w, offset)
	}
	kv.RejectIn = func(s *kv.State, id outcome.ID, w command.Write, why outcome.Reason) outcome.Outcome {
		m.KV = s
		return m.Reject(id, w, why)
	}
	kv.HoldsIn = func(s *kv.State, w command.Write) bool {
		_, reply := new(eval.Evaluator).Run(s, w)
		return reply.Won()
	}
	kv.ExpectIn = func(s *kv.State, w command.Write) {
		m.KV = s
		m.Expect(outcome.ID{}, w)
	}
}
