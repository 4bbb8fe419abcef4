package client

import (
	"slices"
	"strings"
)

// conditionOf returns how to tell from a write's reply that its condition held. That is nil if the usual rule
// applies, by which only null and 0 have lost. args are the words after the key.
func conditionOf(name string, args [][]byte) (held func(reply Value) bool) {
	always := func(Value) bool { return true }
	switch strings.ToUpper(name) {
	case "GETSET":
		return always
	case "INCREX":
		return func(reply Value) bool {
			added := slices.Collect(reply.Elements())[1]
			return added.Won() && string(added.Body) != "0"
		}
	case "SET":
		held, givesOld := always, false
		for i := 1; i < len(args); i++ {
			switch option := strings.ToUpper(string(args[i])); option {
			case "GET":
				givesOld = true
			case "NX", "XX":
				held = func(old Value) bool { return (old.Kind == KindNil) == (option == "NX") }
			case "IFEQ", "IFNE":
				i++
				operand := string(args[min(i, len(args)-1)])
				held = func(old Value) bool {
					return (old.Kind != KindNil && string(old.Body) == operand) == (option == "IFEQ")
				}
			}
		}
		if givesOld {
			return held
		}
	}
	return nil
}

// judgedBy returns o, with what [conditionOf] its command makes of the reply.
func (o Outcome) judgedBy(held func(Value) bool) Outcome {
	if held != nil && o.Status == Committed && !o.Result.Failed() {
		o.lost = o.Result.Kind == KindMissing || !held(o.Reply())
		o.zeroWon = !o.lost
	}
	return o
}
