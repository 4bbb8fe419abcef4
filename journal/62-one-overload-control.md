# 62. One overload control

The limits described here have [been replaced](70-admission-as-a-safety-net.md).

It replaces the quota and the window of [06](06-overload.md), and the read slices of [25](25-the-backlog-after-an-election.md).

## The problem

A node took whatever fitted in a short turn. That guards its own processor and nothing else. During a cold start it took every write that came,
and answered them up to 1.8 s after the election, where 0.4 s is promised. The Go client guessed at the node's queue from `LOCATE` round trips.
Both were tuned in fractions of the election timeout, so at 30 ms capacity fell to a third.

## The design

1. **A node takes what it has lately served** (`core/admission`). For each group's reads, and its writes, the limit is what was answered in the last
   20 or 40 ms, plus the time that a request needs on a lightly loaded node. By Little's law a taken request then needs about that long, whatever
   the bottleneck is. Every limit has the same 16 added, which evens out shares between groups. A node may always have 1,024 more, for bursts.
2. **The rest waits in a fair queue**, 16 requests a connection in turn. A `FAILFAST` write is refused there after three quarters of a timeout. Questions never wait.
3. **Replies carry a mark** while their connection has had more than one turn waiting for over 20 ms.
4. **One window answers the marks** (`model/window`), in the Go client for each group, and in the node for an ordinary connection. A marked reply frees no place.
   The sender measures no time, so its own slowness cannot starve it, as it [once did](50-what-the-fleet-showed.md).

The election timeout is left only where the promise is: in when to refuse, and as a ceiling on the first step's time.

## The options

| Option | Result |
|---|---|
| Refusals alone | Argued: a refusal costs the parsing and the reply, so at three times capacity it would take much of the node. |
| Credits as numbers | Argued: a client has one window, and several connections and two queues would each name a number. Marks add up by themselves. |
| No bound on what is read in a turn | **Failed.** On one core the readers starved the loop: 185,000 requests waited, a turn took 136 ms, and there were 23 elections. Journal 06 had said so. The inbox keeps a quota, but no longer adapts it to time. |
| A mark costs half a place, as in DCTCP | **Failed**, in the same run. A window that begins at seconds of work halves only once in those seconds. |
| The window opens a second after the last mark | **Failed** in the model: a client that was still holding 20,000 requests sent them all. It now stays while it is full. |
| Targets of 50 and 70 ms (ad0e206) | No more commits (83 to 101% of capacity, against 72 to 102%), and the slowest verdict took 547 to 667 ms against 354 to 419. That is two runs each of small and starved nodes. A first run, on a fresh machine, had 649 and 834 ms against 714 and 1,098. |
| In a stall, take 5,000 writes at the default timeout | **Failed.** Starved nodes always seemed stalled, and a cold start's writes took 520 ms. A stall now adds nothing at 200 ms, and 20,000 at one second. |

The stall rule exists because TestPendingHoldsAtFollowersGetVerdicts failed without it: with a timeout of 4 s, a node that could well decide 20,000 holds took 1,040.

## Measured

The figures (`results/overload.md` at 54ad0f1e) are beside their raw output. A cold start now keeps the promise, and capacity is as before. **Several targets are still missed**:
in a surge the slowest verdict takes 420 to 760 ms, starved nodes can be late, and a timeout of 30 ms is not steady near capacity.

## It slowed failover

We had argued that a failover's backlog would be served. At 700,000 operations a second it was not served soon: new leaders were elected within 60 ms, but the slowest write of each
tenth of a second then ran, for example, 200, 229, 191 and 124 ms. A new leader's node had never taken that group's requests, so its limit began at 16. The backlog was marked, and the
client's window closed and reopened slowly.

| Option | Slowest write, worst of three faults: second leader, delay, loss | One surge to three times capacity |
|---|---|---|
| As it was (87fd768) | 136, 233, 298 ms | 93% commit; slowest verdict 370 ms |
| Mark only a queue that has stood for 100 ms, as CoDel does, and allow a larger burst after a new leader (9b829a7) | 103, 182, 206 ms | 88%; 648 ms |
| **Do both only for 150 ms after a new leader or a change of suspicion, and not in an overload** | see the results (`results/one-machine-fails.md` at 54ad0f1e) | |

The second is the more general rule, but it reacts later to a real surge, and there a promise is at stake. One run of each is thin evidence, so we took the one that leaves a surge as it was.

That choice had a cost that we had not looked for, and CI found it. A cold start also brings a new leader, so the larger burst let new writes crowd those that
had been taken. With 400,000 waiting, the slowest of them took 288 to 319 ms instead of 105 to 142, and once 402. A queue that has stood for two timeouts now gets no
larger burst: 60 to 123 ms. That is four runs of `verdict bench faults backlog` for each (output (`results/overload/backlog-after-outage.txt` at 54ad0f1e)).

## What is left

- **The code grew**, by about 550 lines, overlapping reads included. The client's half shrank, but a fair queue did not exist before.
- A limit's idea of a light load can include other nodes' queues. It then rises, as far as one election timeout (argued; not seen).
- Shares are equal for each connection's turn. A Go client with one connection counts as much as 16 connections that each send one request at a time.
- A write that waits behind earlier commands of its ordinary connection has not reached the queue, and is not refused. `FAILFAST` writes that alternate with reads
  on one slot cost a round each, so on starved nodes the thirtieth can be late.
- A tagged client that ignores the marks fills its 64 MiB, and waits.
