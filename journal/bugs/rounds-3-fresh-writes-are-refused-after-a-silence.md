# rounds-3. A pipeline's fresh writes are refused for 400 ms after a silence of all peers

**Found by** a model that traced what [rounds-2](rounds-2-a-test-forbade-refused-reads-between-late-writes.md) had left. d0d74786 shows it too.

**How it showed.** With nodes paused at random, TestAlternatingPipelineOutlivesLeaders got `NOTREADY` for a write that had waited only about 10 ms. The test reports that as it would a wrong sum.

**It is a needless refusal, and no wrong answer.** A copy of the test went on after such refusals, and read the key at the end of each pipeline. Random nodes were paused for 200 to 700 ms, about once a second.
The refusal came in 5 of 56 runs on 26b777a1, and in 2 of 56 on a build with a trace. In all 448 pipelines every sum and the final value were right, so the order held and no refused write took effect.
Each of the seven had 15,000 to 35,000 writes refused, with the reads between them. 23 runs failed the demand for a failover without late writes, which such pauses need not leave.

**Cause.** All of a node's peers are silent, and its client sends nothing for 400 ms, since it waits for replies. The node cannot tell that from a cut of its own, so the next writes [are late](../../docs/protocol.md#late-writes).
If they are 1 KiB or more, `arrival.Conn.Lease` also sets `stale`, which makes all input of the next 400 ms late. [Journal 77](../77-a-lease-for-each-plain-write.md) added that for the rest of a paced pipeline.
The protocol speaks only of the first writes, and the test allows 4,000 replies. The guess of rounds-2 was wrong: in the trace the writes were dated `lease.Past`, and not by an old burst.

| All other nodes are paused once | Pipelines with this refusal |
|---|---|
| For 500 ms, in a build with a trace | 12 of 64 |
| The same, without the line that sets `stale` | 0 of 64 |
| For 500 ms, earlier in the pipeline | 2 of 12, and 1 of 12 on d0d74786 |
| For 200 ms, as early | 0 of 12 |

**Not mended.** Without that line, a pipeline that has crossed a cut could run late. Ending `stale` at the first reply looks no safer, since the client's machine may still hold old segments then. That was not tried.
TestAlternatingPipelineOutlivesLeaders is unchanged, so such a stall can still fail it.

**Expected to fail:** TestOnlyThePipelinesFirstWritesAreLateAfterASilenceOfAllPeers.
