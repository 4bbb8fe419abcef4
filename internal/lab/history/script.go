package history

// Fail is a call that makes a script fail, so that it changes nothing.
const Fail = "FAIL"

// Script returns the Args of a script that makes these calls in turn. They are those of a transaction but for the
// first, and so is its Result. A history holds no Lua: the checker judges a script by what it calls.
func Script(calls ...[]string) []string {
	args := Multi(calls...)
	args[0] = "EVAL"
	return args
}

// HasParts reports whether a command's first word is that of [Multi] or of [Script].
func HasParts(verb string) bool { return verb == "MULTI" || verb == "EVAL" }
