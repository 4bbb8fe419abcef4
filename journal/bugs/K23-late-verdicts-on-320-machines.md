# K23. Verdicts were late on 320 machines

**Expected to fail:** TestVerdictsArePromptAtGatewaysOnASlowNetwork.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** Under the customer's load and faults, 889 of 39,710 sampled verdicts were late, by an earlier build: see [journal 182](../182-the-sale-on-320-machines.md). The clients' calls there took 29 to 158 ms, mostly outside the nodes.

**Cause.** Not found. Two are inferred in [journal 197](../197-the-hottest-group-behind-a-slow-network.md): that of [history-13](history-13-late-verdicts-with-many-holds-pending.md), and clients that hear of an election late.

**The test** has one group, and 20 Go clients whose round trips grow by 100 ms. The leader freezes as they send 20,000 holds, of which about 5,000 precede the election.
In three runs, 3,683 to 5,020 of those were late, the last after 501 to 534 ms. Without the delay none was, and the last came after 265 to 273 ms.
So a slow way to the clients is enough. That does not prove that it was the fleet's cause.

**With many nodes on one quiet machine** of 32 cores, d0d74786 and 2f2402b1 ran in turn, three times each. Neither build showed the cause.

| Run | Both builds |
|---|---|
| `chaos` with 320 nodes | The cluster did not become ready within 100 s. |
| `chaos` with 80 nodes, 16 groups and 60,000 operations a second | No run came to its end within a minute. `cut-off-only` failed in five, and `prompt` in four. The tool relays every link itself, and once ran out of its 20,000 files. Whether the rest was its fault too was not traced. |
| `bench faults kill` with those 80, no relay, and 120,000 a second | All six histories passed, `prompt` too, with five or six elections for five kills. But the machine was full: p99 was 2.6 to 8.4 s before any fault. |
| `bench faults pending-sale` on five nodes, with round trips of 45 ms | All histories passed. The last of 20,000 holds had its verdict after 584, 399 and 391 ms with d0d74786, and after 361, 325 and 310 ms with 2f2402b1. |

**Not mended.** The Go client still counts a verdict's time from when it hears of the election.
