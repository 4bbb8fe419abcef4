# A request ID is scoped to its group

The contract first said that an ID is scoped to its key's slot. The outcome table belongs to a group, and is keyed by the ID
alone, so the true scope is wider: the same ID with a key of another slot of that group gets `IDREUSED`, and `FATE` or `CANCEL`
with such a key finds it. The audit noticed; the documents now say "group".

Keying the table by slot too would cost two bytes an outcome. We kept the wider scope (argued, not measured) because the Go client relies on
it: after a failover it asks about all of a group's writes with one `FATE`, where it would otherwise need one for each of up to 256 slots. A caller that
makes a new ID for each request, as it must, cannot tell the difference. One that uses an ID twice is told so, and nothing is executed.
