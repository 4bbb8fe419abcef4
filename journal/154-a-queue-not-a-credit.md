# 154. Judge an overload by the queue, and not by the credit

## The problem

At 70% of capacity the Go client still refused calls. Traces showed four ways.

1. **It divided its queue by its credit.** After a stall of 200 ms the credit was small and the longest round long, so it turned calls away when the average one had waited for 20 ms. Those refusals then passed for a lasting overload.
2. **A read had a write's deadline,** though it is owed no verdict.
3. **Busy groups get equal shares,** so the hottest had all of the wait while other groups' reads went at once.
4. **An outage's writes could need a second round,** for which the time after an election did not suffice. The round that decided this included the outage.

## The rule

A pool knows how much waits for its node, and how fast that node has served, over 200 ms and over a second. The quotient, at the better speed, is its *queue*. **More than three election timeouts of queue is an overload.** No stall or span changes that much.

- In an overload, calls are turned away, and none waits for over 1.5 timeouts, as before.
- Below it, a read waits, for ten timeouts at most.
- A write keeps its deadline, which is a promise. Once it has waited for a timeout, or met an election, it is *urgent*: it passes reads, needs no place, and has twice the credit.
- At an election all writes get credit, as far as the old leader served that much in a timeout.

| Option | Result |
|---|---|
| Refuse only at the deadline, or when the queue shows that it will come | Argued only. The queue of a surge would stand at 300 ms, and a failover could not serve it. A lasting overload needs a shorter queue than a stall, so two states remain. |
| Let writes wait as reads do | Built, and simpler. In a mild overload their refusals would come after 600 ms, and the guarantees say 400. |
| Writes are urgent after half a timeout | In the model they displaced reads in a surge, and 88% of the capacity in requests was served. |
| One credit for each node, and none for a group | Argued only. A group in an election would hold up the others. |

In the model, nodes that lose half of their speed for 800 ms at 0.7 C now cause no refusal. Without the urgent write's credit there were two.
The other changes were not measured apart. With four clients on two cores of a busy machine, the last six runs through a kill or a cut refused nothing; two had syncs of 50 ms.

**It is not less code.** The level of a surge, the promotion of caught writes, and one of five limits on waiting are gone. The queue and urgency take more lines than those did.

## Backlogs at a node

A profile of 100,000 waiting writes had a collection begin as they were served, which took 17% of the processors. A node now leaves room in its heap for eight times the bytes that wait, up to 256 MiB. An origin also aims to finish cancelling 25 ms sooner.
Without collections, 30,000 to 39,000 committed, against 21,000 to 37,000, in four runs each. What is left is flat: five replicas apply each write or cancellation (21%), in memory that is new (13% in page faults).
