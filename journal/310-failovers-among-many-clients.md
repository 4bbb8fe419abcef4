# 310. Failovers among many clients

With 470 clients a failover took 97 to 141 ms, against 33 to 72 with a few ([258](258-failovers-after-the-speed-work.md)). A temporary patch timed each write at the client and at the node.
The runs are `verdict bench faults kill=1s freeze=1s --clients 470 --rate 200000`, on a quiet 32-core machine.

## Where the time went

| A kill: median, and last, in ms | 4 clients | 470, before | 470, now | The least |
|---|--:|--:|--:|---|
| Peers notice | 1 to 2; 3 | 11 to 17; 17 | 3 to 15; 17 to 25 | 1: the kernel closes a socket |
| The election, after that | 4 | 18 | 13 to 35 | 4: three messages and a sync |
| The news reaches a client | 0; 0 | 7 to 32; 58 to 97 | 3 to 6; 16 to 22 | 2: 470 packets from the winner |
| Dialling | none | none | none | |
| The question | | goes with the resend | the same | 0 |
| The resend commits | 5 | 8 to 20 | 12 to 49 | 9: a usual write among these clients |
| The slowest write | 17, 18 | 109, 141 | 61 to 116 | about 20, and a usual write's tail |

A freeze adds the 30 ms for which peers wait. **No step waited for a long timer.** My guess had been dialling, or a home that is left late. But nodes and generator use 22 of the 32 cores with no fault, and the failover added a burst of packets:

- **A dying process closes its newest sockets first.** Linux goes from the highest file down, so peers heard last. In a small program the oldest of 470 sockets closed after 5 and 8 ms, and of 5,000 after 54 and 76.
  A node now holds a copy of each control lane's file under a high number: 2 ms and 3 ms.
- **Every node pushed every change to every client:** 13 groups, twice, from four nodes. Now only an election's winner wakes its connections, and a node that has found a failure. Other news goes with the next reply, or within 25 ms.
- **Clients sent `LOCATE`** to learn what pushes would tell them anyway, and again every 10 ms as a sign of life. A node now names its leaders when a connection opens, and a sign of life holds for a timeout, unless a node fails meanwhile.
- **A write that died with its home was asked about, and then sent again.** Its term is still open, so the question could only find it committed, as the resend does. It is now sent at once, which saves a round.

## What each gains

Three kills in each row but the second, on a host that withheld some time.

| | Peers notice, median | In 300 ms: packets of pushes alone | `LOCATE`s | The slowest write, ms |
|---|---|---|---|---|
| None of these | 15, 19, 8 | 2,025; 14,855; 15,096 | 2,638; 8,439; 6,691 | 90, 126, 120 |
| All; six kills | 6, 15, 3, 5, 7, 4 | 3,247 to 5,867 | 489 to 1,004 | 61, **116**, 73, 69, 71, 84 |
| All but the high number | 14, 16, 9 | 4,120 to 4,900 | 661 to 718 | 84, 77, 88 |
| All but the fewer pushes | 6, 4, 3 | 6,584; 10,429; 12,830 | 493 to 883 | 68, 90, 64 |

So the high number gains about 8 ms. **Fewer pushes gain no time that these runs can show,** and the fewer `LOCATE`s and the resend were not timed apart. A lost home's writes had been the slowest in two of the five kills that were traced before, and are in none of these twelve.

**Freezes did not gain:** 187, 95 and 378 ms, against 113, 91 and 358. In the first, the generator itself stalled for 37 ms. In each third, one group's election took 350 ms, while leaders were still moving back from the fault before. I did not trace that.

**The aim is missed.** A kill takes about 75 ms where 20 would be possible, but the slowest write with no fault takes 45 to 90 here. I take the rest to be the full machine, which clients on machines of their own would not have.

## Tests

TestAKilledHomesRequestsGoToTheLeaderAndNewOnesToTheNextHome now expects the resend where it expected `FATE`. The simulator's script `homes` reaches that resend. It has no engine or sockets, so the news and the locator have tests of their own.
