# G30. `Version` holds for a key that was absent, was written, and is absent again

**Open.**

**How it showed.** The Go client said that `Version` "holds if key has not been written since GetV gave v". `GetV` of an absent key gives 0. After a `Hold` and a `Del`, a transaction with that version still wins.

**Who found it.** A testing model, on real processes.

**Cause.** Every absent key has version 0, as the protocol promises.

**Why it stays open.** It can be mended, but only by a change of the protocol. While `GETV` gives 0, a caller who read before the two writes and one who read after them send the same bytes, so any rule treats them alike.

| Fix | Tried | What it breaks |
|---|---|---|
| `GETV` of an absent key gives a token: the group's latest version, with a high bit set. The test holds if the key is absent and the group has given out no version since. | Built, in nine lines. The marked test then passes. | The documented reply `[null, 0, -2]`, so TestSale fails, as would any caller that takes 0 for absent. One write to another key failed the test, so in a busy group a loop that reads a key and creates it would hardly ever win. The token also exceeds every later version, so it is no fencing token. |
| The same, but the test fails only if a key of that slot has been made since | Argued. | The same reply. It fails needlessly far less often. It needs a version for each slot in snapshots and backups, so a new format, and a rule for tokens from before a restore. |
| `GETV` leaves a mark for the key, as `WATCH` does | Argued. | The same reply. A read would cost a write, and need the `writer` role. |
| Refuse `VERSION 0` | Argued. | The documented `VERSION 0`, and every loop that reads a key and creates it if nothing has changed. |

**What is left to try.** The second row, with the token in a new option of `GETV`, so that today's reply stays. That is a new feature and a new format, and it would mend only the callers that use it, such as the Go client.

The seat is free in both cases, so none is sold twice. The client and the protocol now say what version 0 means. `WATCH` does notice the two writes, because it leaves a mark in the log.

**Test.** TestTheVersionOfAnAbsentKeyFailsOnceItHasBeenWritten is expected to fail.

**Tested** by a model that did not write the fix: the first script still shows it. The argument holds only while `GETV` must give 0 for an absent key. With a change of the protocol, it could give the group's position instead, and the test could fail if a key of that slot has been removed since. That would sometimes fail needlessly, but never hold wrongly. That led to the attempt above.

**Ended:** an absent key has [a version of its own](../89-the-version-of-an-absent-key.md).
