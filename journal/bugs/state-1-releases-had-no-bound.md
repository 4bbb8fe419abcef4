# state-1. The outcomes of releases had no bound

**Found by** a model that tested the core. d0d74786 has it too.

**How it showed.** One client repeated a plain `SET` of 200 KB at a node, and a `GETDEL` through the proxy. Nothing was refused, and after 30 s all three nodes died for lack of memory, also at their next starts. So they did with `MULTI; DEL hold; SET map v XX GET; EXEC`.

**Cause.** A release passes every shortage, on the argument that it frees more than its outcome takes, and that keys are finite. Both halves were false. Its reply could be far larger than the key that it removed. And a plain write needs no kept outcome, so it could make new keys without end.

**Fix.** Both halves are now true.

- From level 10, a write counts as a release only if its reply is at most 256 bytes larger than what it removes.
- Outcomes beyond all their limits count as keys, so new keys are refused in the end. This holds for brief outcomes too. The tester's cases now level off at 163 and 118 MiB, with a limit of 127.

Refusing the releases themselves would have been simpler, and would break the promise that they go on.

**Tests.** TestAReleaseKeepsNoLargerReplyThanItFrees, and the table in `room_test.go`. That table had pinned the bug: it demanded room for a first key beside outcomes of twelve times the limit. It now demands it up to a quarter over the limit, and a refusal from there.
