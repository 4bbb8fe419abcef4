package lua

import (
	"crypto/sha1"
	"fmt"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/value"
)

var redisConstants = []entry{
	{"LOG_DEBUG", 0.0}, {"LOG_VERBOSE", 1.0}, {"LOG_NOTICE", 2.0}, {"LOG_WARNING", 3.0},
	{"REPL_NONE", 0.0}, {"REPL_AOF", 1.0}, {"REPL_SLAVE", 2.0}, {"REPL_REPLICA", 2.0}, {"REPL_ALL", replicateAll},
}

const replicateAll = 3.0

var redisFunctions = builtins{
	"call": func(a arguments) []any {
		reply := a.command()
		if reply.Failed() {
			panic(thrown{a.fromReply(reply)})
		}
		return a.results(a.fromReply(reply))
	},
	"pcall":        func(a arguments) []any { return a.results(a.fromReply(a.command())) },
	"status_reply": func(a arguments) []any { return a.results(a.tagged("ok", a.string(0))) },
	"error_reply": func(a arguments) []any {
		text := strings.TrimPrefix(a.string(0), "-")
		a.scan(len(text))
		if !strings.Contains(text, " ") { // so it has no code
			return a.results(a.tagged("err", a.concat("ERR ", text)))
		}
		return a.results(a.tagged("err", text))
	},
	"sha1hex": func(a arguments) []any {
		s := a.string(0)
		a.step(2*numberSteps + len(s)/8)
		return a.results(Digest([]byte(s)))
	},
	"replicate_commands": func(a arguments) []any { return a.results(true) },
	"log":                func(arguments) []any { return nil }, // a script may run on any replica, and more than once
	"set_repl": func(a arguments) []any {
		if a.number(0) != replicateAll {
			a.bad(0, "every write is replicated")
		}
		return nil
	},
	"setresp": func(a arguments) []any {
		if a.number(0) != 2 {
			a.bad(0, "scripts have only RESP2")
		}
		return nil
	},
}

// Digest returns the name by which EVALSHA knows a source.
func Digest(source []byte) string { return fmt.Sprintf("%x", sha1.Sum(source)) }

// command gives the arguments to the host.
func (a arguments) command() value.Value {
	if len(a.values) == 0 {
		return value.ErrorOf("ERR Please specify at least one argument for this redis lib call")
	}
	a.stepAside(commandSteps + 2*len(a.values))
	a.words, a.text = a.words[:0], a.text[:0]
	for _, v := range a.values {
		var word string
		switch v := v.(type) {
		case string:
			word = v
		case float64:
			a.step(numberSteps)
			word = formatDigits(v+0, 17) // the sum turns -0 into 0
		default:
			return value.ErrorOf("ERR Lua redis lib command arguments must be strings or integers")
		}
		a.allocate(2 * len(word)) // here, and encoded
		a.text = append(a.text, word...)
		a.words = append(a.words, a.text[len(a.text)-len(word):len(a.text):len(a.text)])
	}
	reply, cost := a.host.Call(a.words)
	a.charge(cost)
	return reply
}

func (t *thread) tagged(tag string, text any) *table {
	tb := t.newTable(0)
	t.rawSet(tb, tag, text)
	return tb
}

// fromReply converts a command's reply as Redis does for RESP2.
func (t *thread) fromReply(v value.Value) any {
	t.allocate(stringSize)
	switch v.Kind {
	case value.OK:
		return t.tagged("ok", "OK")
	case value.Status:
		return t.tagged("ok", string(v.Body))
	case value.Nil, value.NilArray:
		return false
	case value.Integer:
		return float64(v.N)
	case value.Bytes, value.Double:
		t.allocate(len(v.Body))
		return string(v.Body)
	case value.Array, value.Map, value.Set, value.Pairs, value.Keyed:
		tb := t.newTable(0)
		for e := range v.Elements() {
			t.allocate(3 * valueSize)
			tb.array = append(tb.array, t.fromReply(e))
		}
		return tb
	}
	return t.tagged("err", v.Message())
}

// maxReplyDepth is well within what clients read, also inside the arrays of EXEC, REQ and FATE.
const maxReplyDepth = 32

// reply converts what a script returns, as Redis does.
func (t *thread) reply(v any, depth int) value.Value {
	switch v := v.(type) {
	case bool:
		if v {
			return value.Int(1)
		}
	case float64:
		return value.Int(toInteger(v))
	case string:
		t.allocate(len(v))
		return value.BytesOf([]byte(v))
	case *table:
		return t.tableReply(v, depth)
	}
	return value.Of(value.Nil)
}

func (t *thread) tableReply(tb *table, depth int) value.Value {
	t.step(4 * hashSteps)
	if text, ok := tb.get("err").(string); ok {
		t.step(min(len(text), maxError) / 4)
		return errorReply(text)
	}
	if text, ok := tb.get("ok").(string); ok {
		t.step(min(len(text), maxError) / 4)
		if text == "OK" {
			return value.Of(value.OK)
		}
		return value.WithBody(value.Status, []byte(oneLine(text)))
	}
	if !t.unrevised && isRESP3(tb) {
		t.failAtLimit("a reply cannot be a double, map, set, big_number or verbatim_string: scripts have only RESP2")
	}
	if depth == maxReplyDepth {
		t.failAtLimit("the reply has arrays nested over %d deep", maxReplyDepth)
	}
	var body []byte
	for _, element := range tb.array {
		if element == nil {
			break
		}
		e := t.reply(element, depth+1)
		t.allocate(len(e.Body) + value.Overhead)
		body = e.Append(body)
		if len(body) > command.MaxResponse {
			t.stop("its reply is over 4 MiB")
		}
	}
	return value.WithBody(value.Array, body)
}

// isRESP3 reports whether Redis would take tb for a reply of a type that RESP2 lacks.
func isRESP3(tb *table) bool {
	has := func(field, kind string) bool { return typeName(tb.get(field)) == kind }
	return len(tb.entries) > 0 &&
		(has("double", "number") || has("map", "table") || has("set", "table") || has("big_number", "string") || has("verbatim_string", "table"))
}

var lineBreaks = strings.NewReplacer("\r", " ", "\n", " ")

func oneLine(text string) string { return lineBreaks.Replace(text[:min(len(text), maxError)]) }

func errorReply(text string) value.Value {
	if text == "" {
		text = "ERR"
	}
	return value.ErrorOf(oneLine(text))
}
