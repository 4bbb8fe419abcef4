# 153. In a surge, what was caught goes first

## The problem

After [122](122-where-the-bars-of-overload-stand.md), verdicts came up to 1.2 s after an election in a surge. A throwaway build logged, for each 100 ms, how long requests were held and out, the span, and each refusal's cause. It also logged each slow write that had met an election.

Unless marked, figures are single runs with five nodes on two cores of a busy machine, and 2 or 100 clients on four. Its speed varied by a third between runs. The runs on 32 cores (`git show 85e34205:results/current/overload.txt`) are in [155](155-where-the-bars-stand-now.md).

## Where the time went, and what was done

| Cause | Change | By itself |
|---|---|---|
| With many clients the pool's places are the only bound, and they were twice the credit. A credit also settles at 1.6 spans when answers come in batches. So a span of 70 ms gave rounds of 145. | In an overload, places equal the credit, and the client takes 35 ms. | Rounds of 114 against 145 ms; 73 with a lower target at the node too |
| The span swung between 25 and 125 ms, since one quick write restored it. | It falls within 50 ms, rises within 500, and stops at 35. | Within the noise |
| In an overload a caught write waited for its question's answer. It was then refused, or sent at 170 to 220 ms and answered after 400. | It goes with its question at any load, and needs no place. Nothing is sent after 150 ms. | The last verdict at 228 and 282 ms, against 439 and 455. In a third case 99% of the caught committed, against 71. |
| At the start of a surge of 16 KiB values, each client took 29 places at each node. That is 600 ms of work, in sockets where no node times it. | The allowance always counts in cost. | The longest round 480 ms, against 1,030 |
| Rounds then passed a timeout, or the client found the leader silent. Every group left its pool, and sent more. | A group is stuck only after three of its node's rounds, and stays in a silent leader's pool. | The disorder lasts 0.5 s, against 1.5 |
| A refusal took the group's lock, a request and often a timer. | A full group says so for a millisecond, and callers then refuse without the lock. | On 32 cores, 14 workers made 4.7M calls a second within 8 ms of their time. They had been 1.2 s behind. |

The generator was late too. One goroutine compressed the history, which takes a whole core at 10 C. The first tenth of a second went to allocating calls. And 200 clients had four threads at 0.7 C.

## How short a queue

We believed that a queue of 145 ms buys nothing. With four clients it buys little: 462,000 a second at a target of 50 ms, against 472,000 at 100, on 32 cores. With hundreds of clients it buys larger packets and batches.

| Design | A surge | 0.7 C with 100 clients, three runs |
|---|---|---|
| The node aims for 50 ms for everyone (03c497a1). It has no rule for a surge. | TestVerdictsArePromptInASurge passed 17 of 17. | All had refusals. |
| The same code, aiming for 100 ms | Not run | None had any. |
| 100 ms, and a client that refuses a ninth takes the shortest span | Rounds of 156 to 172 ms; one of four runs was late | |
| **The same with 75 ms** | Rounds of 107 to 115 ms; none of four was late. That test passed 64 of 67. | Two of two had some, at a worse time. |

So this is a trade-off between two bars, and neither side is safe. A longer queue also protects a cluster on noisy hosts, which decided it.
The test's slow writes all came while the client was refusing less than a ninth, and so kept the long span. **P1 stays open for that mild overload.** The next thing to try is the shortest span for two timeouts after any election at a node that has a queue.

## What failed

- Gathering a busy node's replies for up to 15 ms, to save packets (6d0824aa has it). One pair of runs with 150 clients gained 16%, but on 32 quiet cores 200 clients got 199,000 and 200,000 a second with it, and 205,000 without. It is removed.
- Lingering for up to 20 ms in the client changed nothing, since its wait follows the quickest replies.
- A queue of two spans in a lasting overload: only 62% of the caught writes committed in one run.
- Letting a node take caught writes beyond its total. They look like any other on the wire, so the rule never applied, and the gain that we saw came from the resend alone.

## Tests that changed

| Test | Change |
|---|---|
| TestACaughtWriteIsOnlyAskedAboutIfAResendCouldDoHarm | Its case of an overloaded node is **reversed,** as TestACaughtWriteGoesWithItsQuestionInAnOverloadToo. It held the rule that is gone. |
| The model in `fleet_test.go` | It also records the slowest write. |
| `bench faults` | The generator has two thirds of the clients' cores for workers, where it had half, and a thread for every 16 clients. It makes a surge's calls beforehand. Loads and limits are the same. |
