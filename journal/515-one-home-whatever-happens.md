# 515. One home, whatever happens

It changes the rules of [265](265-homes.md), [310](310-failovers-among-many-clients.md) and [357](357-homes-for-hot-groups-and-weak-hosts.md).

## The problem

On 15 servers with 470 clients, the writes that a crash or a silent zone hit took 2.5 to 4 s, and millions were refused ([417](417-the-last-runs-on-machines.md)).
`verdict bench faults` can now give each node's link a cost for each packet (`--node-packets`), and stop all nodes at random (`--stolen`). One cell on five cores then fails as those machines did:

    verdict bench faults cut-zone --groups 22 --keys 20000 --clients 120 --rate 60000 --node-packets 13000 --stolen 0.5

Its slowest writes took 3.3 and 3.4 s. The clients' writes to their sockets rose from 7,000 a second to 35,000, and they sent about as many requests again as were new.

## The design

- **All that a group sends goes to its home:** resends, questions, cancellations and searches too, with or without a leader. When the home fails, all that it had goes to the next.
- **A home without a leader is waited for,** for half a timeout. In an election every other node would refuse too.
- **No trouble ends the use of homes.** A node in trouble comes last in the order, and wins its clients back one by one over 2 s. A backlog is no reason to go to leaders.
- **A stalled group stops counting in its home's window,** and waits in the client. It used to go to its leader, which was most often the dead one.
- **The gap between a client's packets goes by its commands.** It went by the replies. In a fault those are pongs and refusals, which come at once, so the gap fell to nothing.
- **A resend from a client that keeps its own credit waits for no second credit at the origin.** One that waited held up all writes behind it, and those were refused after 100 ms.
- **A crowd's idle connections hear of leaders late,** within a second, or 125 ms while a node is avoided. A failure still wakes all.

## Measured

Five cores of a busy machine, and 120 clients. A temporary patch had nodes count each client four times, so that they name the gap of 480, and traced each resend. Each build ran once.
*Now* has [516](516-how-long-to-wait-for-a-silent-leader.md), [517](517-clients-that-move-as-a-herd.md) and the other work of that day.

| The slowest write of each fault, ms | 626331d8 | Now |
|---|---|---|
| `power-off`, 60,000 a second, 14,000 packets | 183, 235, 304, 188 | 130, 168, 222, 190 |
| `cut-zone`, the command above | 4,761, 9,775, 9,730, 6,080 | 1,934, 2,887, 2,846, 1,318; another run: 1,050, 3,385, 4,097, 4,715 |
| `throttle`; `delay`; `cut-peers`; `cut-clients`, 40,000 a second and no limits | 67; 89; 70; 74 | 87; 80; **105; 189** |
| The median of all writes in a 100 ms with a hand-over, and without | 51; 40 | 33; 30 |
| …and the slowest | 102; 84 | 117; 73 |

The 189 was not traced. A crowd's client is now slower to call a node silent ([501](501-a-crowd-waits-its-turn.md)), and no peer can tell it of that fault.

**This entry's changes by themselves settled nothing sooner on noisy hosts.** In three crashes at 40,000 a second, the slowest writes took 726, 756 and 910 ms before, and 1,087, 772 and 824 after.
They cut the clients' packets by a quarter, and their `LOCATE`s by 70%. The time came from 516 and 517.

## What failed

- **The first version sent three times as many resends as the old code.** A group that had stalled for 100 ms left its home, and the next, where the old code had stopped at the leader. Mostly it was the leader or a voter that had stalled.
  A home is now blamed only if it serves other groups, and the leader answers at once.
- **No windows at all,** as a trial: 12 s in place of 4. Resends then doubled the load.
- **A home that proposes a `FAILFAST` write again** (argued). It would save about 30 ms, but not for the clients whose home has died, and theirs are the slowest writes. The client's resend beside its question needs no new promise.
- **Quicker news of a silent home** was not needed. The peers' pushes already move a client at its next poll.

## What stands in the way

In the silent zone, the slowest writes wait 1 to 2 s unsent, for one node's window, while a tenth to a third of the cores is idle. The outage and the stalls count as that node's queue, so windows shrink just when a backlog must clear.
The same holds for 20,000 pending holds: `pending-sale --groups 22 --rate 40000 --clients 94 --node-packets 14000 --zone-round-trip 4ms` took 1,246 ms, and 229 on plain links. The slowest were shed, and then waited for a window of almost nothing.

A returning node's catching up, and the number of hand-overs, were not changed.

## Tests

| Was | Now |
|---|---|
| TestOnlyNewRequestsGoHome | TestResendsAndProbesGoHomeToo |
| TestAKilledHomesRequestsGoToTheLeaderAndNewOnesToTheNextHome | TestAllThatAKilledHomeHadGoesToTheNext. Two other stories expect the next home in the leader's place, at the same times. |
| TestAHomeThatIsAvoidedOrKnowsNoLeaderGetsNothingNew | TestAnAvoidedHomeGetsNothingNewAndOneWithoutALeaderNoLastAttempt, and TestAHomeThatStaysWithoutALeaderIsLeft |
| TestAStalledGroupTakesOnlyAPartOfItsHomesWindow | TestAStalledGroupHoldsUpNoOtherAtItsHome, with the same shares |
| TestHomesInTheZoneComeFirstUnlessTheyHaveOnlyJustRecovered | TestHomesInTheZoneComeFirstAndOneThatHasRecoveredWinsItsClientsBackByDegrees |
| TestAConnectionKeepsTheNodesGapUnlessItsPacketsFillSooner | The same rates, counted in commands. Its case of a lone caller has gone, since the connection decides that. |

The simulator must reach `client.sent-to-next-home` and `client.resent-at-home`. Recorded histories passed under `cut-zone` and `power-off`, with both new flags.
