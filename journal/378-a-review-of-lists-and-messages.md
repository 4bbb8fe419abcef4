# 378. A review of lists, blocking pops and messages

A model that wrote none of [360](360-lists.md) and [361](361-messages-in-the-log.md) read them, and used them on real processes. It found no loss, no double and no leak. It found six tests that could fail by chance.

## What clients saw

Two runs on three nodes, under a light load, each with 12 faults: kills, stops and pauses of a node, and pauses of a majority. The second aimed at the leader.
One script under `ONCE` pushed a number to six lists and published it, 2,589 times in all. Another published and then failed.

| Consumer | Twice | Missing | Its answers that were `UNKNOWN`, or lost |
|---|--:|--:|--:|
| `BLPOP` at a node | 0 | 0 | 9 |
| At a proxy; with `--tag` | 0 | 4; 1 | 5; 3 |
| At any of them, closing its half at a random moment | 0 | 2 | 7 |
| With `ONCE` | 0 | 0 | resent |
| `BLMOVE`, hanging up at a random moment | 0 | 0 | all |

So no more are missing than the manual allows for plain pops. All 22 subscriptions had no gap and no failed message, and none was cut off while its server ran.

| Also tried | Result |
|---|---|
| A node and a proxy of 1b9dac7c beside new ones | Long scripts, pops and `PUBLISH` are refused at each, and spare the rest of their pipeline. A script finds no `cmsgpack` under either release. Subscribers from before `finalize` hear what follows it. |
| A restore from a backup, and from the archive | Lists are equal, also with fractions and holes. |
| `CANCEL` of a waiting pop, two copies at once, `WATCH`, expiry, replies over 4 MiB | As the manual says. |
| Nested, endless and cyclic input to `cmsgpack` | Each ends at a script's limit, within 75 ms. |
| 144,000 subscriptions of 1 KiB, at a node of 1 GiB | It stays at 314 MiB, by closing those that hold most. The manual now says so. |
| The memory limit | Pops go on. `LMOVE` is refused, and `LTRIM` cannot make a list anew. The manual now says so. |

Roles were only read. Replicas' states were not compared, only their replies.

## Tests that were wrong

**Three tests of failovers sent a void ID for ever.** A stall of 400 ms makes a write with `ONCE` late, and the manual then asks for a new ID. The tests of jobs, messages and streams kept the old one.
With a follower paused for a second at each kill, all three hung. They now take a new ID after `NOTAPPLIED`, and pass with that pause. A false `NOTAPPLIED` would show as a double.

**Three tests of ended connections sent one write from many connections.** If the loop takes over a second, the server gives up the oldest, and refuses the next as [a copy](../docs/protocol.md#late-writes).
A pause of 12 ms in `TestEndedConnectionsAreGivenUpWhenMemoryIsShort` showed that at once, and the other two have the same loop. Their writes now differ. The first guess, a reused file descriptor, was wrong.

`FuzzCommands` no longer skips `SUBSCRIBE` and its like. It wants a reply for each channel.

## Left open

The mark of [lists-1](bugs/lists-1-a-failover-can-refuse-bullmqs-scripts.md) is wider than its bug: the proxy counts refusals without their reasons, so any of them skips the test. The bug has since been mended, and the mark is gone.
