# bounds-1. Releases of small holds could still kill a node

**Found by** a model that tested the fix of [state-1](state-1-releases-had-no-bound.md). The fix of reports-4 caused it, by letting scripts count as releases.

**How it showed.** Holds of 12 bytes filled a node. A script released each, and returned 240 other bytes. Data grew to 212 MiB with a limit of 64, and the node died.

**Cause.** A reply could be 256 bytes larger than what its write removed, which is five times a small key.

**Fix.** Once the reserve is spent, it may be only 16 bytes larger. Such a script then gets `no-room`, while one that returns a number or its own hold goes on.

**Test.** TestAReleaseKeepsNoLargerReplyThanItFrees.
