# 327. Scripts rest for their real time

**Problem.** After a script of over 50,000 steps, its node rested for 80 ns a step, however fast the script was and however many processors the node had ([252](252-why-a-long-script-is-slow.md)).
The [faster interpreter](326-a-faster-interpreter.md) alone therefore changed no rate.

**Decision.** A host times each long script, and three rules follow from that time (`core/world/scripts.go`):

1. Long scripts have a quarter of the node's processors. They may be 2 ms ahead, since a shard looks again only each millisecond.
2. Leaders run them on at most half of the processors at once. That is the permit of [143](143-one-long-script-at-a-time.md), as a count.
3. After a script of over 1 ms, its shard rests for as long again, so that its other groups get turns.

The time is that of the wall. So a node that lacks processors rests longer, which is what protects its heartbeats. A step counts for at most 80 ns, or a pause of the process would be charged too.

Thousands of calls a second from 16 connections, on five nodes and a quiet 32-core machine (`results/callers/stock.py`). Ranges are of three runs in turn.

| | Loop | Calls | Tables | Seats |
|---|--:|--:|--:|--:|
| 1b9dac7c | 0.3 | 0.4 to 0.5 | 0.2 to 0.3 | 0.3 |
| The new interpreter alone, in an early form; one run | 0.3 | 0.4 | 0.3 | 0.4 |
| **With these rests** | 2.4 | 2.2 to 2.5 | 1.3 to 1.4 | 1.1 to 1.2 |
| All on one tag: 1b9dac7c | 0.1 | 0.1 | 0.1 | 0.1 |
| **All on one tag: now** | 1.5 to 1.6 | 1.6 to 1.8 | 0.4 | 0.2 to 0.3 |
| Valkey, which has one thread for any tags | 5.8 to 6.2 | 5.1 to 5.2 | 1.4 | 0.8 |

**The bar of three times Valkey's time is met on many tags, and missed on one,** at 3 to 4 times. There one shard runs them all: the first two are bound by the interpreter, and the others also by rule 3.

The pipeline of 2,000 such loops that outlasted go-redis's timeout ([279](279-the-scripts-of-plain-writes-again.md)) now takes 1.0 s through the proxy, and not 9. A load that is over five times as long would still be resent.

`TestRunawayScriptsCauseNoElection` is unchanged. With three nodes and a proxy on two cores, its burst passed 23 times of 23, and each flood 11 of 11. All passed six more times on three cores.

## Other cliffs

A leader that cannot foresee an entry's result gives up, and allows the most work for each later write, so that few are under way. Evaluated reads in a pipeline did that once, and no longer do.
I read the other places that give up. Four can be reached by ordinary commands, and I ran each about 200 times a second beside pipelined `HINCRBY`s of the same group. Thousands of those a second, twice, on three busy cores:

| Beside them | |
|---|---|
| `INCR`, as a control | 102; 87 |
| `HSET` and `HGET` in turn | 81; 88 |
| `INCR` and a `GET` of 100 KB in turn | 76; 82 |
| A watch of a new absent key; of one that others create | 103; 88 and 100; 76 |
| `PEXPIRE` on 900 KB | 58; 74 |

None is a cliff. I did not check that each of these made the leader give up. The remaining places are for old levels, a new leader's backlog, and a shortage of room.

## Tests that changed

Seven tests on real processes need a backlog of scripts that lasts for seconds, and got it from the old rest. With the new one they would depend on the machine's speed.
Their nodes now get the hidden flag `--slow-scripts`, which rests by steps, as the simulator does. Their loads, limits and assertions are the same.
They are those of `proxy_verdicts_test.go` and `back_pressure_test.go` that send `longIncrement`.
