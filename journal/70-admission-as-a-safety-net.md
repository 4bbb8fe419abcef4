# 70. Admission as a safety net

It replaces the limits of [62](62-one-overload-control.md), and keeps that design's queue, marks and window.
The client's waits have [changed since](75-the-promise-in-a-surge.md).

## The problem

The limits were tuned on one machine, which has no round trip. A group could have in flight what it had served in the last 20 or 40 ms.
On five busy machines a request needs about that long when all is well. So the limit bound below capacity, and the client refused after 150 ms.
At 1.2 to 1.4 million operations a second, eabb6bc refused up to 1.3 million requests in a run, where 218c404 refused none. We had not seen it,
because our benchmark sent refused requests again. Three exceptions had also gathered: for a failover's backlog, for a long outage, and for a stalled group.

## The options

| Option | Result |
|---|---|
| No limit | The fastest closed loop, about 2.0 million a second. Under faults it collapsed for good, with 910 elections. |
| The same rules with larger constants | Fewer refusals, but 2.9 million in one run of two, once a false suspicion had moved a node's load. |
| **A large fixed burst, and what has been served only once a queue has stood** | Built. |

The first two were measured by a reviewing model, and their raw output is not in this repository.

## The design

A node may have in flight a *horizon's* work, which is half an election timeout at an assumed rate for each core. That needs no history,
so a sale's opening, a new leader and a stalled group are all the same case, and the three exceptions are gone. A write costs four reads.

A group may also have what it has lately shown it can serve in a horizon. That keeps one stalled group from using up another's room.
Once a queue has stood for 20 ms, it goes by that alone. So a node that is slower than assumed takes too much only at first.

The client serves its waiting requests in order, and has no budget of retries: the window bounds those. By default it waits for a second,
which outlasts the backlog of a failover or a stalled machine. It refuses sooner in two cases:

- **A surge.** Below capacity, what gathers while a backlog is served is less than that backlog. So a quarter more, after 150 ms, means overload.
- **A new leader.** A request from before the election has its verdict within two timeouts of it.

## What we got wrong

1. **We let the refusals at an election count as overload.** The client then kept its queue short, and refused about 140,000 requests that were only late.
   We took the rule out, and a surge then broke the two timeouts for 1,651 writes. It is back, without that effect.
2. **A disk's stall closed the window.** When a disk answers everything at once, every answer was marked, and the window fell to four. The limit had decayed meanwhile too.
   In a closed loop on one machine the slowest write took 4.0 to 4.2 s, or was refused, against 1.0 to 1.2 s at 218c404. With one mark for each waiting request, and a limit
   that goes by the recent peak, it took 2.3 to 2.7 s.
3. **Waiting a second in a surge** filled the load generator's 500,000 places first. Hence the rule for a surge.
   That rule then mistook a new leader's backlog for a surge, and refused 74,600 requests at two of ten faults. It now rests for a second after a change of leader.
4. **We raised the capacity in the model's tests** to the assumed rate. A reviewing model showed that a node with a third of it then took 443 ms. That case has its own test now.

## A trade-off that we measured

Letting an overloaded queue keep the whole burst (`overloadedPart = 1`) is simpler. In two closed loops on one machine its slowest write took 1.4 and 1.6 s,
against 1.7 and 1.9 s, and 0.8 and 1.0 s at 218c404. But a node with a slow disk would then hold a burst's work for as long as a surge lasts, and break the promise. We kept the promise.

The results (`results/busy-cluster.md` at 54ad0f1e) have the final figures.
