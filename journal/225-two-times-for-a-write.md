# 225. Two times for a write, and a generator that keeps up

## The problem

The promise is about a write that a node holds. `prompt` and the benches timed the Go client's whole call, with its wait in the client and its retries.
A client could meet that only by refusing, and a refused write has not settled. [With the window](220-one-window-for-each-node.md) it waits instead, so the two times had to be told apart.

## What is timed

- **The verdict** counts from the election, or from sending if that was later, until the client has `committed` or `not-applied`. The limit is two election timeouts.
- **The time to settle** counts from the call. It has no limit, and is reported beside the verdict.

| How to know when a node held a write | |
|---|---|
| A flag that it was out at an election (the prototype) | A client that sends nothing is never late, and few writes are judged. |
| The first verdict alone | A write that was refused once, and then caught by an election, is never judged again. |
| `Options.Observe` | Exact, but a call for each step, under the group's lock, changes what is measured. |
| **The slowest attempt,** in `Outcome.SlowestAttempt` | Every write that was open at an election and ever sent is judged. It costs 32 bytes a request. |

If a write's only verdict is its caller's answer, the caller's clock dates it, and not the client's. If a history or a log of writes has no such times, as one from 1b9dac7c, the whole call counts.
A write that went to the dead leader counts as held too, which is stricter than the promise. Of two late attempts of one write, only the slower is seen.

### Checks that changed

| Check | Was | Is |
|---|---|---|
| `prompt`, for the Go client | the call ends within two timeouts of the election | the verdict, as above. Other forms are judged as before |
| `bench faults overload-kill`, `overload-freeze` | likewise | likewise. New: no confirm or release is refused, and the median refusal takes under 5 ms |
| `bench faults overload` | a verdict within two timeouts of falling due | of being sent; with the same two new targets |
| `bench faults pending` | | unchanged, and with four cores a node all must also commit in time |
| TestVerdictsArePromptInASurge, TestVerdictsArePromptAtGatewaysOnASlowNetwork | the call's end | the verdict, of the same writes |
| TestASurgeWithAKill | | its cases stay, as writes that are held throughout; four are added |

`compare/overload.sh` has the sale's cases, with 4, 200 and 470 clients, pauses, jitter, a moving hot spot and a full link. It lacks a woken node with a backlog.
Its jitter is real to TCP, which may resend and slow down. The prototype's was inside the client.

## Why the generator fell behind

With 470 clients and a million calls a second, it lagged by seconds. On a quiet 32-core machine, with the client of 1b9dac7c, three runs of 3 s:

| Workers | Thousands served a second | Mean lag, s | The generator's cores |
|--:|---|---|---|
| 6, the default | 272; 348; 289 | 3.5; 3.0; 3.3 | 10.5; 12.4; 12.3 |
| 11 | 547; 612; 540 | 2.0; 1.8; 2.1 | 10.7; 11.1; 11.1 |
| 16 | 567; 657; 660 | 1.9; 1.5; 1.5 | 10.3; 10.7; 10.9 |
| 24 | 651; 625; 581 | 1.6; 1.6; 1.8 | 10.8; 11.2; 10.8 |

So "half of the closed loop" was the generator's doing: its workers were counted for calls that share packets. They are now counted for hundreds of clients.
The rest is the client's. A call costs about 17 µs, over a third of it in system calls, and the sale's own work is under 3% of the profile. A million a second would need 17 cores beside the nodes' 15, so **at that rate it still lags.** Shrink the servers with `--node-cores`.

A worker that was behind also yielded after each burst, and then waited behind the goroutines that it had started. Without that, the worst lag at an election in a surge of 420,000 a second was 64 and 122 ms, against 249 and 168.
