# A23. A cluster client's `SCAN` and `DBSIZE` missed whole groups

Mended for `SCAN`, and open for `DBSIZE`.

**How it showed.** redis-py's cluster client connected while one node restarted. From then on it found 804 of 1,000 keys, with no error. Among 20 nodes, a new go-redis client found 750 for some seconds after a failover.

**Who found it.** A tester, on real processes.

**Cause.** After `READONLY`, a node covered only the groups that it led at that moment. The client asks the masters that it knows, and a node that led nothing is not among them. Verdict never sends `MOVED`, so the client does not ask for the slots again.

**Fix.** `SCAN` always covers the whole cluster.

**Cost.** Such a client gets each key once for each master, as `SCAN` allows.

**Why `DBSIZE` stays open.** A node cannot know which masters the client will ask: only one of its connections ever asked for the slots, perhaps at another node. So no share adds up for every list.
Without shares the sum would always be too large, and `MOVED` would make stock clients resend writes. A single node, asked without `READONLY`, is right.

**Tests.** TestScanAndSize demanded the node's share of `SCAN`, against the guarantees. It now demands every key, and fails without the fix. TestTheSizesOfTheMastersThatAClientKnowsAddUp is expected to fail.

**Tested** by someone who did not write the fix: in both first cases the scans now return 4,000 keys, as they should if each of four masters gives all 1,000. TestScanAndSize is as strict as before, and fails without the fix. `DBSIZE` still gave 804 to the old client, and 750 to new ones for up to six seconds after a failover, since nodes without a replica listed the old leader. It is true that no share adds up for every list. But an error in place of the share would end the wrong answer, and that has not been tried.
