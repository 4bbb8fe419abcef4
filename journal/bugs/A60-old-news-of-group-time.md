# A60. Old news of group time was taken for current, and made answers wrong

**How it showed.** A node without a replica was paused with its first news of group time unread. After 155 s, an ID of the present got `IDAHEAD`, in the case of [A26](A26-a-valid-id-is-called-ahead-without-a-replica.md).
After a pause longer than the retention period, plain writes got `UNKNOWN` in a healthy cluster, since the node gave them IDs that had already expired.

The simulator then showed a worse one. If that node is cut off, it says `not-applied` to a `FAILFAST` write whose ID has committed and expired.
So did a replica that started on an old heartbeat, a node whose machine had slept, and a node that had asked a leader whose machine had slept. All wall clocks were right.

**Who found it.** A testing model, on real processes, while trying to break A26's fix. The wrong `not-applied` was found by the developer who mended this.

**Cause.** A reading counts from the moment at which it is read, and is carried on by the monotonic clock. So the estimate lacks the time for which the reading waited, and any sleep since. Three rules took it to be nearly right.

**Fix.** A node's wall clock is a second witness. The *lag* is how far the estimate is behind that clock, less the clock's known error.
A probe carries the clock, and the reply echoes it. The reading was taken after the probe left, so the leader's reply bounds that error however long either waited.
A leader asks its followers, and echoes nothing while its own lag is large. A node with a lag asks once in each election timeout.

- A refusal allows for the lag when it bounds the floor.
- No ID is dated while the lag is over a quarter of the retention period.
- While it is over a minute, a write that seems too far ahead for a trace is neither forwarded nor judged.

To drop the news that follows a pause would have missed sleeps, and delays elsewhere. To go by the wall clock alone would stop a node with a fast clock.

**Cost.** Probes and statuses have one more number, within peer protocol 13. After a node's clock has jumped ahead, its writes can wait for a round trip, or for an election timeout if the leader's has jumped too.
If it jumps while there is no leader, or the node has only heard followers, it may not refuse `FAILFAST` writes until there is one, as in [A51](A51-no-refusal-without-a-known-floor.md). Speed was not measured.

**Limits.** A clock that is as far behind as the news can still hide it: [A61](A61-a-slow-clock-hides-old-news.md).
A replica with a low estimate could also answer `FATE` for a closed term from its own state, where the leader would say `EXPIRED`: see [A82](A82-fate-at-a-replica-that-slept.md).

**Tests.** TestOldNewsOfGroupTimeMakesNoValidIDAhead, and the six stories in `low_estimate_test.go` that have old news or a sleep and are not marked, fail without the fix.
TestANodeWithAFastClockDatesIDsAndRefusesPromptly holds what must not be lost. The codec's test has the new fields.
On real processes, the testing model's scripts gave `committed` to all 8 writes that had got `IDAHEAD`, and no `UNKNOWN` in 4 runs. The wrong `not-applied` was tried only in the simulator.

**Tested** by a model that did not write the fix: on real processes, both first cases now commit every write. The rest used a build whose clocks can be shifted or stopped from outside.
In 220,000 writes while one node's clock jumped by up to 400 days, or all were 40 s ahead or behind and then set right, none waited over 0.2 s or got `UNKNOWN`, `EXPIRED` or `IDAHEAD`. Nor did a plain write after a lossy recovery or a restore.
`not-applied` could still be wrong with right wall clocks. A leader that had slept for under a quarter of the retention period still echoed, in the turn before it resigned. A node that slept with it then said `not-applied` of an ID that had committed and expired, in 4 runs of 10. That is mended by [A81](A81-a-leader-that-slept-briefly.md).
The limit on `FATE` was real too: a leader that had slept said `not-applied` for a closed term, where the others said `EXPIRED`, in 3 runs of 3. With the processes only paused, both said `unknown`. That is mended by A82.
