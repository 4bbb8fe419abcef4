package history

// nextCommand stands between the commands of a transaction, in Args. No key or value of a transaction may be this word.
const nextCommand = ";"

// Multi returns the Args of a transaction without watches. Its Result is those of its commands, one after another.
func Multi(commands ...[]string) []string {
	args := []string{"MULTI"}
	for _, command := range commands {
		args = append(append(args, command...), nextCommand)
	}
	return args[:len(args)-1]
}

// Queued returns the commands of a transaction, given its Args after the first.
func Queued(args []string) [][]string {
	commands := [][]string{nil}
	for _, word := range args {
		if last := len(commands) - 1; word == nextCommand {
			commands = append(commands, nil)
		} else {
			commands[last] = append(commands[last], word)
		}
	}
	return commands
}
