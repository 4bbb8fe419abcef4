# A7. One dead leader makes current nodes refuse reads between pipelined writes

**Open.**

**How it showed.** Connections alternate writes and large reads on a slot, and the leader dies with its last answers. The reads are `REFUSED`, at nodes that are in the majority. No answer is wrong.

**Cause.** Such a read cannot be made again once a later write has taken effect, so every replica keeps its answer in a transcript. A replica keeps 4 MiB of those, and for 10 s. Each origin may have 12 MiB on its way.

**What was tried.** No code yet. The proposal is to keep every transcript for a few election timeouts, and to bound their memory by having the leader propose no further sequence meanwhile. That must not hold up the writes behind such a sequence.

**Tests.** TestOneDeadLeaderRefusesNoReadBetweenWrites is expected to fail.
