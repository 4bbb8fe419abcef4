# A26. At a node without a current replica, a valid ID can still get `IDAHEAD`

Open. Found while mending [A25](bug-A25-a-resend-made-a-valid-id-ahead.md), and shown by a unit test.

**How it shows.** A write whose ID is 30 to 60 s ahead is lost with its leader. A later write at the same node is a resend, which has committed in that term through another node, and this node had not heard of that.
The node has no replica of the group, or one whose last entry is too old to clear the ID. The first write gets `IDAHEAD`. It is not executed, as that answer says, and can be sent again.

**Why it is open.** The origin cannot tell this from a write that passed through the log while it was ahead. To propose it again would bring back A19, which is worse.
A fix needs the log to remember such a passage, or an outcome to say which stream it came from. Both change formats, and neither was tried.

**Tests.** TestALostWriteIsNotCalledAheadAtANodeWithoutAReplica is expected to fail.
