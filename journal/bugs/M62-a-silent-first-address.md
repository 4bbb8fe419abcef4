# M62. Every operator's command failed if the first address of `--addr` was silent

**How it showed.** Found by a testing model, on real processes. The first of five machines dropped all packets. `status`, `can-stop`, `pause`, `backup`, `config` and `recover` failed after their whole timeouts, and blamed the last address, which was never dialled.

**Cause.** The addresses were tried one after another under one deadline, so the first used it up. A frozen node, which accepts a connection and says nothing, did the same.

**Fix.** `client.AdminAny` greets the next address as well if one has not answered in 300 ms. It sends the verb to the first node that answers its greeting, and to another only after `NOTREADY`.
If no node answers, the error names each address. `recover` and `restore` read their clock just before they send, or a few silent addresses would make it look a second slow.

**Cost.** 300 ms for each silent address before the first good one. The Go client has one more function.

**Tests.** TestACommandPassesOverSilentAddressesAndIsRunOnce, TestACommandThatReachesNoNodeNamesEveryAddress and TestACommandSaysTheTimeAtWhichItIsSent fail without the fix. The testing model's case was run again, and every command answered.

**Tested** by a model that did not write the fix: in the first case every command answered within 3 s. With TLS, twelve commands met a first node that was frozen, or woke at about 300 ms; none failed, and none was run again later. A restore with such a first node worked. That `NOTREADY` is never said of a verb that has run was only read.
**New with the fix:** if a later address of `--addr` has gone to another cluster with the same credentials, a stall of 0.6 s at the first node sends the command there, 3 times of 3. Before, the first node had to refuse the connection.
That is mended in [M78](M78-a-command-went-to-another-cluster.md). A silent address is now passed over only for a node whose cluster lists it.
