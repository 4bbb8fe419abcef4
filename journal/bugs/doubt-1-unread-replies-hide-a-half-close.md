# doubt-1. Unread replies hide a half-close behind a full window

**Expected to fail:** TestUnreadRepliesDoNotHideAHalfCloseBehindAFullWindow.

**Found by** a model that tried to refute the journal's proofs. [gateway-13](gateway-13-a-stall-hid-a-hang-up.md) had called this a limit.

**How it showed.** A client left large replies unread, filled the node's window, and closed its sending half. Its `DEL` ran over 2 s later, in six runs of six. d0d74786 does the same.

**Cause.** `mayHideEnd` exempts a connection with unread replies, since its close is a reset. A half-close is none.

**Not mended yet.** A node cannot tell that client from one that is still writing, but it can refuse both. Without the exemption, no `DEL` ran late in six runs.
A live client that writes its whole pipeline first was then refused behind a queue of 2.5 s, in three runs of three. With no queue, none of 1.2 million such writes was.
That would widen [sight-1](sight-1-plain-load-hides-a-client.md), and has not been tried at the proxy or under load.
