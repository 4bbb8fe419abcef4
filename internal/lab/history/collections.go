package history

// The first words of operations on collections. Their keys are used by no other operation.
const (
	CollectionWrite = "COLLECTIONS"
	CollectionRead  = "COLLECTION-READ"
)

// Collections returns the Args of a transaction or a script of the commands of package family, or of one such command
// if it is sent alone. The Result is one Bulk, the whole reply as text, unless the group had no room for the write.
func Collections(read bool, commands ...[]string) []string {
	args := Multi(commands...)
	args[0] = CollectionWrite
	if read {
		args[0] = CollectionRead
	}
	return args
}

// OnCollections reports whether a command's first word is that of [Collections].
func OnCollections(verb string) bool { return verb == CollectionWrite || verb == CollectionRead }
