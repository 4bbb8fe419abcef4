# late10-5. A close cannot recall a write that its node has judged

**Found by** a model that tested the fixes of late writes. A node was stopped for 200 ms just as it passed a `DEL` on, and the client closed meanwhile. The `DEL` ran in 9 tries of 117.

**Cause.** The write had its deadline already. A process can be stopped between any look at the client and its write to the leader, so no further look closes the gap. [Journal 496](../496-late-writes-that-remain.md#a-pause-just-as-the-write-is-passed-on) has the options. Such a write runs within its lease, or never.

**Expected to fail:** TestACloseRecallsAWriteThatItsNodeHasJustJudged
