package judge

import (
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

// libraries has calls of which two copies were sent. Node b is cut off.
func (s *story) libraries() {
	resent := func(name string, request int, commands, status, result string) *record.Call {
		c := s.add(name, record.Once, request, commands, status, result)
		c.Library, c.Attempts = "ioredis", 2
		return c
	}
	resent("adapted hold", 60, "SET {s6}a ann NX PX 9", record.Replied, "OK")
	s.add("its position", record.Cancel, 60, "- {s6}a", record.Committed, "OK")
	resent("adapted void", 61, "INCR {s6}n", record.NotApplied, "cancelled")
	s.add("adapted count", record.Read, 0, "GET {s6}n", record.Replied, "nil")
	resent("adapted append", 62, "APPEND {l6}log 00000061", record.Replied, ":8")
	resent("copy refused", 63, "APPEND {l6}log 00000062", record.Error, "COPYREFUSED")
	resent("adapted abort", 64, "APPEND {l6}log 00000063; INCR {l6}n", record.Error, "EXECABORT")
	resent("adapted denial", 65, "APPEND {l6}log 00000064", record.NotApplied, "cancelled")
	unknown := resent("adapted unknown", 66, "APPEND {l6}log 00000065", record.Error, "UNKNOWN")
	unknown.Node, unknown.Result = "b", "UNKNOWN "+unknown.ID
	s.Faults = append(s.Faults, record.Fault{Kind: record.Cut, Node: "b", Start: s.now - time.Second, End: s.now})
	s.add("adapted log", record.Read, 0, "GET {l6}log", record.Replied, "0000006100000062").Final = true
}

var plantedInOnce = []plant{
	{"a resend that runs again", "at-most-once", result("adapted log", "000000610000006100000062")},
	{"a resent hold that is told it lost", "same-answer", result("adapted hold", "nil")},
	{"a resend under another ID", "linearizable", result("adapted count", "1")},
	{"a library's acknowledged write that is lost", "durable", result("adapted log", "00000062")},
	{"an acknowledged write that can be cancelled", "cancelled", status("its position", record.NotApplied, "cancelled")},
	{"NOTAPPLIED though an earlier copy ran", "cancelled", result("adapted log", "000000610000006200000064")},
	{"NOTAPPLIED without a cancellation", "answer-form", status("adapted denial", record.NotApplied, "no-leader")},
	{"EXECABORT though an earlier copy ran", "error-no-effect", result("adapted log", "000000610000006200000063")},
	{"the only copy refused, and run", "error-no-effect", func(s *story) { s.call["copy refused"].Attempts = 1 }},
	{"the only copy refused with no fault", "once-refusal", func(s *story) { s.call["copy refused"].Attempts, s.Faults = 1, nil }},
	{"the only copy late with no fault", "once-refusal", func(s *story) {
		s.call["adapted denial"].Attempts, s.call["adapted denial"].Detail, s.Faults = 1, "late", nil
	}},
	{"UNKNOWN for ONCE with no cut", "cut-off-only", func(s *story) { s.call["adapted unknown"].Node = "a" }},
	{"UNKNOWN with another's ID", "adapter-id", result("adapted unknown", "UNKNOWN "+id(start, 1))},
	{"a write that passes its adapter", "adapter-id", func(s *story) { s.call["adapted append"].ID = "" }},
	{"a resend taken for another command", "answer-form", status("copy refused", record.Error, "IDREUSED")},
}
