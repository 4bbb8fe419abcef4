# G21. A young write hid an overdue one in the client

**How it showed.** Two writes that a node had refused waited for room, the younger one first. The older one got its verdict only when the younger was overdue too.

**Cause.** The client looked only at the head of the line, and the line of resent writes is not in order of age.

**Fix.** While that line is not empty, each tick also goes through the overdue requests, oldest first.

**Cost.** Not measured.

**Tests.** TestAYoungWriteInTheLineHidesNoOverdueOne.

**Checked** by a model that did not write the fix: its test fails without it.
