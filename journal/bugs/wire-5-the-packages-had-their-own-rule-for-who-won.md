# wire-5. The packages had their own rule for who won

**Found by** a model that tested the clients and connectors.

**How it showed.** `won` was false for an `HSET` that changed a field, and true for a `ZPOPMIN` that removed nothing.

**Cause.** Each client guessed from the result, and the server's seventh field covered only some exceptions.

**Fix.** With `WON`, every verdict has the field. The rules in Go, Python, Node and Java are deleted. See [441](../441-the-server-says-who-won.md).

**Cost.** Four bytes for each verdict. The packages need a proxy of this release.

**Test.** The `wins` lines of the table of conformance, and TestThePackagesDoNotGuessWhoWonAtAnOlderProxy.
