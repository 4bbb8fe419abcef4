package eval

// Defines reports whether the command with that number has a function.
func Defines(number uint8) bool { return functions[number].run != nil }
