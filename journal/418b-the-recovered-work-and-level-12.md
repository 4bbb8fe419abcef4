# 418b. The recovered work, and level 12

**Problem.** 29,000 lines were written after b01ab46a and never released: lists, pub/sub, the Java package, and the tools for one show. They took level 11 to be open. It is now frozen as b01ab46a has it.

**Decision.** Keep them, and move to level 12 whatever they had changed in formats, messages or the meaning of entries. Dropping them would also have dropped their fixes.

| Moved | How it was found |
|---|---|
| Lists, blocking pops, messages, scripts over 32 KiB, `GROUP`, the lead of IDs | Each named its level. |
| `cmsgpack`; the guard of an outbox's IDs | By reading the changes to `eval` and `lua`. Neither named a level. Two models that tested the first step showed both as [losses](bugs/core9-1-later-changes-applied-to-level-11.md). |

Nodes still serve at level 10, so that a cluster of b01ab46a which was never finalized upgrades while it serves. CI upgrades clusters of both releases.
