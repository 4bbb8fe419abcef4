# G110. After two changes in a row, the Go client kept the old settings for five old timeouts

**How it showed.** `election-timeout` and `suspect-after` were 4 s. An operator set `retention`, and a second later lowered `election-timeout` to 200 ms. Some seconds later a leader was frozen.
A client that was connected throughout had its verdict after a second, where 400 ms from the election are promised. No answer was wrong.

**Who found it.** A testing model, on real processes. It is a remainder of [G50](G50-a-missed-change-of-the-settings.md).

**Cause.** After each fetch of the map, the client rested for five election timeouts, here 20 s, also if a node told of a newer map meanwhile.

**Fix.** During a rest of over 2 s, the client looks once a second whether it is behind. If so, it asks the node that told it, on the connection that is open.
It opens no connection for that, so [G60](G60-a-changed-map-fed-a-storm-of-connections.md) does not return. After one failure it waits for the end of the rest, so maps do not pile up on a narrow link.
Nothing changes with a timeout of 400 ms or less.

**Cost.** While the map keeps changing, a client with a long timeout fetches it once a second, as one with the default timeout does. That was not measured on a large cluster.
If the node that told of the map fails just then, the client still waits for the end of its rest.

**Test.** TestTheClientFollowsTwoChangesInARowUnderALongTimeout fails without the fix. It also counts connections.
The first case was run again three times: the verdicts came after 195 to 213 ms, with the new leader's first commit, against 1,003 ms before. G60's crowd was not run again, and no test holds the rule about a failure.

**Tested** by a model that did not write the fix: after two changes in a row, and twice after four, the client had its verdict within a millisecond of the new leader's first commit. A failure of the node that told of the map was only read, and G60's crowd was not run.
