# rounds-2. A test forbade refused reads between late writes

**Found by** a full test run on a busy machine.

**How it showed.** TestAlternatingPipelineOutlivesLeaders said that a graceful stop of the leader had cost 25 reads.

**Cause.** Load alone did not repeat it in 40 runs. With the replicas paused for half a second every few seconds, it failed in that way, on d0d74786 too: in 12 runs of 40.
A trace showed that the reads were in sequences whose writes were late. [The protocol](../../docs/protocol.md#late-writes) lets a node refuse those. The test allowed the late writes in one of its two graceful stops, but not the reads between them.
The first failure's log does not count late writes, so we only infer that it had this cause.

**Fix.** The test was changed, and the system was not. It excuses a refused read only if the command just before or after it is a late write. In that one respect it is looser.
It still demands a graceful stop without any late write, and so without any refused read.

**What else was considered.** The origin could make those reads by themselves, since none of the writes has taken effect. We did not build that. Replies go in order, so the writes' refusals would wait for a group that has just stalled.
And a read that had to be repeated for its size could show a later state than the reads behind it.

**What is left.** Under those pauses the test also failed on a late write that had waited only about 10 ms: in 5 runs of 72, and in 1 of 40 on d0d74786. That is [rounds-3](rounds-3-fresh-writes-are-refused-after-a-silence.md), a needless refusal.
