# history-4. A hold lasted seconds too long when leaders failed in turn

**Found by** a model that checked recorded histories against the promises.

**How it showed.** Each new leader of an idle group was paused at once. A hold of 100 s then blocked its seat for 2 to 7 s more.

**Cause.** It was taken for [K13](K13-a-trimmed-log-renamed-its-stamp.md), but with that mended the hold was still 3.9 s late. A trace of the stopwatches showed why.
A leader's first entry waited half a second for a paused follower. That follower set its stopwatch back to the entry's stamp, and was elected before it heard from the leader again.

**Fix.** Setting it back is needed only because the entry may have a deadline that rests on its stamp. An entry without writes has none, so the follower now keeps the time that it has counted (`Stopwatch.Extend`).
A follower's reading can now be ahead of its leader's, so reads go by the leader's alone.

If the late entry has a write, its trip is still lost, as the fault model says. [Entry 79](../79-witnessed-time.md) has the two runs that look alike, in one of which counting it ends a hold early.

**A check was restated.** The simulator demanded that the stopwatch gain nothing on the true time from one entry to the next. It now demands that from the last write to each later entry, which is what keeps a key from expiring early. Its one millisecond of rounding is no longer allowed anew at each empty entry. The planted bugs of the stopwatch are still caught.

**Test.** TestAHoldEndsOnTimeThoughAnEmptyEntryCameLate fails without the fix. In the find's script the hold now ends 0 ms late, after 28 rounds.
