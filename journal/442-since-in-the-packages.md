# 442. SINCE in the packages

**The problem.** If clocks were over a minute fast before a restore, a lost write's ID is dated beyond the restore's fence. Only a term from before the first attempt shows what it is, and only the Go client sent one.

| Option (argued) | |
|---|---|
| `SINCE` in every attempt | The proxy bundles no such writes. And with a term that it knew before a restore, a package could make no new write. |
| The lowest term of any group | After one restore the groups' first terms differ, so resends would get `EXPIRED` for ever. |
| The terms in `TOPOLOGY` | Behind `--tag`, a package cannot work out a key's group. |
| The term inside the ID | `new_id` has no connection, and a random ID could look as if it had one. |
| `LOCATE` once for each slot, and `SINCE` in resends | Chosen. Each commit refreshes its group's term. The proxy adds a term of its own to a first attempt. |

A write whose `LOCATE` gets no answer has not been sent, so it is now not applied, where it was unknown.

**What remains.** A server has nothing by which to tell a bare ID from a new one: the history that knew it is gone. So a caller who stores an ID must store its term.
`ONCE` takes no term, and an adapter knows no command's key or group. It is exposed only if a library goes on resending one call through a restore.

**Tests that changed.** TestALargeWriteFromJavaEndsThoughTheProxyReadsNothing had a proxy that never answered `TOPOLOGY`, so its write was never sent. Its proxy now answers until the write comes, and the test still demands `unknown`.
The two fake proxies of [441](441-the-server-says-who-won.md) find the seat by counting from the end, since a resend has two more words.
