# G30. `Version` holds for a key that was absent, was written, and is absent again

**Open.**

**How it showed.** The Go client said that `Version` "holds if key has not been written since GetV gave v". `GetV` of an absent key gives 0. After a `Hold` and a `Del`, a transaction with that version still wins.

**Who found it.** A tester, on real processes.

**Cause.** Every absent key has version 0, as the protocol promises.

**Why it cannot be mended.** A caller who read before the two writes and one who read after them send the same bytes, so any rule treats them alike.
Refusing version 0 would fail the second, and with it every loop that reads a key and creates it if nothing has changed. Another version for absent keys would break the reply of `GETV`. No code was tried.

The seat is free in both cases, so none is sold twice. The client and the protocol now say what version 0 means. `WATCH` does notice the two writes, because it leaves a mark in the log.

**Test.** TestTheVersionOfAnAbsentKeyFailsOnceItHasBeenWritten is expected to fail.

**Tested** by someone who did not write the fix: the first script still shows it. The argument holds only while `GETV` must give 0 for an absent key. With a change of the protocol, it could give the group's position instead, and the test could fail if a key of that slot has been removed since. That would sometimes fail needlessly, but never hold wrongly. That was not tried, but the bug does not seem beyond mending.
