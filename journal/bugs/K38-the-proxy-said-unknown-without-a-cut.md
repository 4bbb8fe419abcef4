# K38: the proxy said `unknown` without a cut

**Found by** [the audit](../147-the-audit-of-the-new-features.md), whose judge was then loosened to accept it. A model that checked recorded histories [showed it again](history-14-unknown-in-a-cold-start.md).

**How it showed.** All five machines rebooted, and one stayed down. During the grace period the proxy said `unknown cut-off` hundreds of times, while four nodes were up and connected.

**The cause.** The proxy's 2.5 s are shorter than the grace period. It sent writes with a client's ID to nodes that had no leader, and those keep them. So such a write was really in doubt when the time ran out.
Those that it had never sent got `unknown` too, since others may have sent the same ID.

**The fix.**

- A node that has no leader, and is not cut off, refuses a proxy's write. The released proxy already takes that as true of one attempt only.
- The proxy counts the attempts that were turned away. If that is all of them, and it is not cut off, it says `NOTREADY`. So it does for a `FATE`.
- It [cancels](history-10-unknown-without-a-fault.md) what a serving group has not decided, and any `unknown` gives its reason.
- The audit's `cut-off-only` holds a proxy to a node's rule again.

`not-applied` would be wrong for such a write: an earlier attempt under its ID, through another proxy, may have committed. Sending it with `FAILFAST` was also considered. But the `FATE` that follows a lost answer cannot tell a reused ID.
The first version refused only at a node that was in touch with a majority. That left 50 answers of `unknown` from the first half second after the restart.

**Result.** In the finder's two cold starts, the proxy said `unknown` 27 times. 23 of those writes were sent before the machines died or within 50 ms of it. The finder's runs had 202 to 543, with the Go client's, which were 30 here.

**What is left.**

- A write that was on its way when the majority died may have committed, and only a serving group can tell. A proxy that waited for that would outlast its library's timeout. This is a limit.
- The Go client has no answer for "not this attempt", so a write `WithID` ends as `Unknown` at its `Timeout`. The default of 10 s outlasts the grace period.
- A leader that has a write may commit nothing in the time that is left, as on a stalled disk. The other four answers ended about when the leaders were elected, and probably had this cause. This stayed open at first.
  Such a write is in the leader's log, and may yet commit, so no verdict is true. The proxy could only wait, and then a library that gives up would resend its plain writes. It says `unknown overloaded`.

**The cost.** In a failover, a proxy's writes with a client's ID go to the new leader only once the proxy has heard of it.

**Tests.** TestAProxyDoesNotSayUnknownDuringTheGracePeriod, and a falsified record for the judge.

**The slow leader is mended too.** The reason not to wait was a library's resend, and that is now [refused](../214-a-queue-is-no-evidence.md) or [safe](../215-once.md). So if a write's time ends while its group serves reads, the proxy sends its cancellation again until the log answers.
The cost is that such a write outlasts `--timeout`, as it would at a node. TestAProxyDoesNotSayUnknownForALeaderThatIsOnlySlow was expected to fail. It now passes, also for a plain write and `ONCE`, and checks each answer against the counter.

**So is the write that was on its way.** The proxy [asks on for four timeouts](../276-what-uses-up-a-timeout.md#unknown-in-the-grace-period), unless it is cut off.
A Go client whose `Timeout` is set below the grace period still says `Unknown` when that ends, since it must return and has nothing truer to say.
