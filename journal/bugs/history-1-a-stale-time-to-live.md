# history-1. A follower that was catching up gave a stale `PTTL`

**Found by** a model that checked recorded histories against the promises.

**How it showed.** After a pause of half a second, a follower's `PTTL` was up to 969 ms longer than an earlier one from another node.

**Cause.** A read waited for the leader's index, but took the time from the follower's own stopwatch. That starts from the last entry's stamp when the entry arrives, however late.

**Fix.** The leader puts its reading into each `IndexReply`, and the follower answers as of that. All reads take their time in one place, so this covers `TTL`, `GETV`, `SCANV`, pools and scripts.
The reading serves only replies. It never reaches the stopwatch that stamps entries, so no key can expire early by it. d0d74786 skips the new field, so it needs no level.

**Cost.** Six bytes in each such reply.

**Test.** TestATimeToLiveNeverRisesAtAFollowerThatIsCatchingUp fails without the fix. The find's script saw 0 stale answers in 91,545.
