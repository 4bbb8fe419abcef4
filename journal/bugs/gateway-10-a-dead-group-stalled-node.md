# gateway-10. In Node, a group that was down stalled holds on a healthy one

**Who found it.** A model that tested the clients and the proxy.

**How it showed.** While some callers read keys of two tags, one in a dead group, holds on a healthy group took 3.5 to 4.2 s at the median, and 10 to 42 of 1,500 ended `unknown`.

**Cause.** Callers share a connection for each of 64 ranges of slots, chosen by a command's first key, and replies come in order. An `MGET` over two tags made a healthy range wait for the dead group.
A range itself spans two groups if their number does not divide 64.

**Fix.** A connection carries commands of one group only. `get` sends an `MGET` for each slot, and the client asks once for the number of groups, and splits the ranges where groups end.

The finder's lead about ioredis's options was true too. With `stringNumbers`, a lost hold's `"0"` counted as won. With `keyPrefix`, reads had the prefix and writes did not. The package now turns both off.

**Cost.** One `TOPOLOGY` for each client, and up to one more connection for each group, unless their number divides 64.

**Tests.** TestInNodeAGroupThatIsDownDelaysNoOther and TestOptionsOfIoredisDoNotChangeAVerdict.
