# A9. A cluster's name was forgotten if the node was not ready

**How it showed.** A client sent `CLIENT TAGGED name` to a node that awaited `init` or `restore`, and did not wait for the reply, which was
`NOTREADY`. Once the node belonged to another cluster, the client's later writes ran there. The Go client waits for the reply, and was not affected.

**Cause.** The name was compared only if nothing else had refused the command. The same happened without `HELLO 3`.

**Fix.** The connection keeps the name before either of those can refuse it. Each command that uses data compares it with the node's, until they have once been equal.
So a client that named the right cluster too early is served, and one that named another is not.

**Cost.** None.

**Tests.** TestAClusterThatIsNamedBeforeTheNodeIsReadyIsStillChecked and TestANamedClusterIsCheckedWhateverElseRefusedItsName in `internal/server/api`.

**Checked** by a model that did not write the fix: the given test is unchanged, and fails without the fix. By reading, a name is still not kept if `CLIENT TAGGED` comes before `AUTH` or inside `MULTI`, where the command is not run at all.
